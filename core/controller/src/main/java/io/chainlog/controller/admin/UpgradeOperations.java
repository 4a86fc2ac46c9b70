package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Finalizes an upgrade once every controller, gateway and node that is not lost runs a release that
 * supports it. A silent process blocks it, because it may be a paused one of the earlier release.
 */
record UpgradeOperations(
    ClusterState state, List<NodeView> nodes, List<ControllerStatus> controllers) {
  AdminOutcome finalizeUpgrade(boolean preview, LongSupplier random) {
    int version = ClusterVersion.LATEST;
    if (state.getClusterVersion() == version) {
      return AdminOutcome.createResult(
          preview, List.of(), List.of("The cluster is already at version %d.".formatted(version)));
    }
    List<String> obstacles = listObstacles(version);
    if (!obstacles.isEmpty()) {
      throw AdminException.rejectState(
          "the cluster stays at version %d; %s"
              .formatted(state.getClusterVersion(), String.join("; ", obstacles)));
    }
    return AdminOutcome.createResult(
        preview,
        new Change.FinalizeUpgrade(version, random.getAsLong()),
        "The cluster version rises from %d to %d. No server can return to an earlier release afterwards."
            .formatted(state.getClusterVersion(), version));
  }

  private List<String> listObstacles(int version) {
    var silentControllerIds = new ArrayList<String>();
    var silentNodeIds = new ArrayList<String>();
    var outdatedIds = new ArrayList<String>();
    for (ControllerStatus controller : controllers) {
      if (!controller.up() || controller.latestVersion() == 0) {
        silentControllerIds.add(controller.id());
      } else if (controller.latestVersion() < version) {
        outdatedIds.add(controller.id());
      }
    }
    for (NodeView node : nodes) {
      Poll poll = node.poll();
      if (node.isLost()) {
        continue;
      }
      if (poll == null || !node.isPolling()) {
        silentNodeIds.add(node.getId());
      } else if (!poll.supportedVersions().containsVersion(version)) {
        outdatedIds.add(node.getId());
      }
    }
    state.getGateways().stream()
        .filter(gateway -> gateway.latestVersion() < version)
        .forEach(gateway -> outdatedIds.add(gateway.gatewayId()));
    var obstacles = new ArrayList<String>();
    StatusWarnings.addWarning(
        obstacles, "processes without support for version " + version, outdatedIds, "upgrade them");
    StatusWarnings.addWarning(
        obstacles, "controllers that do not answer", silentControllerIds, "start or replace them");
    StatusWarnings.addWarning(
        obstacles,
        "nodes that are down",
        silentNodeIds,
        "start them, or run chainlog node declare-lost");
    return obstacles;
  }
}
