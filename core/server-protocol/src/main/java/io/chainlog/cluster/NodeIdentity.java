package io.chainlog.cluster;

/**
 * One run of a node process.
 *
 * @param storageId random, made with the data directory
 * @param incarnation random at every start, never derived from the disk
 */
public record NodeIdentity(String nodeId, long storageId, long incarnation) {}
