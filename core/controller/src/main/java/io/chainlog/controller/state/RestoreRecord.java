package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import java.util.function.Consumer;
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
 * @param missingCatalogNodeIds like {@code lostNodeIds}, but not cleared by a restart of the
 *     controllers. Their catalogs count as missing until the halt ends.
 * @param baseEpochTimeMs the time at which a leader last raised {@code baseEpoch} for a cold start,
 *     or 0 if a halt has ended since
 * @param historyId random, and drawn at the end of each halt; 0 before the first. Two continuations
 *     of one backup therefore have different ids.
 * @param minFirstOffset new topics start at no lower offset, because a history that a restore has
 *     given up may have had topics of any name
 * @param readOnlyUrls the archives from which the cluster was restored, until {@code archive
 *     resume}. They outlast the topics that have them.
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
    @JsonProperty(value = "lost_witness_ids", defaultValue = "[]")
        List<String> missingCatalogNodeIds,
    @JsonProperty(defaultValue = "0") long baseEpochTimeMs,
    @SinceVersion(ClusterVersion.RELEASE_1_2) long historyId,
    @SinceVersion(ClusterVersion.RELEASE_1_2) UnverifiedState unverified,
    @SinceVersion(ClusterVersion.RELEASE_1_2) long minFirstOffset,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<String> readOnlyUrls) {
  public static final RestoreRecord NONE =
      new RestoreRecord(
          0, "", 0, 0, 0, false, List.of(), 0, List.of(), 0, 0, UnverifiedState.NONE, 0, List.of());

  /** The components that {@link #editRecord} can change. */
  public static final class Editor {
    public long restoreId;
    public String newerState;
    public long topicGeneration;
    public long baseEpoch;
    public int minLogId;
    public long historyId;
    public UnverifiedState unverified;
    public long minFirstOffset;
    public List<String> readOnlyUrls;
    private boolean awaitsNodes;
    private List<String> lostNodeIds;
    private long minAdminRevision;
    private List<String> missingCatalogNodeIds;
    private long baseEpochTimeMs;

    private Editor(RestoreRecord source) {
      restoreId = source.restoreId;
      newerState = source.newerState;
      topicGeneration = source.topicGeneration;
      baseEpoch = source.baseEpoch;
      minLogId = source.minLogId;
      historyId = source.historyId;
      unverified = source.unverified;
      minFirstOffset = source.minFirstOffset;
      readOnlyUrls = source.readOnlyUrls;
      awaitsNodes = source.awaitsNodes;
      lostNodeIds = source.lostNodeIds;
      minAdminRevision = source.minAdminRevision;
      missingCatalogNodeIds = source.missingCatalogNodeIds;
      baseEpochTimeMs = source.baseEpochTimeMs;
    }
  }

  /**
   * Returns a generation above {@code previous} that no lost history is likely to have used. After
   * a fast clock the time cannot provide one, so the random {@code leadershipId} does.
   */
  public static long computeNextGeneration(long previous, long clusterTimeMs, long leadershipId) {
    return clusterTimeMs > previous
        ? clusterTimeMs
        : previous + 1 + Math.floorMod(leadershipId, 1 << 20);
  }

  public RestoreRecord editRecord(Consumer<Editor> edit) {
    var next = new Editor(this);
    edit.accept(next);
    return new RestoreRecord(
        next.restoreId,
        next.newerState,
        next.topicGeneration,
        next.baseEpoch,
        next.minLogId,
        next.awaitsNodes,
        next.lostNodeIds,
        next.minAdminRevision,
        next.missingCatalogNodeIds,
        next.baseEpochTimeMs,
        next.historyId,
        next.unverified,
        next.minFirstOffset,
        next.readOnlyUrls);
  }

  /** Clears what holds only during a halt. */
  public RestoreRecord endHalt(long clusterTimeMs) {
    return editRecord(
        next -> {
          next.newerState = "";
          next.awaitsNodes = false;
          next.lostNodeIds = List.of();
          next.minAdminRevision = clusterTimeMs;
          next.missingCatalogNodeIds = List.of();
          next.baseEpochTimeMs = 0;
          next.unverified = UnverifiedState.NONE;
        });
  }

  public RestoreRecord withBaseEpoch(long value, long timeMs) {
    return editRecord(
        next -> {
          next.baseEpoch = value;
          next.baseEpochTimeMs = timeMs;
        });
  }

  RestoreRecord awaitNodes() {
    return editRecord(
        next -> {
          next.awaitsNodes = true;
          next.lostNodeIds = List.of();
        });
  }

  public RestoreRecord addLostNode(String nodeId) {
    return editRecord(
        next -> {
          next.lostNodeIds = addId(lostNodeIds, nodeId);
          next.missingCatalogNodeIds = addId(missingCatalogNodeIds, nodeId);
        });
  }

  private static List<String> addId(List<String> nodeIds, String nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().toList();
  }
}
