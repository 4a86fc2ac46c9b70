package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One client's sessions, one for each address, shared by all its logs. */
final class SessionPool {
  private final CoreContext context;
  private final @Nullable String credential;
  private final long idleTimeoutNanos;
  private final Map<String, NodeSession> sessions = new LinkedHashMap<>();

  /** The logs to which the client has appended. */
  private final Set<LogState> appendedLogs = new LinkedHashSet<>(2);

  private boolean isClosed;

  SessionPool(CoreContext context, @Nullable String credential, long idleTimeoutNanos) {
    this.context = context;
    this.credential = credential;
    this.idleTimeoutNanos = idleTimeoutNanos;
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

  NodeSession getSession(String address) {
    return sessions.computeIfAbsent(address, key -> new NodeSession(context, this, key));
  }

  boolean isReady(String address) {
    NodeSession session = sessions.get(address);
    return session != null && session.isReady();
  }

  void addAppendedLog(LogState log) {
    appendedLogs.add(log);
  }

  /** Connects to the next head of each appended log whose head is at {@code stoppingAddress}. */
  @SuppressWarnings("FutureReturnValueIgnored") // After a failure, the first append connects.
  void connectToSuccessors(String stoppingAddress) {
    for (LogState log : appendedLogs) {
      if (stoppingAddress.equals(log.getHeadAddress())) {
        // The known route may be old, because a change of other members need not delay an append.
        Query.startQuery(
                this,
                log.targetHead(),
                id -> new Request.GetRoute(id, log.getLogId()),
                Response.Route.class)
            .thenAccept(answer -> connectToSuccessor(answer.route(), stoppingAddress));
      }
    }
  }

  private void connectToSuccessor(LogRoute route, String stoppingAddress) {
    for (String address : route.addresses()) {
      if (!address.equals(stoppingAddress) && !isClosed()) {
        getSession(address).ensureReady(null, context.getNowNanos());
        return;
      }
    }
  }

  /** Every activity that uses a closed pool fails at its next step. */
  boolean isClosed() {
    return isClosed || context.isClosed;
  }

  void dropConnections() {
    var cause = new ChainlogException(ErrorCode.UNAVAILABLE, "the client closed its connections");
    List.copyOf(sessions.values()).forEach(session -> session.closeConnection(cause));
  }

  void close() {
    isClosed = true;
    dropConnections();
    context.activities.requestSweep();
  }
}
