package io.chainlog.gateway;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.TopicDescriptor;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a link to every member and standby, so that a failover needs no handshake. */
final class NodeLinks {
  private final GatewayContext context;
  private final Runnable stateListener;

  /** Routes name a node by its client address. */
  private final Map<String, NodeLink> linksByClientAddress = new LinkedHashMap<>();

  private boolean hasReaders;

  NodeLinks(GatewayContext context, Runnable stateListener) {
    this.context = context;
    this.stateListener = stateListener;
  }

  @Nullable NodeLink findLink(String clientAddress) {
    return linksByClientAddress.get(clientAddress);
  }

  /** Connects to the nodes of a chain that has changed, without the backoff of earlier failures. */
  void connectChain(int logId) {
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
    return link;
  }
}
