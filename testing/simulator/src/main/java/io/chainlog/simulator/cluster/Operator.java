package io.chainlog.simulator.cluster;

import io.chainlog.client.LogName;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Creates the topic and watches the status. It runs a repair command only if the status names it:
 * {@code node declare-lost} for a destroyed machine or directory, and {@code log accept-data-loss}
 * if every member of one epoch has lost its disk or the end of its log. The invariants allow only
 * the loss of ranges of which a fault destroyed every copy.
 */
public final class Operator {
  public static final String TOPIC = "events";

  /** An age limit that no entry of a run reaches. */
  public static final long LONG_RETENTION_MS = TimeUnit.DAYS.toMillis(10);

  private static final long STATUS_INTERVAL_NANOS = EventLoop.convertMillis(100);

  private static final Pattern LOST_EPOCH =
      Pattern.compile("no intact replica of epoch (\\d+) is left");
  private static final Pattern TRUSTED_NODES = Pattern.compile("--trust-nodes (\\S+)");

  private final SimulatedCluster cluster;
  private @Nullable ClusterStatus status;
  private TopicConfig topicConfig = TopicConfig.NONE;
  private boolean repairsLogs = true;
  private boolean createsTopic = true;
  private boolean revertsMaintenance;
  private boolean adoptsNodeState;
  private boolean hasRequestedTrim;
  private boolean hasCopyPolled;
  private boolean expectsDivergence;
  private boolean expectsBackup;
  private long drainCount;

  /** {@link ConsensusModel#getRestartElectionCount} at the request of {@code status}. */
  private int observedElectionCount;

  public Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getLoop().schedule(STATUS_INTERVAL_NANOS, this::requestStatus);
  }

  /** A halted leader that hears from a copy of a node asks for an adoption. */
  public void recordPollOfCopy() {
    hasCopyPolled = true;
  }

  public void expectDivergence() {
    expectsDivergence = true;
  }

  /** Tells it that the nodes of the next adoption run on restored directories. */
  public void expectBackup() {
    expectsBackup = true;
  }

  public void setCreatesTopic(boolean createsTopic) {
    this.createsTopic = createsTopic;
  }

  public void setTopicConfig(TopicConfig topicConfig) {
    this.topicConfig = topicConfig;
  }

  public void setRepairsLogs(boolean repairsLogs) {
    this.repairsLogs = repairsLogs;
  }

  /** Sets whether it reverts every drain and copy limit that the status shows. */
  public void setRevertsMaintenance(boolean revertsMaintenance) {
    this.revertsMaintenance = revertsMaintenance;
  }

  /**
   * Sets whether it ends a halt of the controllers. Otherwise a halt fails the run, unless most
   * controllers have restarted.
   */
  public void setAdoptsNodeState(boolean adoptsNodeState) {
    this.adoptsNodeState = adoptsNodeState;
  }

  /** Returns the number of drain requests that it has sent. */
  public long getDrainCount() {
    return drainCount;
  }

  /** Returns the logs of the last status that a leader gave. */
  public List<LogStatus> getLogs() {
    return status == null ? List.of() : status.logs();
  }

  /** Returns the nodes that cannot join some chain until an operator deletes their replica. */
  public List<SimulatedNode> listDivergedNodes() {
    return getLogs().stream()
        .flatMap(log -> log.otherReplicas().stream())
        .filter(replica -> replica.state() == LogStatus.ReplicaState.DIVERGED)
        .map(replica -> cluster.getNode(replica.node()))
        .toList();
  }

  /** Returns whether the status and the nodes themselves show every chain as whole. */
  public boolean areChainsWhole() {
    if (status == null || !status.whole() || status.logs().isEmpty()) {
      return false;
    }
    var chains = cluster.getChains();
    return chains.size() == status.logs().size()
        && status.logs().stream()
            .allMatch(
                log ->
                    log.active()
                        && chains.stream()
                            .anyMatch(
                                chain ->
                                    chain.logId() == log.logId() && chain.epoch() == log.epoch()))
        && chains.stream().allMatch(cluster::isFullyReplicated);
  }

  /** Returns whether a restart of most controllers may cause a halt that no status has shown. */
  public boolean isHaltPending() {
    ConsensusModel consensus = cluster.getConsensus();
    return !consensus.hasCurrentMajority(consensus.getLeader())
        || consensus.isDelayedHaltPending()
        || observedElectionCount != consensus.getRestartElectionCount();
  }

  /** Returns whether the last status names {@code log resume --all} as the end of a halt. */
  public boolean isResumptionAdvised() {
    return status != null && status.halt().endsWith("chainlog log resume --all");
  }

  public void sendRequest(AdminRequest request) {
    cluster.getLoop().writeTrace(() -> "OPERATOR " + request);
    sendRequest(request, response -> cluster.getLoop().writeTrace(() -> "OPERATOR " + response));
  }

  /** Sends a request to the last elected leader, which may never answer. */
  public void sendRequest(AdminRequest request, Consumer<AdminResponse> callback) {
    hasRequestedTrim |=
        request instanceof AdminRequest.TrimLog
            || request instanceof AdminRequest.RestoreArchive
            || (request instanceof AdminRequest.SetRetention limits
                && (limits.retentionBytes() > 0 || limits.retentionMs() < LONG_RETENTION_MS));
    sendCall(new AdminCall(request), callback);
  }

  /** Sends a call whose trims, if it causes any, fail the run. */
  public void sendCall(AdminCall call, Consumer<AdminResponse> callback) {
    EventLoop loop = cluster.getLoop();
    cluster.getChecker().recordAdminRequest(call.request(), cluster.getChains());
    hasRequestedTrim |= call.request() instanceof AdminRequest.TrimCompactedLog;
    drainCount += call.request() instanceof AdminRequest.DrainNode ? 1 : 0;
    cluster
        .getConsensus()
        .getLeader()
        .handleAdmin(call, response -> loop.schedule(0, () -> callback.accept(response)));
  }

  private void requestStatus() {
    cluster.getLoop().schedule(STATUS_INTERVAL_NANOS, this::requestStatus);
    int electionCount = cluster.getConsensus().getRestartElectionCount();
    sendRequest(
        new AdminRequest.GetStatus(Long.MAX_VALUE),
        response -> {
          if (response instanceof AdminResponse.Status(ClusterStatus received)) {
            observedElectionCount = electionCount;
            handleStatus(received);
          }
        });
  }

  private void handleStatus(ClusterStatus received) {
    status = received;
    if (!hasRequestedTrim
        && cluster.getChains().stream().anyMatch(chain -> chain.trimOffset() > 0)) {
      throw new PromiseViolationError(
          "P1", "no request justifies the trim of " + cluster.getChains());
    }
    boolean followsRestart =
        received.halt().contains("have restarted together")
            && cluster.getConsensus().getRestartElectionCount() > 0;
    if (followsRestart || (!received.halt().isEmpty() && adoptsNodeState)) {
      declareDownNodesLost(received);
      if (received.halt().contains("adopt-node-state")) {
        if (!adoptsNodeState && !hasCopyPolled && !mayHalfLackCatalogs()) {
          throw new AssertionError("a restart needs no adoption: " + received.halt());
        }
        adoptNodeState(List.of());
      }
      return;
    }
    if (!received.halt().isEmpty()) {
      throw new AssertionError("the controller halted: " + received.halt());
    }
    if (received.logs().isEmpty() && createsTopic) {
      createTopic(received);
    }
    for (LogStatus log : received.logs()) {
      if (!expectsDivergence
          && cluster.getChecker().getLog(log.logId()).getLostRanges().isEmpty()
          && log.otherReplicas().stream()
              .anyMatch(replica -> replica.state() == LogStatus.ReplicaState.DIVERGED)) {
        throw new AssertionError("a replica was told to truncate committed entries: " + log);
      }
      if (repairsLogs && !log.resolution().isEmpty()) {
        declareDestroyedNodesLost(log.resolution());
        acceptLossOfEpoch(log);
        chooseForRestartedDisk(log);
        acceptLossOfRanges(log);
      }
    }
    if (repairsLogs) {
      received.warnings().forEach(this::declareDestroyedNodesLost);
    }
    if (revertsMaintenance) {
      revertMaintenance(received);
    }
  }

  private void declareDownNodesLost(ClusterStatus received) {
    received.nodes().stream()
        .filter(node -> node.state() == NodeStatus.State.DOWN && isGone(node.id()))
        .forEach(node -> sendRequest(new AdminRequest.DeclareNodeLost(node.id(), false)));
  }

  private boolean mayHalfLackCatalogs() {
    return 2 * cluster.getNodes().stream().filter(SimulatedNode::mayHaveLostCatalog).count()
        >= cluster.getShape().nodeCount();
  }

  /** It waits for a node that status does not list only if the preview says so. */
  private void adoptNodeState(List<String> trustedNodeIds) {
    if (areAllNodesListed()) {
      requestAdoption(trustedNodeIds, /* statesCurrentDisks= */ false);
      return;
    }
    sendRequest(
        new AdminRequest.AdoptNodeState(trustedNodeIds, true),
        preview -> {
          if (!preview.toString().contains("Start every node first")) {
            requestAdoption(trustedNodeIds, /* statesCurrentDisks= */ false);
          }
        });
  }

  private boolean areAllNodesListed() {
    List<String> listedIds =
        status == null ? List.of() : status.nodes().stream().map(NodeStatus::id).toList();
    return cluster.getNodes().stream()
        .allMatch(node -> node.isDestroyed() || listedIds.contains(node.getName()));
  }

  /** No node of a copy runs during an adoption, so it trusts those that a refusal names. */
  private void requestAdoption(List<String> trustedNodeIds, boolean statesCurrentDisks) {
    sendRequest(
        new AdminRequest.AdoptNodeState(trustedNodeIds, false, expectsBackup, statesCurrentDisks),
        response -> {
          cluster.getLoop().writeTrace(() -> "OPERATOR adoption " + response);
          if (!statesCurrentDisks && response.toString().contains("--current-disks")) {
            requestAdoption(trustedNodeIds, /* statesCurrentDisks= */ true);
          } else if (trustedNodeIds.isEmpty()
              && response instanceof AdminResponse.Failure failure) {
            Matcher matcher = TRUSTED_NODES.matcher(failure.message());
            if (matcher.find()) {
              cluster.countState(RareState.NODES_TRUSTED_IN_ADOPTION);
              adoptNodeState(List.of(matcher.group(1).split(",", -1)));
            }
          }
        });
  }

  private void revertMaintenance(ClusterStatus received) {
    received
        .quotas()
        .forEach(
            quota -> sendRequest(new AdminRequest.SetQuota(quota.subject(), quota.pattern(), 0)));
    if (received.copyLimitBytesPerSecond() != 0) {
      sendRequest(new AdminRequest.SetCopyLimit(0));
    }
    for (NodeStatus node : received.nodes()) {
      if (node.state() == NodeStatus.State.DRAINING || node.state() == NodeStatus.State.DRAINED) {
        sendRequest(new AdminRequest.UndrainNode(node.id()));
      }
    }
  }

  /**
   * An epoch whose members are all gone may have committed entries, as far as a controller can
   * tell. The operator first starts every other node, so that the longest replica can report.
   */
  private void acceptLossOfEpoch(LogStatus log) {
    Matcher matcher = LOST_EPOCH.matcher(log.waitReason());
    if (!revertsMaintenance || !matcher.matches() || !areAllNodesUp()) {
      return;
    }
    ChainConfiguration lost =
        cluster
            .getChecker()
            .getLog(log.logId())
            .findConfiguration(Long.parseLong(matcher.group(1)));
    if (lost == null
        || lost.members().stream()
            .noneMatch(member -> cluster.hasIntactSuffix(member.identity(), log.logId()))) {
      cluster.countState(RareState.ALL_MEMBERS_OF_EPOCH_LOST);
      acceptLostEnd(new LogName(log.topic(), log.log()), 0, Long.MAX_VALUE);
    }
  }

  /** The last disk of a chain is current in every run, so both choices keep all entries. */
  private void chooseForRestartedDisk(LogStatus log) {
    if (log.waitReason().contains("only the restarted disk")) {
      cluster.countState(RareState.ONE_RESTARTED_DISK_CHOSEN);
      // A gap that gives up no entry is refused while the disk lacks a destroyed range.
      boolean keepsAllEntries = !cluster.getChecker().getLog(log.logId()).hasDestroyedRanges();
      if (revertsMaintenance && areAllNodesUp() && keepsAllEntries && log.epoch() % 2 == 0) {
        acceptLostEnd(new LogName(log.topic(), log.log()), 0, 0);
      } else {
        sendRequest(new AdminRequest.ResumeLog(log.topic(), log.log(), false));
      }
    }
  }

  /** Once the faults have ended, it declares the destroyed nodes that a refusal names lost. */
  public void finalizeUpgrade() {
    sendRequest(
        new AdminRequest.FinalizeUpgrade(false),
        response -> {
          if (revertsMaintenance && response instanceof AdminResponse.Failure failure) {
            declareDestroyedNodesLost(failure.message());
          }
        });
  }

  /** Sends the preview that the controllers require, and then the confirmation. */
  public void acceptLostEnd(int logIndex, long minResumeOffset, long maxLostEntries) {
    acceptLostEnd(new LogName(TOPIC, logIndex), minResumeOffset, maxLostEntries);
  }

  private void acceptLostEnd(LogName log, long minResumeOffset, long maxLostEntries) {
    sendRequest(
        new AdminRequest.GetRevision(),
        response -> {
          if (response instanceof AdminResponse.Revision base) {
            confirmAfterPreview(
                new AdminRequest.AcceptDataLoss(
                    log.topic(),
                    log.index(),
                    minResumeOffset,
                    maxLostEntries,
                    false,
                    base.revision()));
          }
        });
  }

  private void confirmAfterPreview(AdminRequest.AcceptDataLoss confirmation) {
    sendRequest(
        new AdminRequest.AcceptDataLoss(confirmation.topic(), confirmation.log(), 0, 0, true),
        preview -> {
          if (preview instanceof AdminResponse.Result) {
            sendRequest(confirmation);
          }
        });
  }

  private void acceptLossOfRanges(LogStatus log) {
    if (revertsMaintenance
        && log.waitReason().contains("no node that is up has")
        && cluster.getChecker().getLog(log.logId()).hasDestroyedRanges()
        && !awaitsUnreadableFiles(log)
        && areAllNodesUp()) {
      cluster.countState(RareState.RANGE_GIVEN_UP);
      sendRequest(
          new AdminRequest.AcceptDataLoss(
              log.topic(), log.log(), Long.MAX_VALUE, Long.MAX_VALUE, false));
    }
  }

  /**
   * Returns whether status names read errors, and the end of those will restore a range. Status and
   * the command both follow the leader's last reports, which can be older than a node's state.
   */
  private boolean awaitsUnreadableFiles(LogStatus log) {
    ReferenceLog reference = cluster.getChecker().getLog(log.logId());
    SimulatedController leader = cluster.getConsensus().getLeader();
    return log.resolution().contains("read errors")
        && cluster.getNodes().stream()
            .filter(SimulatedNode::isRunning)
            .flatMap(node -> leader.listReportedReplicas(node.getProcess().getIdentity()).stream())
            .anyMatch(
                report ->
                    report.logId() == log.logId()
                        && report.hasSuspectFiles()
                        && !reference.selectIntactRanges(report.missingRanges()).isEmpty());
  }

  private boolean areAllNodesUp() {
    return status != null
        && status.nodes().stream()
            .allMatch(node -> node.state() == NodeStatus.State.UP || isGone(node.id()));
  }

  /** A halted leader also lists a renamed copy of a directory, which polled once. */
  private boolean isGone(String nodeId) {
    return cluster.getNodes().stream()
        .noneMatch(node -> node.getName().equals(nodeId) && !node.isDestroyed());
  }

  private void createTopic(ClusterStatus received) {
    ClusterShape shape = cluster.getShape();
    // A destroyed node may still resolve the name of a deleted topic.
    declareDownNodesLost(received);
    if (received.nodes().stream().filter(node -> node.state() == NodeStatus.State.UP).count()
        >= shape.nodeCount()) {
      sendRequest(
          new AdminRequest.CreateTopic(
                  TOPIC, shape.logCount(), shape.chainLength(), shape.minChainLength(), 0, 0)
              .withConfig(topicConfig));
    }
  }

  private void declareDestroyedNodesLost(String advice) {
    for (SimulatedNode node : cluster.getNodes()) {
      if ((node.isDestroyed() || advice.contains("on the earlier data directory"))
          && advice.contains("node declare-lost")
          && List.of(advice.split("\\W+", -1)).contains(node.getName())) {
        cluster.countState(RareState.NODE_DECLARED_LOST);
        sendRequest(new AdminRequest.DeclareNodeLost(node.getName(), false));
      }
    }
  }

  @Override
  public String toString() {
    if (status == null) {
      return "no status";
    }
    return status.logs().stream().map(log -> log.state() + ": " + log.waitReason()).toList()
        + " "
        + status.nodes().stream().map(node -> node.id() + " " + node.state()).toList()
        + " "
        + status.logs();
  }
}
