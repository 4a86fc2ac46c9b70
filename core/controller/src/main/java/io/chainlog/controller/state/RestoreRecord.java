package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Whether the table is known to be as new as the nodes' state.
 *
 * @param restoreId the last restore after which the table was compared with all nodes, or 0
 * @param newerState what a node knows beyond the table, or empty; only an adoption clears it
 * @param topicGeneration increases with each adoption, after which a topic name may denote other
 *     logs
 * @param baseEpoch every running epoch since the last adoption or cold start is higher, and no lost
 *     decision's epoch is
 * @param minLogId new logs get no lower id, because a lost decision may have issued it
 * @param awaitsNodes whether a leader has started on a copied directory, and the table has not been
 *     compared with all nodes since
 */
public record RestoreRecord(
    long restoreId,
    String newerState,
    long topicGeneration,
    long baseEpoch,
    @JsonProperty(defaultValue = "0") int minLogId,
    @JsonProperty(defaultValue = "false") boolean awaitsNodes) {
  public static final RestoreRecord NONE = new RestoreRecord(0, "", 0, 0, 0, false);

  public RestoreRecord withRestoreId(long value) {
    return new RestoreRecord(value, newerState, topicGeneration, baseEpoch, minLogId, awaitsNodes);
  }

  public RestoreRecord withBaseEpoch(long value) {
    return new RestoreRecord(restoreId, newerState, topicGeneration, value, minLogId, awaitsNodes);
  }

  public RestoreRecord withAwaitsNodes(boolean value) {
    return new RestoreRecord(restoreId, newerState, topicGeneration, baseEpoch, minLogId, value);
  }

  public RestoreRecord withNewerState(String value) {
    return new RestoreRecord(restoreId, value, topicGeneration, baseEpoch, minLogId, awaitsNodes);
  }
}
