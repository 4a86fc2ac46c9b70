package io.chainlog.gateway;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.NodeDescriptor;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the members in this gateway's site. */
final class LocalMembers {
  /** A refusal goes to the device, whose retry must be able to reach another member. */
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final GatewayContext context;
  private final NodeLinks nodes;

  /** By client address. */
  private final Map<String, Long> refusalTimesNanos = new HashMap<>();

  LocalMembers(GatewayContext context, NodeLinks nodes) {
    this.context = context;
    this.nodes = nodes;
  }

  /** Returns the last serving member in this site that can take a read now, or null. */
  @Nullable NodeLink findMember(LogChain log) {
    String site = findSite();
    ChainConfiguration chain = context.table.findChain(log.getLogId());
    if (site.isEmpty() || chain == null) {
      return null;
    }
    refusalTimesNanos
        .values()
        .removeIf(timeNanos -> context.getNowNanos() - timeNanos >= AVOIDANCE_NANOS);
    for (ChainMember member : chain.members().reversed()) {
      NodeDescriptor node = context.table.findNode(member.identity().nodeId());
      if (node != null
          && node.site().equals(site)
          && member.state() == ChainMember.State.SERVING
          && log.getAddresses().contains(node.clientAddress())
          && !refusalTimesNanos.containsKey(node.clientAddress())) {
        NodeLink link = nodes.findLink(node.clientAddress());
        if (link != null && link.isResponsive() && link.getReadLink().isUsable()) {
          return link;
        }
      }
    }
    return null;
  }

  void recordRefusal(NodeLink member) {
    refusalTimesNanos.put(member.getClientAddress(), context.getNowNanos());
  }

  private String findSite() {
    return context.table.getGateways().stream()
        .filter(gateway -> gateway.gatewayId().equals(context.environment.gatewayId()))
        .map(GatewayDescriptor::site)
        .findAny()
        .orElse("");
  }
}
