package io.chainlog.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.wire.SinceVersion;
import io.chainlog.protocol.KeyHashType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named, fixed-size set of logs.
 *
 * @param topicId random and positive, so it distinguishes topics that have had the same name
 * @param logIds the cluster-wide id of each log, by log index
 * @param retentionBytes the size to which each log is trimmed, or 0 for no limit
 * @param retentionMs the age after which entries are trimmed, or 0 for no limit
 * @param ageLimitSuspended whether {@code retentionMs} is ignored at present
 * @param reservation null before cluster version 4, when a head may assign any offset
 * @param minSites the fewest sites that a running epoch spans; 0 until an operator or the default
 *     sets it
 * @param ageLimitResumeTimeMs the cluster time at which a suspension ends, or 0 if only an operator
 *     ends it
 */
public record TopicDescriptor(
    String name,
    @JsonProperty(defaultValue = "0") long topicId,
    List<Integer> logIds,
    int chainLength,
    int minChainLength,
    long retentionBytes,
    long retentionMs,
    @JsonProperty(defaultValue = "false") boolean ageLimitSuspended,
    @JsonProperty(defaultValue = "\"CRC32C\"") KeyHashType keyHash,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable OffsetReservation reservation,
    @SinceVersion(ClusterVersion.RELEASE_1_2) int minSites,
    @SinceVersion(ClusterVersion.RELEASE_1_2) ArchiveSettings archive,
    @SinceVersion(ClusterVersion.RELEASE_1_2) long ageLimitResumeTimeMs,
    @SinceVersion(ClusterVersion.RELEASE_1_2) TopicConfig config) {
  @JsonCreator
  public TopicDescriptor {}

  public TopicDescriptor(
      String name,
      long topicId,
      List<Integer> logIds,
      int chainLength,
      int minChainLength,
      long retentionBytes,
      long retentionMs) {
    this(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        false,
        KeyHashType.DEFAULT,
        null,
        0,
        ArchiveSettings.NONE,
        0,
        TopicConfig.NONE);
  }

  /** Returns an id below 2^53, which JSON parsers that use doubles read exactly. */
  public static long createTopicId(long randomBits) {
    return randomBits >>> 11 | 1;
  }

  /** Returns the index of {@code logId}, or -1. Consecutive log ids need no search. */
  public int findLogIndex(int logId) {
    int index = logIds.isEmpty() ? -1 : logId - logIds.getFirst();
    return index >= 0 && index < logIds.size() && logIds.get(index) == logId
        ? index
        : logIds.indexOf(logId);
  }

  public TopicDescriptor withTopicId(long value) {
    return new TopicDescriptor(
        name,
        value,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        ageLimitSuspended,
        keyHash,
        reservation,
        minSites,
        archive,
        ageLimitResumeTimeMs,
        config);
  }

  public TopicDescriptor withConfig(TopicConfig value) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        ageLimitSuspended,
        keyHash,
        reservation,
        minSites,
        archive,
        ageLimitResumeTimeMs,
        value);
  }

  public TopicDescriptor withArchive(ArchiveSettings value) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        ageLimitSuspended,
        keyHash,
        reservation,
        minSites,
        value,
        ageLimitResumeTimeMs,
        config);
  }

  public TopicDescriptor withChainLength(int length, int minLength) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        length,
        minLength,
        retentionBytes,
        retentionMs,
        ageLimitSuspended,
        keyHash,
        reservation,
        minSites,
        archive,
        ageLimitResumeTimeMs,
        config);
  }

  public TopicDescriptor withMinSites(int value) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        ageLimitSuspended,
        keyHash,
        reservation,
        value,
        archive,
        ageLimitResumeTimeMs,
        config);
  }

  public TopicDescriptor withKeyHash(KeyHashType value) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        ageLimitSuspended,
        value,
        reservation,
        minSites,
        archive,
        ageLimitResumeTimeMs,
        config);
  }

  public TopicDescriptor withRetention(long bytes, long ageMs) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        bytes,
        ageMs,
        false,
        keyHash,
        reservation,
        minSites,
        archive,
        0,
        config);
  }

  public TopicDescriptor withReservation(@Nullable OffsetReservation value) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        ageLimitSuspended,
        keyHash,
        value,
        minSites,
        archive,
        ageLimitResumeTimeMs,
        config);
  }

  /** Returns the offset at which each log starts, above those of deleted topics of this name. */
  public long getFirstOffset() {
    return reservation == null ? 0 : reservation.firstOffset();
  }

  public boolean hasActiveAgeLimit() {
    return retentionMs > 0 && !ageLimitSuspended && config.appliesRetention();
  }

  public TopicDescriptor suspendAgeLimit(long resumeTimeMs) {
    return new TopicDescriptor(
        name,
        topicId,
        logIds,
        chainLength,
        minChainLength,
        retentionBytes,
        retentionMs,
        true,
        keyHash,
        reservation,
        minSites,
        archive,
        resumeTimeMs,
        config);
  }
}
