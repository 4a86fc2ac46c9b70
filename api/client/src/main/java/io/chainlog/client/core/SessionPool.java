package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One client's sessions, one for each address, shared by all its logs. */
final class SessionPool {
  private final CoreContext context;
  private final @Nullable String credential;
  private final long idleTimeoutNanos;
  private final Map<String, EndpointSession> sessions = new LinkedHashMap<>();

  private final Map<CachedRoute, RouteWatch> appendWatches = new LinkedHashMap<>();
  private final Map<CachedRoute, RouteWatch> readWatches = new LinkedHashMap<>();
  private final HandshakePacer handshakePacer;
  private long outsideOrderSeed;
  private boolean isClosed;

  /** The watches that the last removal kept. The next one waits until their number has doubled. */
  private int retainedWatchCount;

  SessionPool(CoreContext context, @Nullable String credential, long idleTimeoutNanos) {
    this.context = context;
    this.credential = credential;
    this.idleTimeoutNanos = idleTimeoutNanos;
    this.handshakePacer = new HandshakePacer(context);
  }

  CoreContext getContext() {
    return context;
  }

  String getCredential() {
    return credential == null ? context.options.getCredential() : credential;
  }

  long getIdleTimeoutNanos() {
    return idleTimeoutNanos;
  }

  EndpointSession getSession(String address) {
    return sessions.computeIfAbsent(address, key -> new EndpointSession(context, this, key));
  }

  boolean isReady(String address) {
    EndpointSession session = sessions.get(address);
    return session != null && session.isReady();
  }

  /**
   * Returns the fatal failure of {@code session}, unless that is a rejected credential which
   * another member of {@code log} accepts or has yet to answer: one node's credential keys or clock
   * may be wrong. {@code waiter} runs when such a member answers.
   */
  @Nullable ChainlogException confirmFatalFailure(
      EndpointSession session, CachedRoute log, PendingOperation waiter, long nowNanos) {
    ChainlogException failure = session.getFatalFailure();
    if (failure == null || failure.getErrorCode() != ErrorCode.UNAUTHENTICATED) {
      return failure;
    }
    boolean isConfirmed = true;
    for (String address : log.getAddresses()) {
      EndpointSession member = getSession(address);
      if (!member.equals(session)) {
        isConfirmed &=
            !member.ensureReady(waiter, nowNanos)
                && member.getHistory().confirmsRejection(session.getHistory());
      }
    }
    return isConfirmed ? failure : null;
  }

  /**
   * Returns the members of {@code log} in the client's site, with the head last. While none is
   * known, it connects to those whose site is unknown, and no reader waits for that.
   */
  List<String> findLocalMembers(CachedRoute log, long nowNanos) {
    String site = context.options.getSite();
    if (site.isEmpty()) {
      return List.of();
    }
    var members = new ArrayList<>(log.getAddresses());

    Collections.rotate(members, -1);
    members.removeIf(address -> !site.equals(context.sitesByAddress.get(address)));
    if (members.isEmpty()) {
      for (String address : log.getAddresses()) {
        if (!context.sitesByAddress.containsKey(address)) {
          getSession(address).ensureReady(null, nowNanos);
        }
      }
    }
    return members;
  }

  /** Returns whether a node of another cluster has answered at every address of {@code log}. */
  boolean isReplacedByOtherCluster(CachedRoute log) {
    return !log.getAddresses().isEmpty()
        && log.getAddresses().stream()
            .mapToLong(address -> getSession(address).getClusterId())
            .allMatch(clusterId -> clusterId != 0 && clusterId != context.clusterId.get());
  }

  HandshakePacer getHandshakePacer() {
    return handshakePacer;
  }

  /** Returns how many connections have not responded to a ping. */
  long countProbedSessions() {
    return sessions.values().stream().filter(EndpointSession::isProbed).count();
  }

  /** Returns whether a queue explains the wait. All sessions share the client's own link. */
  boolean isWaitQueued(long waitedNanos, long nowNanos) {
    return sessions.values().stream().anyMatch(each -> each.isWaitQueued(waitedNanos, nowNanos));
  }

  boolean isDownloading(Predicate<String> addressFilter, long nowNanos) {
    return sessions.values().stream()
        .anyMatch(each -> addressFilter.test(each.getAddress()) && each.isDownloading(nowNanos));
  }

  boolean isConnectingToHead() {
    return appendWatches.values().stream().anyMatch(RouteWatch::isConnectingToHead);
  }

  /** Counts those that wait in a node. An unanswered connect shows a lost node, and no queue. */
  long countHandshakes() {
    return sessions.values().stream().filter(EndpointSession::isAwaitingWelcome).count();
  }

  /** All logs search outside their routes in one random order, and so share the connections. */
  long getOutsideOrderSeed() {
    if (outsideOrderSeed == 0) {
      outsideOrderSeed = context.random.nextLong();
    }
    return outsideOrderSeed;
  }

  RouteWatch getAppendWatch(CachedRoute log) {
    return getOrCreateWatch(log.getWatchedLog(), /* isForReads= */ false);
  }

  /** Prefers the watch of appends, so that a producer's queries need no further connection. */
  RouteWatch getWatch(CachedRoute log) {
    RouteWatch watch = appendWatches.get(log.getWatchedLog());
    return watch != null ? watch : getOrCreateWatch(log.getWatchedLog(), /* isForReads= */ true);
  }

  private RouteWatch getOrCreateWatch(CachedRoute log, boolean isForReads) {
    Map<CachedRoute, RouteWatch> watches = isForReads ? readWatches : appendWatches;
    RouteWatch watch = watches.get(log);
    if (watch == null) {
      removeObsoleteWatches();
      watch = new RouteWatch(this, log, isForReads);
      watches.put(log, watch);
    }
    return watch;
  }

  /** Removes the watches of deleted logs. Their polls end at their idle timeout. */
  private void removeObsoleteWatches() {
    if (appendWatches.size() + readWatches.size() > 2 * retainedWatchCount) {
      appendWatches.keySet().removeIf(log -> log.getFatalFailure() != null);
      readWatches.keySet().removeIf(log -> log.getFatalFailure() != null);
      retainedWatchCount = appendWatches.size() + readWatches.size();
    }
  }

  boolean hasAppendWatch(CachedRoute log) {
    return appendWatches.containsKey(log.getWatchedLog());
  }

  void handleReconnection(String address, long durationNanos, long nowNanos) {
    handshakePacer.recordReconnection(durationNanos, nowNanos);
    appendWatches.values().forEach(watch -> watch.handleReconnection(address));
  }

  void handleStopNotice(String address) {
    List.copyOf(appendWatches.values()).forEach(watch -> watch.handleStopNotice(address));
  }

  /** Every operation that uses a closed pool fails at its next step. */
  boolean isClosed() {
    return isClosed || context.isClosed;
  }

  void dropConnections() {
    var cause = new ChainlogException(ErrorCode.UNAVAILABLE, "the client closed its connections");
    List.copyOf(sessions.values()).forEach(session -> session.closeConnection(cause));
    sessions.values().forEach(session -> session.getHistory().cancelBackoff());
  }

  void close() {
    isClosed = true;
    dropConnections();
    context.operations.requestSweep();
  }
}
