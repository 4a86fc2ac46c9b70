package io.chainlog.controller.admin;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.SiteLabels;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides a topic's {@code minSites}. It rises only while the active epoch of every log spans the
 * new number of sites, so no running epoch ever spans fewer. Only an operator lowers it.
 */
public final class MinSitesRules {
  private static final int DEFAULT_MIN_SITES = 2;

  /** With fewer sites, the default would stop appends when one is lost. */
  private static final int MIN_SITE_COUNT_FOR_DEFAULT = 3;

  private MinSitesRules() {}

  /** Returns the changes that apply the default to the topics whose logs now satisfy it. */
  public static List<Change> planDefaults(ClusterState state) {
    return listTopicsAwaitingDefault(state).stream()
        .filter(
            topic ->
                topic.logIds().stream()
                    .map(state::getLog)
                    .allMatch(log -> spansDefault(state, log)))
        .<Change>map(topic -> new Change.PutTopic(topic.withMinSites(DEFAULT_MIN_SITES)))
        .toList();
  }

  static List<TopicDescriptor> listTopicsAwaitingDefault(ClusterState state) {
    return hasSitesForDefault(state)
        ? state.getTopics().stream()
            .filter(topic -> topic.minSites() == 0 && topic.minChainLength() >= DEFAULT_MIN_SITES)
            .toList()
        : List.of();
  }

  /** Returns {@code requested}, or for 0 the default of a new topic. */
  static int chooseForNewTopic(int requested, int minChainLength, ClusterState state) {
    AdminException.checkRange("min_sites", requested, 0, minChainLength);
    return requested == 0 && minChainLength >= DEFAULT_MIN_SITES && hasSitesForDefault(state)
        ? DEFAULT_MIN_SITES
        : requested;
  }

  /**
   * Returns {@code requested}, or for 0 what {@code minChainLength} leaves of the topic's value.
   */
  static int chooseForExistingTopic(
      int requested, int minChainLength, TopicDescriptor topic, List<ChainView> views) {
    AdminException.checkRange("min_sites", requested, 0, minChainLength);
    if (requested == 0) {
      // The default returns once a commit needs two members again.
      return minChainLength == 1 && topic.minSites() > 1
          ? 0
          : Math.min(topic.minSites(), minChainLength);
    }
    if (requested > topic.minSites()) {
      views.forEach(view -> checkSpan(view, requested));
    }
    return requested;
  }

  static void checkAvailableSites(int minSites, Placement placement) {
    List<String> labels =
        placement.getNodes().stream().filter(NodeView::isAvailable).map(NodeView::getSite).toList();
    if (SiteLabels.countMissingSites(minSites, labels.stream()) > 0) {
      throw AdminException.rejectState(
          "min_sites is %d, but nodes are up in only %d sites"
              .formatted(minSites, SiteLabels.countSites(labels.stream())));
    }
  }

  private static void checkSpan(ChainView view, int minSites) {
    List<String> labels =
        view.getRegisteredMembers().stream()
            .filter(
                member ->
                    view.log().isActive()
                        && member.node().isLive()
                        && !member.node().isInMaintenance())
            .map(ReplicaView::getSite)
            .toList();
    if (SiteLabels.countMissingSites(minSites, labels.stream()) > 0) {
      throw AdminException.rejectState(
          "log %s has active members in %d sites; raise min_sites to %d once it spans as many"
              .formatted(
                  view.log().formatName(), SiteLabels.countSites(labels.stream()), minSites));
    }
  }

  private static boolean hasSitesForDefault(ClusterState state) {
    return SiteLabels.countSites(
            state.getNodes().stream()
                .filter(node -> node.presence() == NodeRecord.Presence.EXPECTED)
                .map(node -> node.descriptor().site()))
        >= MIN_SITE_COUNT_FOR_DEFAULT;
  }

  private static boolean spansDefault(ClusterState state, LogRecord log) {
    return log.isActive()
        && SiteLabels.countSites(
                log.getMemberIdentities().stream().flatMap(member -> findSite(state, member)))
            >= DEFAULT_MIN_SITES;
  }

  /** The label of a later process says nothing about the member. */
  private static Stream<String> findSite(ClusterState state, NodeIdentity member) {
    return Stream.ofNullable(state.findNode(member.nodeId()))
        .filter(node -> node.getIdentity().equals(member))
        .map(node -> node.descriptor().site());
  }
}
