package io.chainlog.gateway;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The newest known route of one log, and the links to its members. The first three hold a long
 * poll, so the route stays current while this gateway does not reach the controllers.
 */
final class LogChain {
  private static final int WATCHED_MEMBER_COUNT = 3;

  private final NodeLinks nodes;
  private final Runnable routeListener;

  /** The number of the connection on which each node holds this log's poll. */
  private final Map<NodeLink, Long> pollConnections = new HashMap<>();

  private LogRoute route;
  private boolean isReportedDeleted;

  LogChain(NodeLinks nodes, LogRoute route, Runnable routeListener) {
    this.nodes = nodes;
    this.route = route;
    this.routeListener = routeListener;
  }

  int getLogId() {
    return route.logId();
  }

  /**
   * Returns whether a node has said that the topic was deleted, which the table may not show yet.
   */
  boolean isReportedDeleted() {
    return isReportedDeleted;
  }

  List<String> getAddresses() {
    return route.addresses();
  }

  @Nullable NodeLink findHead() {
    return findMember(0);
  }

  @Nullable NodeLink findMember(int index) {
    return index < route.addresses().size() ? nodes.findLink(route.addresses().get(index)) : null;
  }

  /** Takes the table's route. Within an epoch, a member's address may have changed. */
  void applyTableRoute(LogRoute tableRoute) {
    if (tableRoute.epoch() >= route.epoch() && !tableRoute.equals(route)) {
      route = tableRoute;
      routeListener.run();
    }
  }

  /** Takes the route in a node's response, if it has a newer one. */
  void learnRoute(Response response) {
    isReportedDeleted |=
        response instanceof Response.Refused refusal && refusal.code() == ErrorCode.UNKNOWN_TOPIC;
    LogRoute received =
        switch (response) {
          case Response.Route answer -> answer.route();
          case Response.Refused refusal -> refusal.route();
          case Response.OutcomeUnknown unknown -> unknown.route();
          default -> null;
        };
    if (received != null && received.isNewerThan(route.epoch(), route.addresses().size())) {
      route = received;
      routeListener.run();
    }
  }

  /** Sends the polls that are missing. */
  void renewPolls() {
    pollConnections
        .entrySet()
        .removeIf(poll -> poll.getKey().getAppendLink().getConnectionNumber() != poll.getValue());
    for (int index = 0; index < WATCHED_MEMBER_COUNT; index++) {
      NodeLink member = findMember(index);
      if (member != null && member.getAppendLink().isUsable()) {
        sendPoll(member);
      }
    }
  }

  private void sendPoll(NodeLink member) {
    Uplink link = member.getAppendLink();
    if (pollConnections.putIfAbsent(member, link.getConnectionNumber()) == null) {
      link.sendQuery(
          id ->
              new Request.WatchRoute(
                  id,
                  route.logId(),
                  route.epoch(),
                  route.addresses().size(),
                  /* watchesAllMembers= */ true),
          response -> {
            pollConnections.remove(member);
            learnRoute(response);
            if (response instanceof Response.Route) {
              renewPolls();
            }
          });
    }
  }

  /** Tells a follower that an append has waited for the head for {@code waitedNanos}. */
  void reportLateHead(long waitedNanos) {
    NodeLink follower = findResponsiveFollower();
    if (follower != null) {
      follower.reportLateHead(
          route, TimeUnit.NANOSECONDS.toMillis(waitedNanos), /* isConnected= */ true);
    }
  }

  /**
   * Tells a follower that appends wait on the link to the head, unless probes wait a third as long
   * on the link to that follower. This gateway, or the whole network, would then be the cause.
   */
  void reportQueuedHead(long waitedNanos, long probeDelayNanos, long nowNanos) {
    NodeLink follower = findResponsiveFollower();
    if (follower != null) {
      if (3 * follower.getAppendLink().getProbeDelayNanos(nowNanos) < probeDelayNanos) {
        follower.reportQueuedHead(route, TimeUnit.NANOSECONDS.toMillis(waitedNanos));
      }
      follower.getAppendLink().sendProbe(nowNanos);
    }
  }

  /** Runs {@code action} if a follower passes its read barrier, which every member must answer. */
  void confirmAllMembers(Runnable action) {
    NodeLink follower = findResponsiveFollower();
    if (follower != null) {
      follower
          .getAppendLink()
          .sendQuery(
              id -> new Request.GetOffsetRange(id, route.logId()),
              response -> {
                if (response instanceof Response.OffsetRange) {
                  action.run();
                }
              });
    }
  }

  private @Nullable NodeLink findResponsiveFollower() {
    for (int index = 1; index < route.addresses().size(); index++) {
      NodeLink follower = findMember(index);
      if (follower != null && follower.isResponsive()) {
        return follower;
      }
    }
    return null;
  }
}
