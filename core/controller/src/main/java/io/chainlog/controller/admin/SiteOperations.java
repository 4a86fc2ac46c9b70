package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.DurationFormat;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterSettings;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Admin requests about all nodes of one site. */
final class SiteOperations {
  private static final long MAX_OUTAGE_WAIT_MS = TimeUnit.DAYS.toMillis(7);

  private final String site;
  private final List<NodeView> nodes;

  SiteOperations(String site, List<NodeView> allNodes) {
    this.site = site;
    nodes = selectNodes(site, allNodes);
  }

  static List<NodeView> selectNodes(String site, List<NodeView> allNodes) {
    List<NodeView> nodes =
        allNodes.stream().filter(node -> !site.isEmpty() && node.getSite().equals(site)).toList();
    if (nodes.isEmpty()) {
      throw AdminException.rejectName("no node is in site '%.80s'".formatted(site));
    }
    return nodes;
  }

  static AdminOutcome setOutageWait(
      AdminRequest.SetSiteOutageWait request, ClusterSettings settings) {
    AdminException.checkRange("wait_ms", request.waitMs(), 0, MAX_OUTAGE_WAIT_MS);
    return AdminOutcome.createResult(
        false,
        new Change.PutSettings(settings.withSiteOutageWaitMs(request.waitMs())),
        "Spares replace the replicas in a site that has been down for %s."
            .formatted(DurationFormat.formatMillis(request.waitMs())));
  }

  AdminOutcome drainSite(boolean preview, List<ChainView> views) {
    return AdminOutcome.createResult(
        preview,
        setDraining(true),
        List.of(
            "The %d nodes of site %s get no new replicas.".formatted(nodes.size(), site),
            formatCopies(views),
            "A replica stays for as long as its log needs it for min_sites."));
  }

  AdminOutcome undrainSite() {
    return AdminOutcome.createResult(
        false,
        setDraining(false),
        List.of("The %d nodes of site %s can get replicas again.".formatted(nodes.size(), site)));
  }

  /** Fails if one of the nodes may be running. */
  AdminOutcome declareLost(boolean preview, List<ChainView> views) {
    nodes.forEach(NodeOperations::planLoss);
    List<Change> changes =
        nodes.stream()
            .flatMap(
                node -> new NodeOperations(node, views).declareLost(preview).changes().stream())
            .toList();
    long dependentCount =
        views.stream()
            .filter(
                view ->
                    nodes.stream()
                        .map(NodeView::getIdentity)
                        .anyMatch(view.log()::dependsOnStorage))
            .count();
    return AdminOutcome.createResult(
        preview,
        changes,
        List.of(
            "No repair or recovery waits for the %d nodes of site %s."
                .formatted(nodes.size(), site),
            formatCopies(views),
            "%d logs may be left with one restarted disk. If one resumes from that disk, and the disk lost synced writes, the last acknowledged entries are lost."
                .formatted(dependentCount)));
  }

  private List<Change> setDraining(boolean isDraining) {
    return nodes.stream()
        .<Change>map(node -> new Change.PutNode(node.node().withDraining(isDraining)))
        .toList();
  }

  private String formatCopies(List<ChainView> views) {
    List<String> nodeIds = nodes.stream().map(NodeView::getId).toList();
    List<ChainView> affected =
        views.stream()
            .filter(view -> !Collections.disjoint(nodeIds, view.replicas().keySet()))
            .filter(
                view ->
                    view.listCompleteMembers().stream()
                            .filter(member -> !member.getSite().equals(site))
                            .count()
                        < view.topic().chainLength())
            .toList();
    return "%d logs with %d bytes are copied to other sites."
        .formatted(affected.size(), affected.stream().mapToLong(ChainView::getLogBytes).sum());
  }
}
