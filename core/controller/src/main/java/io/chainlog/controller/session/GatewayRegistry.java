package io.chainlog.controller.session;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableStamp;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that poll one leader. A gateway holds no data and no role, so its entry in the table
 * only tells clients and other gateways where it is, and a wrong removal costs only time.
 */
public final class GatewayRegistry {
  /** Every node and gateway receives the whole list. */
  static final int MAX_GATEWAY_COUNT = 1024;

  private static final long SILENCE_TIMEOUT_MS = 3000;

  /** A running gateway reconnects and polls well within this time. */
  private static final long RECONNECT_TIMEOUT_MS = 500;

  /** A poll that arrives this long after another process's first one proves that both run. */
  private static final long CONFLICT_DELAY_MS = 1000;

  /** A stopping gateway exits well within this time. */
  private static final long STOP_DURATION_MS = 2000;

  private static final int MAX_NAME_COUNT = 8;

  private static final class Session {
    GatewayDescriptor gateway;
    boolean listed = true;

    /** When it last asked to be listed, or -1 during its warm-up. */
    long listedMs = -1;

    String fault = "";
    List<String> unreachedNodeIds = List.of();
    long expiryMs;
    @Nullable PollConnection connection;
    @Nullable PollResponder responder;

    /** The last other process that polled with this id, and the time of its first poll. */
    long rivalIncarnation;

    long rivalStartMs;

    Session(GatewayDescriptor gateway, long expiryMs) {
      this.gateway = gateway;
      this.expiryMs = expiryMs;
    }
  }

  private record ForeignTable(TableStamp stamp, long commandSequence) {}

  private final ClusterState state;
  private final PublishedState published;
  private final Map<String, Session> sessions = new TreeMap<>();
  private final LostGateways lostGateways = new LostGateways();
  private final Map<PollConnection, ForeignTable> foreignTables = new HashMap<>();

  /** The gateways of the table stay in it until they have had time to find this leader. */
  public GatewayRegistry(ClusterState state, PublishedState published, long nowMs) {
    this.state = state;
    this.published = published;
    state
        .getGateways()
        .forEach(
            gateway ->
                sessions.put(
                    gateway.gatewayId(), new Session(gateway, nowMs + SILENCE_TIMEOUT_MS)));
  }

  public void handlePoll(PollConnection connection, GatewayPoll poll, long nowMs) {
    GatewayDescriptor gateway = poll.gateway();
    Session session = sessions.get(gateway.gatewayId());
    String rejection = findRejection(poll);
    if (rejection == null
        && session != null
        && session.gateway.incarnation() != gateway.incarnation()) {
      // Only one process can listen at an address, so the earlier one has ended.
      if (session.connection == null
          || session.gateway.peerAddress().equals(gateway.peerAddress())) {
        session = null;
      } else if (recordConflict(session, gateway, nowMs)) {
        rejection =
            "gatewayId=%s is in use by the process at %s; choose another gateway-id"
                .formatted(gateway.gatewayId(), session.gateway.peerAddress());
      } else {
        return;
      }
    }
    if (rejection != null) {
      connection.sendReply(new PollReply.Rejected(gateway.incarnation(), rejection));
      return;
    }
    if (poll.stamp().version() > state.getTableVersion()
        || !state.getLineage().containsStamp(poll.stamp())) {
      handleForeignTable(connection, poll);
      return;
    }
    if (session == null) {
      if (!sessions.containsKey(gateway.gatewayId())) {
        lostGateways.recordStart(gateway.gatewayId());
      }
      session = new Session(gateway, nowMs);
      sessions.put(gateway.gatewayId(), session);
    }
    session.listed = poll.listed();
    session.listedMs = poll.listed() ? nowMs : session.listedMs;
    session.fault = poll.fault();
    session.unreachedNodeIds = poll.unreachedNodeIds();
    session.expiryMs = nowMs + SILENCE_TIMEOUT_MS;
    if (session.responder == null || !connection.equals(session.connection)) {
      session.connection = connection;
      session.responder =
          new PollResponder(
              published,
              connection,
              new NodeIdentity(gateway.gatewayId(), 0, gateway.incarnation()));
      session.responder.setAuthorized(true);
    }
    session.responder.requestAnswer(poll, nowMs);
  }

  public void handleConnectionClose(PollConnection connection, long nowMs) {
    foreignTables.remove(connection);
    for (Session session : sessions.values()) {
      if (connection.equals(session.connection)) {
        session.connection = null;
        session.responder = null;
        session.expiryMs = Math.min(session.expiryMs, nowMs + RECONNECT_TIMEOUT_MS);
      }
    }
  }

  /** A gateway sends to every head, so it needs every change at once. */
  public void pushUpdates() {
    for (Session session : sessions.values()) {
      if (session.responder != null) {
        session.responder.requestPush();
      }
    }
  }

  /** Excludes from the timeouts the time during which the leader itself did not run. */
  public void discountPause(long pauseMs) {
    sessions.values().forEach(session -> session.expiryMs += pauseMs);
  }

  /** Forgets the silent gateways, and returns the change that makes the table's list current. */
  public List<Change> planChanges(long nowMs) {
    for (Session session : sessions.values()) {
      if (nowMs > session.expiryMs && (session.listed || !session.fault.isEmpty())) {
        lostGateways.recordLoss(session.gateway.gatewayId(), nowMs);
      }
    }
    sessions.values().removeIf(session -> nowMs > session.expiryMs);
    List<GatewayDescriptor> gateways =
        sessions.values().stream()
            .filter(session -> session.listed)
            .map(session -> session.gateway)
            .toList();
    return gateways.equals(state.getGateways())
        ? List.of()
        : List.of(new Change.PutGateways(gateways));
  }

  /** Returns the nodes that a listed gateway does not reach, which must not become heads. */
  public Set<String> listUnreachedNodeIds() {
    return sessions.values().stream()
        .filter(session -> session.listed)
        .flatMap(session -> session.unreachedNodeIds.stream())
        .collect(Collectors.toSet());
  }

  /** A node that fails {@code isNodeRunning} has a warning of its own. */
  public List<String> listWarnings(Predicate<String> isNodeRunning, long nowMs) {
    var warnings = new ArrayList<>(lostGateways.listWarnings(nowMs));
    sessions.forEach(
        (id, session) -> {
          List<String> nodeIds = session.unreachedNodeIds.stream().filter(isNodeRunning).toList();
          if (!session.fault.isEmpty()) {
            warnings.add(
                "gateway %s is out of service, because it %s; check its links"
                    .formatted(id, session.fault));
          } else if (!session.listed
              && session.listedMs >= 0
              && session.expiryMs - SILENCE_TIMEOUT_MS - session.listedMs > STOP_DURATION_MS) {
            // Below cluster version 5, a poll has no fault.
            warnings.add("gateway %s is out of service; its /ready names the cause".formatted(id));
          } else if (!nodeIds.isEmpty()) {
            warnings.add(
                "gateway %s does not reach the running nodes %s%s; check the links to their peer ports"
                    .formatted(
                        id,
                        String.join(", ", nodeIds.stream().limit(MAX_NAME_COUNT).toList()),
                        nodeIds.size() > MAX_NAME_COUNT ? " and others" : ""));
          }
        });
    return warnings;
  }

  /**
   * Either this leader was deposed, or the controllers were restored and no update can repair the
   * gateway's table. A commit after the first such poll rules out the former.
   */
  private void handleForeignTable(PollConnection connection, GatewayPoll poll) {
    ForeignTable known = foreignTables.get(connection);
    if (known == null || !known.stamp().equals(poll.stamp())) {
      foreignTables.put(connection, new ForeignTable(poll.stamp(), published.getNextSequence()));
    } else if (published.getCommittedSequence() >= known.commandSequence()) {
      connection.sendReply(
          new PollReply.Rejected(
              poll.gateway().incarnation(),
              "its tableVersion=%d is from a history that the controllers no longer have; restart it"
                  .formatted(poll.stamp().version())));
    }
  }

  /** Returns whether the owner of the session has polled well after {@code rival} began to. */
  private static boolean recordConflict(Session session, GatewayDescriptor rival, long nowMs) {
    if (session.rivalIncarnation != rival.incarnation()) {
      session.rivalIncarnation = rival.incarnation();
      session.rivalStartMs = nowMs;
    }
    return session.expiryMs - SILENCE_TIMEOUT_MS - session.rivalStartMs > CONFLICT_DELAY_MS;
  }

  private @Nullable String findRejection(GatewayPoll poll) {
    int clusterVersion = state.getClusterVersion();
    long clusterId = state.getSettings().clusterId();
    if (clusterVersion < ClusterVersion.RELEASE_1_2) {
      return ClusterVersion.formatRefusal("a gateway", ClusterVersion.RELEASE_1_2, clusterVersion);
    } else if (!poll.supportedVersions().containsVersion(clusterVersion)) {
      return "the cluster is at version %d, but this release supports %s"
          .formatted(clusterVersion, poll.supportedVersions());
    } else if (poll.clusterId() != 0 && poll.clusterId() != clusterId) {
      return "it has served clusterId=%d, but the controllers have clusterId=%d; restart it"
          .formatted(poll.clusterId(), clusterId);
    } else if (sessions.size() >= MAX_GATEWAY_COUNT
        && !sessions.containsKey(poll.gateway().gatewayId())) {
      return "the cluster has the maximum of %d gateways".formatted(MAX_GATEWAY_COUNT);
    }
    return null;
  }
}
