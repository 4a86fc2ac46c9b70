package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.SiteLabels;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.SiteStatus;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.List;

/** The conditions in which a cluster with site labels would not survive the loss of a site. */
final class SiteWarnings {
  private SiteWarnings() {}

  static List<String> listWarnings(ClusterState state, List<NodeView> nodes) {
    List<NodeView> expected = nodes.stream().filter(node -> !node.isLost()).toList();
    var warnings = new ArrayList<String>();
    if (state.getClusterVersion() < ClusterVersion.RELEASE_1_2
        && expected.stream()
            .anyMatch(node -> node.poll() != null && !node.poll().site().isEmpty())) {
      warnings.add("site labels have no effect until chainlog cluster finalize-upgrade");
    }
    if (SiteLabels.countSites(expected.stream().map(NodeView::getSite)) > 0) {
      StatusWarnings.addWarning(
          warnings,
          "nodes without a site, whose replicas count for none",
          expected.stream().filter(node -> node.getSite().isEmpty()).map(NodeView::getId).toList(),
          "restart them with the site setting");
    }
    StatusWarnings.addWarning(
        warnings,
        "topics that may commit in one site",
        MinSitesRules.listTopicsAwaitingDefault(state).stream().map(TopicDescriptor::name).toList(),
        "min_sites becomes 2 once each of their logs has a member in a second site, which needs a node with space there");
    return warnings;
  }

  static List<String> listFaultWarnings(
      List<SiteStatus> sites, List<ControllerStatus> controllers) {
    var warnings = new ArrayList<String>();
    for (SiteStatus site : sites) {
      if (site.down()) {
        warnings.add(
            "site %1$s is down, and spares replace its replicas %2$s; start it, or run: chainlog site drain %1$s"
                .formatted(
                    site.name(),
                    site.waitLeftMs() == 0
                        ? "now"
                        : "in " + Math.ceilDiv(site.waitLeftMs(), 60_000) + " min"));
      }
      long controllerCount =
          controllers.stream().filter(controller -> controller.site().equals(site.name())).count();
      if (sites.size() > 1 && 2 * controllerCount >= controllers.size()) {
        warnings.add(
            "site %s has %d of %d controllers, so its loss stops all appends; move some with chainlog controller replace"
                .formatted(site.name(), controllerCount, controllers.size()));
      }
    }
    return warnings;
  }
}
