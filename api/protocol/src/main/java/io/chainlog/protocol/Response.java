package io.chainlog.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from a node to a client. Responses may arrive in any order. */
public sealed interface Response {
  int correlationId();

  /**
   * Accepts a connection.
   *
   * @param topicGeneration log ids that were resolved in a lower one may belong to another topic; a
   *     node closes its connections when the value changes
   * @param options those of the request that the node has granted
   */
  record Welcome(
      int correlationId,
      long clusterId,
      String nodeId,
      int maxPayloadBytes,
      long topicGeneration,
      ProtocolOptions options,
      long connectionId,
      String site)
      implements Response {
    public Welcome(
        int correlationId,
        long clusterId,
        String nodeId,
        int maxPayloadBytes,
        long topicGeneration) {
      this(
          correlationId,
          clusterId,
          nodeId,
          maxPayloadBytes,
          topicGeneration,
          ProtocolOptions.RELEASE_1_1,
          0,
          "");
    }
  }

  record Pong(int correlationId) implements Response {}

  /**
   * The routes of a topic, by log index.
   *
   * @param topicId distinguishes topics that have had the same name
   */
  record Topic(
      int correlationId, String name, List<LogRoute> logs, KeyHashType keyHash, long topicId)
      implements Response {
    public Topic(int correlationId, String name, List<LogRoute> logs) {
      this(correlationId, name, logs, KeyHashType.CRC32C, 0);
    }
  }

  record Route(int correlationId, LogRoute route) implements Response {}

  /** Every member has synced the entry at {@code offset}. */
  record Acknowledged(int correlationId, long requestId, long offset) implements Response {}

  /** This attempt changed nothing. It says nothing about other attempts of the same append. */
  record Refused(int correlationId, ErrorCode code, String message, @Nullable LogRoute route)
      implements Response {}

  /**
   * The sender is above a quota, and should send nothing further to this log for {@code delayMs}.
   * The answer to the append follows.
   */
  record Throttled(int correlationId, int delayMs) implements Response {}

  /** The append may still commit. The client sends it again to the head in {@code route}. */
  record OutcomeUnknown(int correlationId, LogRoute route) implements Response {}

  /**
   * Whole consecutive committed batches. The first and the last may hold entries outside the
   * requested range, which the client skips.
   *
   * @param latestOffset the end of the log as a read barrier confirmed it, or -1
   */
  record Entries(int correlationId, List<RecordBatch> batches, long latestOffset)
      implements Response {}

  /**
   * The log holds the offsets from {@code startOffset} to {@code latestOffset} (exclusive), except
   * {@code gaps}. {@code trimmedGaps} are the accepted losses in its trimmed or compacted part.
   */
  record OffsetRange(
      int correlationId,
      long startOffset,
      long latestOffset,
      List<LogGap> gaps,
      List<LogGap> trimmedGaps)
      implements Response {
    public OffsetRange(int correlationId, long startOffset, long latestOffset) {
      this(correlationId, startOffset, latestOffset, List.of(), List.of());
    }
  }

  /** The answer to a query for one offset or one request id. */
  record QueryResult(int correlationId, long value) implements Response {}

  /**
   * One page of a log's client index, for an archive.
   *
   * @param rows as {@code docs/archive-format.md} specifies them
   * @param resumeKey names the next page, and is empty in the last one
   */
  @SuppressWarnings("ArrayRecordComponent")
  record RequestIdPage(int correlationId, byte[] rows, byte[] resumeKey) implements Response {}

  /** The node is about to stop, so the second address of each log that it heads becomes head. */
  record Stopping(int correlationId) implements Response {}

  record Admin(int correlationId, String json) implements Response {}
}
