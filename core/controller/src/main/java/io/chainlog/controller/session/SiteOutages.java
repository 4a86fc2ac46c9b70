package io.chainlog.controller.session;

import io.chainlog.cluster.admin.SiteStatus;
import io.chainlog.controller.planning.NodeLoads;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The leader's memory of the sites' outages. A site is down while most of its nodes do not poll.
 * Its nodes are <em>awaited</em> for the outage wait, and again for the time of a reboot after most
 * have returned. A new leader counts from its own start.
 */
public final class SiteOutages {
  /** How long a returned node may take to rejoin, because its peers keep it on probation. */
  private static final long REJOIN_MS = 60_000;

  private static final class Site {
    int nodeCount;
    int silentCount;
    OptionalLong downTimeMs = OptionalLong.empty();
    OptionalLong returnTimeMs = OptionalLong.empty();
  }

  private final ClusterState state;
  private final NodeRegistry registry;
  private final Map<String, Site> sites = new TreeMap<>();

  SiteOutages(ClusterState state, NodeRegistry registry) {
    this.state = state;
    this.registry = registry;
  }

  void updateSites(long nowMs) {
    for (Site site : sites.values()) {
      site.nodeCount = 0;
      site.silentCount = 0;
    }
    for (NodeRecord node : state.getNodes()) {
      if (node.presence() == NodeRecord.Presence.EXPECTED && !node.descriptor().site().isEmpty()) {
        Site site = sites.computeIfAbsent(node.descriptor().site(), _ -> new Site());
        NodeSession session = registry.findSession(node.getIdentity().nodeId());
        site.nodeCount++;
        site.silentCount +=
            session == null
                    || session.isDisconnected()
                    || session.measureTimeSinceLastPollMs(nowMs) >= Timeouts.OVERDUE_POLL_MS
                ? 1
                : 0;
      }
    }
    sites.values().removeIf(site -> site.nodeCount == 0);
    sites.values().forEach(site -> updateSite(site, nowMs));
  }

  private static void updateSite(Site site, long nowMs) {
    if (2 * site.silentCount > site.nodeCount) {
      site.downTimeMs = OptionalLong.of(site.downTimeMs.orElse(nowMs));
      return;
    }
    // Every site is down until a new leader has its polls.
    if (nowMs - site.downTimeMs.orElse(nowMs) >= Timeouts.UNREACHABLE_MS) {
      site.returnTimeMs = OptionalLong.of(nowMs);
    }
    site.downTimeMs = OptionalLong.empty();
  }

  /** Returns the sites in order of name. */
  public List<SiteStatus> buildStatuses(List<NodeView> nodes, NodeLoads loads, long nowMs) {
    var statuses = new ArrayList<SiteStatus>();
    sites.forEach(
        (label, site) -> {
          List<NodeView> siteNodes =
              nodes.stream()
                  .filter(node -> !node.isLost() && node.getSite().equals(label))
                  .toList();
          long outageMs = nowMs - site.downTimeMs.orElse(nowMs);
          boolean isDown = outageMs >= Timeouts.LIVE_MS;
          statuses.add(
              new SiteStatus(
                  label,
                  isDown,
                  siteNodes.size(),
                  (int) siteNodes.stream().filter(NodeView::isPolling).count(),
                  siteNodes.stream().mapToInt(node -> loads.countHeads(node.getId())).sum(),
                  isDown ? outageMs : 0,
                  isDown ? Math.max(0, state.getSettings().getSiteOutageWaitMs() - outageMs) : 0));
        });
    return statuses;
  }

  /** A node that has returned with its site and then failed again is not awaited. */
  boolean isAwaited(NodeRecord node, long nowMs) {
    Site site = sites.get(node.descriptor().site());
    if (site == null) {
      return false;
    }
    if (site.downTimeMs.isPresent()) {
      return nowMs - site.downTimeMs.getAsLong() < state.getSettings().getSiteOutageWaitMs();
    }
    if (site.returnTimeMs.isEmpty()) {
      return false;
    }
    long sinceReturnMs = nowMs - site.returnTimeMs.getAsLong();
    NodeSession session = registry.findSession(node.getIdentity().nodeId());
    return sinceReturnMs
            < Math.min(Timeouts.MAX_HOLDER_WAIT_MS, state.getSettings().getSiteOutageWaitMs())
        && (session == null
            || session.getPollTimeMs() < site.returnTimeMs.getAsLong() - Timeouts.LIVE_MS
            || (!session.isDisconnected()
                && session.measureTimeSinceLastPollMs(nowMs) < Timeouts.LIVE_MS
                && nowMs - session.getLiveSinceMs() < REJOIN_MS));
  }
}
