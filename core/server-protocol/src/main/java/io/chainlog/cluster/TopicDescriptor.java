package io.chainlog.cluster;

import java.util.List;

/**
 * A named, fixed-size set of logs.
 *
 * @param logIds the cluster-wide id of each log, by log index
 * @param retentionBytes the size to which each log is trimmed, or 0 for no limit
 * @param retentionMs the age after which entries are trimmed, or 0 for no limit
 */
public record TopicDescriptor(
    String name,
    List<Integer> logIds,
    int chainLength,
    int minChainLength,
    long retentionBytes,
    long retentionMs) {
  public TopicDescriptor withRetention(long bytes, long ageMs) {
    return new TopicDescriptor(name, logIds, chainLength, minChainLength, bytes, ageMs);
  }
}
