package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The conditions that reduce fault tolerance although every chain may be whole. */
public final class StatusWarnings {
  private static final int MAX_NAME_COUNT = 8;

  private StatusWarnings() {}

  static List<String> listWarnings(
      List<ControllerStatus> controllers, List<NodeStatus> nodes, List<LogStatus> logs) {
    var warnings = new ArrayList<String>();
    for (ControllerStatus controller : controllers) {
      if (!controller.up()) {
        warnings.add(
            "controller %s at %s does not answer the leader; start or replace it"
                .formatted(controller.id(), controller.address()));
      }
    }
    addWarning(
        warnings,
        "nodes that are down",
        listNodeIds(nodes, node -> node.state() == NodeStatus.State.DOWN),
        "start or replace them");
    addWarning(
        warnings,
        "nodes that are slow or fail repeatedly",
        listNodeIds(
            nodes,
            node ->
                node.state() == NodeStatus.State.SLOW || node.state() == NodeStatus.State.BACKOFF),
        "check their disks and links");
    addWarning(
        warnings,
        "nodes with a full disk",
        listNodeIds(nodes, node -> node.diskFull() && node.state() != NodeStatus.State.LOST),
        "add disk space or nodes");
    addWarning(
        warnings,
        "chains with two members on one rack or host",
        listColocatedLogs(nodes, logs).stream().map(log -> log.topic() + "/" + log.log()).toList(),
        "they move once a node on another rack and host is up and has space");
    return warnings;
  }

  static List<String> listLostCheckpointWarnings(List<ChainView> views) {
    return views.stream()
        .filter(view -> DataLossEffects.holdsCheckpoints(view.topic(), view.log().index()))
        .filter(view -> view.log().findGapEndOffset() > view.getChain().trimOffset())
        .map(
            view ->
                "log %s may have lost any checkpoint, so new readers cannot start; %s"
                    .formatted(
                        view.log().formatName(),
                        DataLossEffects.formatCheckpointAdvice(
                            view.log().index(), view.log().findGapEndOffset())))
        .toList();
  }

  static List<String> listDivergenceWarnings(List<ChainView> views) {
    var deletableNames = new ArrayList<String>();
    var neededNames = new ArrayList<String>();
    for (ChainView view : views) {
      List<String> deletableIds = LogOperations.listDeletableNodeIds(view);
      for (ReplicaView replica : view.replicas().values()) {
        if (replica.isDiverged()) {
          (deletableIds.contains(replica.getId()) ? deletableNames : neededNames)
              .add("%s on %s".formatted(view.log().formatName(), replica.getId()));
        }
      }
    }

    var warnings = new ArrayList<String>();
    addWarning(
        warnings,
        "diverged replicas, which hold entries that their log has given up",
        deletableNames,
        "save the entries with chainlog node dump, then run chainlog log delete-replica");
    addWarning(
        warnings,
        "diverged replicas that their log still needs",
        neededNames,
        "keep their nodes running until other nodes have replaced them and copied their entries");
    return warnings;
  }

  /** A node may not know that its replica has diverged, so its own metrics do not suffice. */
  public static List<String> listDivergedNodeIds(LogStatus log) {
    return log.otherReplicas().stream()
        .filter(replica -> replica.state() == LogStatus.ReplicaState.DIVERGED)
        .map(LogStatus.Replica::node)
        .toList();
  }

  /** Returns the logs with two members that have the same rack or host label. */
  public static List<LogStatus> listColocatedLogs(List<NodeStatus> nodes, List<LogStatus> logs) {
    Map<String, String> racks =
        nodes.stream()
            .collect(
                Collectors.toMap(
                    NodeStatus::id,
                    node -> node.rack().isEmpty() ? "" : node.site() + "/" + node.rack()));
    Map<String, String> hosts =
        nodes.stream().collect(Collectors.toMap(NodeStatus::id, NodeStatus::host));
    return logs.stream().filter(log -> sharesLabel(log, racks) || sharesLabel(log, hosts)).toList();
  }

  private static boolean sharesLabel(LogStatus log, Map<String, String> labelsByNode) {
    List<String> labels =
        log.members().stream()
            .map(member -> labelsByNode.getOrDefault(member.node(), ""))
            .filter(label -> !label.isEmpty())
            .toList();
    return labels.stream().distinct().count() < labels.size();
  }

  private static List<String> listNodeIds(List<NodeStatus> nodes, Predicate<NodeStatus> filter) {
    return nodes.stream().filter(filter).map(NodeStatus::id).toList();
  }

  static void addWarning(
      List<String> warnings, String condition, List<String> names, String remedy) {
    if (!names.isEmpty()) {
      int listedCount = Math.min(names.size(), MAX_NAME_COUNT);
      warnings.add(
          "%s: %s%s; %s"
              .formatted(
                  condition,
                  String.join(", ", names.subList(0, listedCount)),
                  listedCount == names.size()
                      ? ""
                      : " and %d more".formatted(names.size() - listedCount),
                  remedy));
    }
  }
}
