package io.chainlog.gateway;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a link to every member and standby, so that a failover needs no handshake. */
final class NodeLinks {
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final GatewayContext context;
  private final Runnable stateListener;

  /** Routes name a node by its client address. */
  private final Map<String, NodeLink> linksByClientAddress = new LinkedHashMap<>();

  /** The table's routes that have a head, and their members' links. Null after a change. */
  private @Nullable Membership membership;

  private boolean hasReaders;

  private record Membership(List<LogRoute> routes, List<NodeLink> links) {}

  NodeLinks(GatewayContext context, Runnable stateListener) {
    this.context = context;
    this.stateListener = stateListener;
  }

  @Nullable NodeLink findLink(String clientAddress) {
    return linksByClientAddress.get(clientAddress);
  }

  /** Connects to the nodes of a chain that has changed, without the backoff of earlier failures. */
  void connectChain(int logId) {
    membership = null;
    streamNodes(logId).forEach(node -> getOrCreateLink(node).getAppendLink().ensureConnecting());
  }

  /** Keeps the links for reads open from now on. */
  void enableReads() {
    if (!hasReaders) {
      hasReaders = true;
      linksByClientAddress.values().forEach(link -> link.getReadLink().ensureConnecting());
    }
  }

  /** Adds the links that the table needs, and closes the others. */
  void refreshLinks() {
    membership = null;
    var neededLinks = new HashSet<NodeLink>();
    for (TopicDescriptor topic : context.table.getTopics()) {
      for (int logId : topic.logIds()) {
        streamNodes(logId).forEach(node -> neededLinks.add(getOrCreateLink(node)));
      }
    }
    for (NodeLink link : List.copyOf(linksByClientAddress.values())) {
      // A ready link may be in a route that is newer than the table, and a member often returns.
      if (!neededLinks.contains(link) && link.getAppendLink().hasFailed()) {
        linksByClientAddress.remove(link.getClientAddress());
        link.closeConnections();
        stateListener.run();
      }
    }
  }

  void handleTick(long nowNanos) {
    for (NodeLink link : linksByClientAddress.values()) {
      link.getAppendLink().handleTick(linksByClientAddress.size(), nowNanos);
      if (hasReaders) {
        link.getReadLink().handleTick(linksByClientAddress.size(), nowNanos);
      }
    }
  }

  void closeConnections() {
    linksByClientAddress.values().forEach(NodeLink::closeConnections);
  }

  /** Returns whether every head in the table has a responsive link. */
  boolean reachesAllHeads() {
    return context.table.getTopics().stream()
        .flatMap(topic -> topic.logIds().stream())
        .flatMap(logId -> context.table.createRoute(logId).addresses().stream().limit(1))
        .map(this::findLink)
        .allMatch(link -> link != null && link.isResponsive());
  }

  /** Returns whether most members pass {@code filter}, or {@code ifNone} if the table has none. */
  boolean hasMemberMajority(Predicate<NodeLink> filter, boolean ifNone) {
    List<NodeLink> links = getMembership().links();
    return links.isEmpty() ? ifNone : 2 * links.stream().filter(filter).count() > links.size();
  }

  /**
   * Returns whether most members have answered in the last {@code maxAgeNanos}, and probes the
   * others if not.
   */
  boolean confirmContact(long maxAgeNanos, long nowNanos) {
    Predicate<NodeLink> hasAnswered =
        link ->
            link.getAppendLink().isReady()
                && nowNanos - link.getAppendLink().getResponseNanos() < maxAgeNanos;
    if (hasMemberMajority(hasAnswered, /* ifNone= */ true)) {
      return true;
    }
    getMembership().links().stream()
        .filter(hasAnswered.negate())
        .forEach(link -> link.getAppendLink().sendProbe(nowNanos));
    return false;
  }

  boolean reachesAnyMember() {
    List<NodeLink> links = getMembership().links();
    return links.isEmpty() || !links.stream().allMatch(NodeLink::isUnreached);
  }

  @Nullable NodeLink drawResponsiveMember() {
    List<NodeLink> links = getMembership().links().stream().filter(NodeLink::isResponsive).toList();
    return links.isEmpty() ? null : links.get(context.environment.random().nextInt(links.size()));
  }

  /** Runs one action: {@code successAction} if a member's table has the log within the timeout. */
  void confirmLog(int logId, Runnable successAction, Runnable failureAction) {
    NodeLink member = drawResponsiveMember();
    if (member == null) {
      failureAction.run();
      return;
    }
    Uplink link = member.getAppendLink();
    var isAnswered = new AtomicBoolean();
    int correlationId =
        link.sendQuery(
            id -> new Request.GetRoute(id, logId),
            response -> {
              isAnswered.set(true);
              (response instanceof Response.Route ? successAction : failureAction).run();
            });
    context.scheduler.schedule(
        CONFIRMATION_TIMEOUT_NANOS,
        () -> {
          if (!isAnswered.get()) {
            link.removeHandler(correlationId);
            failureAction.run();
          }
        });
  }

  List<LogRoute> listRoutesWithUnreachedHead() {
    if (getMembership().links().stream().noneMatch(NodeLink::isUnreached)) {
      return List.of();
    }
    return getMembership().routes().stream()
        .filter(
            route -> {
              NodeLink head = findLink(route.addresses().getFirst());
              return head != null && head.isUnreached();
            })
        .toList();
  }

  List<String> listUnreachedNodeIds() {
    return linksByClientAddress.values().stream()
        .filter(NodeLink::isUnreachable)
        .map(NodeLink::getNodeId)
        .sorted()
        .toList();
  }

  private Membership getMembership() {
    if (membership == null) {
      List<LogRoute> routes =
          context.table.getTopics().stream()
              .flatMap(topic -> topic.logIds().stream())
              .map(context.table::createRoute)
              .filter(route -> !route.addresses().isEmpty())
              .toList();
      membership =
          new Membership(
              routes,
              routes.stream()
                  .flatMap(route -> route.addresses().stream())
                  .distinct()
                  .map(this::findLink)
                  .filter(Objects::nonNull)
                  .toList());
    }
    return membership;
  }

  int countUnreachableNodes() {
    return (int)
        linksByClientAddress.values().stream().filter(link -> !link.isResponsive()).count();
  }

  private Stream<NodeDescriptor> streamNodes(int logId) {
    ChainConfiguration chain = context.table.findChain(logId);
    if (chain == null) {
      return Stream.empty();
    }
    return Stream.concat(
            chain.members().stream().map(ChainMember::identity), chain.learners().stream())
        .map(identity -> context.table.findNode(identity.nodeId()))
        .filter(Objects::nonNull)
        .filter(node -> !node.clientAddress().isEmpty() && !node.peerAddress().isEmpty());
  }

  private NodeLink getOrCreateLink(NodeDescriptor node) {
    NodeLink link = linksByClientAddress.get(node.clientAddress());
    if (link == null || !link.getAppendLink().getAddress().equals(node.peerAddress())) {
      if (link != null) {
        link.closeConnections();
      }
      link = new NodeLink(context, node, stateListener);
      linksByClientAddress.put(node.clientAddress(), link);
      stateListener.run();
    }
    link.setNodeId(node.identity().nodeId());
    return link;
  }
}
