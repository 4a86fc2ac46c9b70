package io.chainlog.compaction;

import java.util.function.LongSupplier;

/**
 * What a process provides to its compactions.
 *
 * @param maxPayloadBytes the limit of the nodes, which also applies to a snapshot's pages
 * @param keyMapBytes the memory for the keys that one compaction covers
 */
public record CompactionResources(int maxPayloadBytes, long keyMapBytes, LongSupplier random) {}
