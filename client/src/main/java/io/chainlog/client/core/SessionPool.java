package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One client's sessions, one for each address, shared by all its logs. */
final class SessionPool {
  private final CoreContext context;
  private final String credential;
  private final long idleTimeoutNanos;
  private final Map<String, NodeSession> sessions = new LinkedHashMap<>();
  private boolean isClosed;

  SessionPool(CoreContext context, String credential, long idleTimeoutNanos) {
    this.context = context;
    this.credential = credential;
    this.idleTimeoutNanos = idleTimeoutNanos;
  }

  CoreContext getContext() {
    return context;
  }

  String getCredential() {
    return credential;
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
