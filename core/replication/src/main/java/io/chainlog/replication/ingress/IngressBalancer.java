package io.chainlog.replication.ingress;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides at the head which clients use which ingress. Safety depends on none of it.
 *
 * <p>Clients move only between the head and an ingress. The head sends a direct client a notice,
 * and that client then holds a poll here, whose answer recalls it. The head keeps a share of the
 * clients only while fewer than three ingresses exist, so the loss of any one node moves at most
 * the clients of that node.
 */
final class IngressBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(IngressBalancer.class);
  private static final int SHARE_COUNT = 3;

  /** Limits the handshakes with a standby to 1,000 a second. */
  private static final int MAX_MOVES_PER_TICK = 25;

  /** The delay of a probe at which the head of a busy log would be removed. */
  private static final int MAX_DELAY_MS = 100;

  private static final long AVAILABILITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A client gets one notice in this time, and an ingress gets no client after its recall. */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The relative deviation of a share that moves no client. */
  private static final double SHARE_TOLERANCE = 0.2;

  private static final int MIN_SAMPLE_COUNT = 128;

  private static final class Ingress {
    final NodeIdentity identity;
    final String address;

    /** The correlation id of each client's poll. */
    final LinkedHashMap<ClientConnection, Integer> polls = new LinkedHashMap<>();

    long nextNoticeNanos;
    int noticeCount;

    Ingress(NodeIdentity identity, String address, long nowNanos) {
      this.identity = identity;
      this.address = address;
      this.nextNoticeNanos = nowNanos;
    }
  }

  private final IngressServices services;
  private final RelayReceiver receiver;
  private final long startNanos;

  /** The followers and learners. */
  private List<Ingress> ingresses = List.of();

  /** Those that may get more clients in this tick. */
  private List<Ingress> targets = List.of();

  /** The direct clients since {@code windowStartNanos}, and whether each has had a notice. */
  private final Map<ClientConnection, Boolean> directClients = new HashMap<>();

  private long windowStartNanos;

  /** How many clients the head should assign to ingresses, or recall if negative. */
  private int excessCount;

  /** How many of them it may assign in this tick. */
  private int noticeCredit;

  private long directAppendCount;
  private long lastRelayedCount;

  IngressBalancer(IngressServices services, RelayReceiver receiver) {
    this.services = services;
    this.receiver = receiver;
    this.startNanos = services.getNowNanos();
    this.windowStartNanos = startNanos;
  }

  void setConfiguration(ChainConfiguration chain) {
    var removed = new LinkedHashMap<NodeIdentity, Ingress>();
    ingresses.forEach(ingress -> removed.put(ingress.identity, ingress));
    ingresses = new ArrayList<>();
    Stream<NodeIdentity> followers = chain.members().stream().skip(1).map(ChainMember::identity);
    for (NodeIdentity identity : Stream.concat(followers, chain.learners().stream()).toList()) {
      NodeDescriptor node = services.table().findNode(identity.nodeId());
      if (node != null && node.identity().equals(identity) && !node.clientAddress().isEmpty()) {
        Ingress known = removed.remove(identity);
        ingresses.add(
            known != null
                ? known
                : new Ingress(identity, node.clientAddress(), services.getNowNanos()));
      }
    }
    targets = List.of();
    removed.values().forEach(ingress -> answerPolls(ingress, ingress.polls.size()));
  }

  void addPoll(ClientConnection connection, Request.WatchIngress poll) {
    removePoll(connection);
    for (Ingress ingress : ingresses) {
      if (ingress.address.equals(poll.address())) {
        ingress.polls.put(connection, poll.correlationId());
        return;
      }
    }
    sendAddress(connection, poll.correlationId(), "");
  }

  void removePoll(ClientConnection connection) {
    for (Ingress ingress : ingresses) {
      ingress.polls.remove(connection);
    }
  }

  /** Ends the polls without a recall, because the next head may use the same ingresses. */
  void refusePolls() {
    for (Ingress ingress : ingresses) {
      ingress.polls.forEach(
          (connection, correlationId) ->
              services
                  .refuser()
                  .refuseRequest(
                      connection, correlationId, ErrorCode.NOT_HEAD, "the head has changed"));
    }
  }

  void recordDirectAppend(ClientConnection connection, AppendView append) {
    if (targets.isEmpty() || append.isGroup()) {
      return;
    }
    directAppendCount++;
    boolean hasNotice = Boolean.TRUE.equals(directClients.putIfAbsent(connection, false));
    if (noticeCredit > 0
        && !hasNotice
        && connection.getProtocolOptions().hasExtendedResponses()
        && !connection.getAppendLoad().isBulk(append.getEntryLength())) {
      removePoll(connection);
      Ingress target =
          Collections.min(
              targets, Comparator.comparingInt(other -> other.polls.size() + other.noticeCount));
      target.noticeCount++;
      noticeCredit--;
      excessCount--;
      directClients.put(connection, true);
      sendAddress(connection, 0, target.address);
    }
  }

  /** Recalls all clients of each ingress that has failed. */
  void recallClients() {
    for (Ingress ingress : ingresses) {
      if (!ingress.polls.isEmpty() && hasFailed(ingress)) {
        if (services.getNowNanos() - ingress.nextNoticeNanos >= 0) {
          LOGGER.info(
              "logId={}: recalling {} clients from the ingress node={}",
              services.log().getLogId(),
              ingress.polls.size(),
              ingress.identity.nodeId());
        }
        ingress.nextNoticeNanos = services.getNowNanos() + RETRY_NANOS;
        targets = List.of();
        answerPolls(ingress, ingress.polls.size());
      }
    }
  }

  void handleTick(long nowNanos) {
    if (!receiver.hasLinks()) {
      return;
    }
    targets = ingresses.stream().filter(ingress -> isTarget(ingress, nowNanos)).toList();
    updateExcessCount();
    noticeCredit = Math.min(excessCount, MAX_MOVES_PER_TICK);
    ingresses.forEach(this::recallExcessClients);
    if (nowNanos - windowStartNanos >= RETRY_NANOS) {
      windowStartNanos = nowNanos;
      directClients.clear();
    }
  }

  /** Compares the head's share with its target, once in about as many appends as clients. */
  private void updateExcessCount() {
    int clientCount = directClients.size() + countPolls(ingresses);
    long appendCount = directAppendCount + receiver.getAppendCount() - lastRelayedCount;
    if (appendCount < Math.max(MIN_SAMPLE_COUNT, clientCount)) {
      return;
    }
    long usedCount =
        ingresses.stream()
            .filter(ingress -> targets.contains(ingress) || !ingress.polls.isEmpty())
            .count();
    double targetShare = usedCount >= SHARE_COUNT ? 0 : 1.0 / (usedCount + 1);
    double excessShare = (double) directAppendCount / appendCount - targetShare;
    boolean isBalanced = Math.abs(excessShare) <= SHARE_TOLERANCE * targetShare;
    // Half, because the busiest clients get a notice first.
    excessCount =
        isBalanced || clientCount < services.policy().minClientCount()
            ? 0
            : (int) Math.ceil(excessShare * clientCount / 2);
    directAppendCount = 0;
    lastRelayedCount = receiver.getAppendCount();
  }

  private void recallExcessClients(Ingress ingress) {
    ingress.noticeCount = 0;
    Suspicion suspicion = services.health().findSuspicion(ingress.identity);
    int recallCount = 0;
    if (suspicion != null && suspicion.slowness() == Suspicion.Slowness.LASTING) {
      recallCount = ingress.polls.size();
    } else if (targets.contains(ingress)) {
      double meanCount = (double) countPolls(targets) / targets.size();
      recallCount =
          excessCount < 0 && ingress.polls.size() >= meanCount
              ? Math.min(-excessCount, ingress.polls.size())
              : (int) (ingress.polls.size() - (1 + SHARE_TOLERANCE) * meanCount);
    }
    recallCount = Math.clamp(recallCount, 0, MAX_MOVES_PER_TICK / 2);
    excessCount += recallCount;
    answerPolls(ingress, recallCount);
  }

  /** A new head has not heard from its relays yet. A stalled disk does not delay a relay. */
  private boolean hasFailed(Ingress ingress) {
    Suspicion suspicion = services.health().findSuspicion(ingress.identity);
    return services.getNowNanos() - receiver.getAvailableNanos(ingress.identity, startNanos)
            > AVAILABILITY_TIMEOUT_NANOS
        || (suspicion != null
            && suspicion.isCurrent()
            && switch (suspicion.reason()) {
              case DISCONNECTED -> true;
              case SILENT -> suspicion.delayMs() >= MAX_DELAY_MS;
              case DISK_STALLED -> false;
            });
  }

  private boolean isTarget(Ingress ingress, long nowNanos) {
    Suspicion suspicion = services.health().findSuspicion(ingress.identity);
    return nowNanos - ingress.nextNoticeNanos >= 0
        && receiver.getAvailableNanos(ingress.identity, startNanos) != startNanos
        && !hasFailed(ingress)
        && (suspicion == null
            || (!suspicion.recentSeverity().isAtLeast(Suspicion.Severity.STALLED)
                && suspicion.slowness() == Suspicion.Slowness.NONE));
  }

  private void answerPolls(Ingress ingress, int pollCount) {
    for (int count = 0; count < pollCount; count++) {
      Map.Entry<ClientConnection, Integer> poll = ingress.polls.pollFirstEntry();
      directClients.remove(poll.getKey());
      sendAddress(poll.getKey(), poll.getValue(), "");
    }
  }

  private void sendAddress(ClientConnection connection, int correlationId, String address) {
    connection.sendResponse(
        new Response.Ingress(correlationId, services.log().getLogId(), address));
  }

  private static int countPolls(List<Ingress> ingresses) {
    return ingresses.stream().mapToInt(ingress -> ingress.polls.size()).sum();
  }
}
