package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.planning.Balancer;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.session.ClusterObserver;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.controller.state.ReplicaMove;
import io.chainlog.controller.state.UnverifiedState;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Turns an operator's request into changes, without applying them. */
public final class AdminPlanner {
  private final ClusterState state;
  private final ClusterObserver observer;
  private final Supplier<List<ControllerStatus>> controllers;
  private final LongSupplier random;
  private final long nowMs;

  public AdminPlanner(
      ClusterState state,
      ClusterObserver observer,
      Supplier<List<ControllerStatus>> controllers,
      LongSupplier random,
      long nowMs) {
    this.state = state;
    this.observer = observer;
    this.controllers = controllers;
    this.random = random;
    this.nowMs = nowMs;
  }

  public AdminOutcome planRequest(AdminRequest request, long baseRevision, long clusterTimeMs) {
    try {
      return dispatchRequest(request, baseRevision, clusterTimeMs);
    } catch (AdminException exception) {
      return AdminOutcome.createAnswer(exception.toResponse());
    }
  }

  private AdminOutcome dispatchRequest(
      AdminRequest request, long baseRevision, long clusterTimeMs) {
    CompactionOperations.checkRequest(request, state);
    Placement placement = observer.createPlacement(nowMs);
    return switch (request) {
      case AdminRequest.ListTopics _ ->
          AdminOutcome.createAnswer(new AdminResponse.Topics(state.getTopics()));
      case AdminRequest.CreateTopic create -> {
        if (state.findTopic(create.topic()) == null) {
          new TablePropagation(state, observer, nowMs).checkNameReleased(create.topic());
        }
        yield new ArchiveOperations(state, random, clusterTimeMs)
            .addCheckpointArchive(TopicOperations.createTopic(create, state, placement, random));
      }
      case AdminRequest.SetRetention set ->
          TopicOperations.setRetention(set, getTopic(set.topic()));
      case AdminRequest.ConfigureTopic configure ->
          TopicOperations.configureTopic(configure, getTopic(configure.topic()));
      case AdminRequest.DeleteRecords(String topic, int log, long offset) ->
          dispatchRequest(
              new AdminRequest.TrimLog(topic, log, offset, false), baseRevision, clusterTimeMs);
      case AdminRequest.DeleteTopic delete ->
          CompactionOperations.planForBothTopics(
              delete.topic(),
              state,
              name ->
                  TopicOperations.deleteTopic(getTopic(name), viewLogs(name), delete.preview()));
      case AdminRequest.TrimCompactedLog trim ->
          CompactionOperations.trimLogs(trim, state, name -> viewVerifiedLog(name, trim.log()));
      case AdminRequest.ReplaceController replace -> recordReplacement(replace);
      case AdminRequest.SetQuota set -> QuotaOperations.setQuota(set, state);
      case AdminRequest.SetCopyLimit set -> setCopyLimit(set.bytesPerSecond());
      // Every checkpoint before a gap without request ids is already lost.
      case AdminRequest.TrimLog trim
          when trim.topic().equals(TopicNames.CHECKPOINTS)
              && (trim.offset() == 0
                  || trim.offset() != viewLog(trim.topic(), trim.log()).log().findGapEndOffset()) ->
          throw AdminException.rejectArgument(
              "a trim of topic '%s' would delete current checkpoints; the nodes compact it"
                  .formatted(trim.topic()));
      case AdminRequest.TrimCheckpoints(int log, long offset) -> {
        ChainView view = viewVerifiedLog(TopicNames.CHECKPOINTS, log);
        // No current value lies below a lower offset either.
        long limit = ArchiveRules.findTrimLimit(state, view.log());
        yield LogOperations.trimLog(
            new AdminRequest.TrimLog(TopicNames.CHECKPOINTS, log, Math.min(offset, limit), false),
            view,
            limit);
      }
      case AdminRequest.TrimLog trim -> {
        ChainView view = viewVerifiedLog(trim.topic(), trim.log());
        yield LogOperations.trimLog(trim, view, ArchiveRules.findTrimLimit(state, view.log()));
      }
      case AdminRequest.SetArchive set ->
          new ArchiveOperations(state, random, clusterTimeMs)
              .setArchive(set, getTopic(set.topic()), viewLogs(set.topic()));
      case AdminRequest.RestoreArchive restore -> {
        var propagation = new TablePropagation(state, observer, nowMs);
        restore.topics().forEach(topic -> propagation.checkNameReleased(topic.topic().name()));
        yield new ArchiveRestore(state, placement, clusterTimeMs).planRestore(restore);
      }
      case AdminRequest.ResumeArchive resume ->
          new ArchiveOperations(state, random, clusterTimeMs).resumeArchives(resume.preview());
      case AdminRequest.ExpireArchive expire ->
          ArchiveOperations.expireArchive(
              expire, getTopic(expire.topic()), viewLogs(expire.topic()));
      case AdminRequest.CheckArchiveHistory check -> planArchiverRequest(check);
      case AdminRequest.ReportArchivedOffset report -> planArchiverRequest(report);
      case AdminRequest.ReportArchiveFailure report -> planArchiverRequest(report);
      case AdminRequest.AcceptDataLoss accept ->
          CompactionOperations.addLossEffect(
              accept.topic(),
              DataLossAcceptance.acceptDataLoss(
                  accept, state, viewVerifiedLog(accept.topic(), accept.log()), placement));
      case AdminRequest.ResumeLog resume ->
          new DirectoryPreviews(state, resume, observer.viewNodes(nowMs))
              .guardOutcome(
                  LogResumption.resumeLogs(
                      state, List.of(viewLog(resume.topic(), resume.log())), resume.preview()),
                  baseRevision,
                  clusterTimeMs);
      case AdminRequest.ResumeAllLogs resume ->
          new DirectoryPreviews(state, resume, observer.viewNodes(nowMs))
              .guardOutcome(
                  LogResumption.resumeLogs(state, observer.viewChains(nowMs), resume.preview()),
                  baseRevision,
                  clusterTimeMs);
      case AdminRequest.DeleteReplica delete ->
          LogOperations.deleteReplica(delete, viewVerifiedLog(delete.topic(), delete.log()));
      case AdminRequest.DrainNode drain ->
          selectNode(drain.node()).drainNode(drain.preview(), placement);
      case AdminRequest.UndrainNode undrain -> selectNode(undrain.node()).undrainNode();
      case AdminRequest.RemoveNode remove -> selectNode(remove.node()).removeNode(remove.preview());
      case AdminRequest.DeclareNodeLost lost -> {
        NodeOperations operations = selectNode(lost.node());
        yield new DirectoryPreviews(state, lost, List.of(operations.getNode()))
            .guardOutcome(operations.declareLost(lost.preview()), baseRevision, clusterTimeMs);
      }
      case AdminRequest.DrainSite drain ->
          selectSite(drain.site()).drainSite(drain.preview(), observer.viewChains(nowMs));
      case AdminRequest.UndrainSite undrain -> selectSite(undrain.site()).undrainSite();
      case AdminRequest.DeclareSiteLost lost ->
          selectSite(lost.site()).declareLost(lost.preview(), observer.viewChains(nowMs));
      case AdminRequest.SetSiteOutageWait set ->
          SiteOperations.setOutageWait(set, state.getSettings());
      case AdminRequest.CheckSafeToStop check -> viewMaintenance().checkSafeToStop(check.node());
      case AdminRequest.BeginMaintenance begin ->
          viewMaintenance().beginMaintenance(begin, clusterTimeMs);
      case AdminRequest.EndMaintenance end -> viewMaintenance().endMaintenance(end);
      case AdminRequest.SetChainLength set ->
          CompactionOperations.planForBothTopics(
              set.topic(),
              state,
              name ->
                  TopicOperations.setChainLength(set, getTopic(name), viewLogs(name), placement));
      case AdminRequest.FinalizeUpgrade finalization ->
          new UpgradeOperations(state, observer.viewNodes(nowMs), controllers.get())
              .finalizeUpgrade(finalization.preview(), random);
      case AdminRequest.Rebalance rebalance -> rebalanceReplicas(rebalance.preview(), placement);
      case AdminRequest.AdoptNodeState _ ->
          throw AdminException.rejectState("no node knows more than the controllers");
      case AdminRequest.GetStatus _,
          AdminRequest.GetRevision _,
          AdminRequest.GetHistory _,
          AdminRequest.CancelChange _ ->
          throw AdminException.rejectArgument(
              request.getClass().getSimpleName() + " does not change the chain table");
    };
  }

  private AdminOutcome planArchiverRequest(AdminRequest.ArchiverRequest request) {
    return ArchiveReports.planReport(
        request, state, viewVerifiedLog(request.topic(), request.log()));
  }

  private AdminOutcome setCopyLimit(long bytesPerSecond) {
    AdminException.checkRange("bytes_per_second", bytesPerSecond, 0, Long.MAX_VALUE);
    return AdminOutcome.createResult(
        false,
        new Change.PutSettings(state.getSettings().withCopyLimit(bytesPerSecond)),
        bytesPerSecond == 0
            ? "Copies have no rate limit."
            : "Each copy is limited to %d bytes a second.".formatted(bytesPerSecond));
  }

  private AdminOutcome rebalanceReplicas(boolean preview, Placement placement) {
    List<ChainView> views = observer.viewChains(nowMs);
    List<Change.PutLog> changes = Balancer.planRebalance(views, placement);
    var effects = new ArrayList<String>();
    for (Change.PutLog change : changes) {
      ReplicaMove move = Objects.requireNonNull(change.log().move());
      effects.add(
          "Log %s (%d bytes) moves from %s to %s."
              .formatted(
                  change.log().formatName(),
                  observer.viewChain(change.log().chain().logId(), nowMs).getLogBytes(),
                  move.sourceNode(),
                  move.targetNode()));
    }
    return AdminOutcome.createResult(
        preview, changes, effects.isEmpty() ? List.of("No move improves the balance.") : effects);
  }

  private TopicDescriptor getTopic(String name) {
    TopicDescriptor topic = state.findTopic(name);
    if (topic == null) {
      throw AdminException.rejectName("topic '%s' does not exist".formatted(name));
    }
    return topic;
  }

  private List<ChainView> viewLogs(String topicName) {
    return getTopic(topicName).logIds().stream()
        .map(logId -> observer.viewChain(logId, nowMs))
        .toList();
  }

  private ChainView viewLog(String topicName, int index) {
    List<Integer> logIds = getTopic(topicName).logIds();
    if (index < 0 || index >= logIds.size()) {
      throw AdminException.rejectName(
          "topic '%s' has logs 0 to %d, not log %d".formatted(topicName, logIds.size() - 1, index));
    }
    return observer.viewChain(logIds.get(index), nowMs);
  }

  private ChainView viewVerifiedLog(String topicName, int index) {
    ChainView view = viewLog(topicName, index);
    UnverifiedState unverified = state.getSettings().restore().unverified();
    if (unverified.containsLog(view.getChain().logId())) {
      Diagnosis wait =
          RollbackDiagnosis.diagnoseUnverifiedLog(view, unverified, observer.viewNodes(nowMs));
      throw AdminException.rejectState(wait.reason() + "; " + wait.resolution());
    }
    return view;
  }

  private MaintenanceOperations viewMaintenance() {
    return new MaintenanceOperations(observer.viewNodes(nowMs), observer.viewChains(nowMs));
  }

  private SiteOperations selectSite(String site) {
    return new SiteOperations(site, observer.viewNodes(nowMs));
  }

  private NodeOperations selectNode(String nodeId) {
    NodeRecord node = state.findNode(nodeId);
    if (node == null || node.presence() == NodeRecord.Presence.REMOVED) {
      throw AdminException.rejectNode(nodeId);
    }
    return new NodeOperations(observer.viewNode(node, nowMs), observer.viewChains(nowMs));
  }

  /**
   * The driver changes the Raft group once the request has been checked and recorded. A running
   * controller never forgets the first address of an id.
   */
  private AdminOutcome recordReplacement(AdminRequest.ReplaceController request) {
    if (request.oldId().isEmpty()) {
      AdminException.checkClusterVersion(state, ClusterVersion.RELEASE_1_2, "adding a controller");
    }
    String address = state.getSettings().addressesByControllerId().get(request.newId());
    if (address != null && !address.equals(request.pollAddress())) {
      throw AdminException.rejectArgument(
          "controller id '%s' has been used at %s; choose an unused id for %s"
              .formatted(request.newId(), address, request.pollAddress()));
    }
    return AdminOutcome.createResult(
        request.preview(), List.of(new Change.PutSettings(state.getSettings())), List.of());
  }
}
