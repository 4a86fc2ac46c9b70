package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether the table is known to be as new as the nodes' state.
 *
 * @param restoreId the last restore after which the table was compared with all nodes, or 0
 * @param newerState what a node knows beyond the table, or empty; only an adoption clears it
 * @param topicGeneration increases with each adoption and each restart of the whole cluster, after
 *     which a topic name may denote other logs
 * @param baseEpoch every running epoch since the last adoption or cold start is higher, and no lost
 *     decision's epoch is
 * @param minLogId new logs get no lower id, because a lost decision may have issued it
 * @param awaitsNodes whether the controllers may have been rolled back, and the table has not been
 *     compared with all nodes since
 * @param lostNodeIds the nodes that were declared lost during the present halt. Any other may have
 *     returned in a lost decision.
 * @param minAdminRevision the cluster time at the end of the last halt. Later admin changes get no
 *     lower revision: lost decisions have used fewer than one for each millisecond.
 * @param lostWitnessIds like {@code lostNodeIds}, but not cleared by a restart of the controllers.
 *     Their catalogs count as missing until the halt ends.
 * @param baseEpochTimeMs the time at which a leader last raised {@code baseEpoch} for a cold start,
 *     or 0 if a halt has ended since
 */
public record RestoreRecord(
    long restoreId,
    String newerState,
    long topicGeneration,
    long baseEpoch,
    @JsonProperty(defaultValue = "0") int minLogId,
    @JsonProperty(defaultValue = "false") boolean awaitsNodes,
    @JsonProperty(defaultValue = "[]") List<String> lostNodeIds,
    @JsonProperty(defaultValue = "0") long minAdminRevision,
    @JsonProperty(defaultValue = "[]") List<String> lostWitnessIds,
    @JsonProperty(defaultValue = "0") long baseEpochTimeMs) {
  public static final RestoreRecord NONE =
      new RestoreRecord(0, "", 0, 0, 0, false, List.of(), 0, List.of(), 0);

  /**
   * Returns a generation above {@code previous} that no lost history is likely to have used. After
   * a fast clock the time cannot provide one, so the random {@code leadershipId} does.
   */
  public static long computeNextGeneration(long previous, long clusterTimeMs, long leadershipId) {
    return clusterTimeMs > previous
        ? clusterTimeMs
        : previous + 1 + Math.floorMod(leadershipId, 1 << 20);
  }

  public RestoreRecord confirmTable(
      long confirmedRestoreId, int nextLogId, long nextTopicGeneration, long clusterTimeMs) {
    return new RestoreRecord(
        confirmedRestoreId,
        newerState,
        nextTopicGeneration,
        baseEpoch,
        nextLogId,
        false,
        List.of(),
        clusterTimeMs,
        List.of(),
        0);
  }

  public RestoreRecord withBaseEpoch(long value, long timeMs) {
    return new RestoreRecord(
        restoreId,
        newerState,
        topicGeneration,
        value,
        minLogId,
        awaitsNodes,
        lostNodeIds,
        minAdminRevision,
        lostWitnessIds,
        timeMs);
  }

  RestoreRecord awaitNodes() {
    return new RestoreRecord(
        restoreId,
        newerState,
        topicGeneration,
        baseEpoch,
        minLogId,
        true,
        List.of(),
        minAdminRevision,
        lostWitnessIds,
        baseEpochTimeMs);
  }

  public RestoreRecord addLostNode(String nodeId) {
    return new RestoreRecord(
        restoreId,
        newerState,
        topicGeneration,
        baseEpoch,
        minLogId,
        awaitsNodes,
        addId(lostNodeIds, nodeId),
        minAdminRevision,
        addId(lostWitnessIds, nodeId),
        baseEpochTimeMs);
  }

  private static List<String> addId(List<String> nodeIds, String nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().toList();
  }

  public RestoreRecord withNewerState(String value) {
    return new RestoreRecord(
        restoreId,
        value,
        topicGeneration,
        baseEpoch,
        minLogId,
        awaitsNodes,
        lostNodeIds,
        minAdminRevision,
        lostWitnessIds,
        baseEpochTimeMs);
  }
}
