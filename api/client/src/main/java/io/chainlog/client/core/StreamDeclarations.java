package io.chainlog.client.core;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link Request.DeclareStream} requests of one {@link EndpointSession}. They keep an attempt
 * that the client has given up from being admitted after a later append (P7).
 */
final class StreamDeclarations {
  private final EndpointSession session;

  /** Earlier connections that carried appends, until the node is known to have fenced them. */
  private final List<Long> formerConnectionIds = new ArrayList<>(0);

  private final IntObjectHashMap<Long> declaredEpochsByLogId = new IntObjectHashMap<>(2);

  /** 0 if the node takes no declarations. */
  private long connectionId;

  private boolean hasDeclared;

  StreamDeclarations(EndpointSession session) {
    this.session = session;
  }

  void recordConnection(Response.Welcome welcome) {
    if (hasDeclared) {
      formerConnectionIds.add(connectionId);
    }
    connectionId = welcome.connectionId();
    hasDeclared = false;
    declaredEpochsByLogId.clear();
  }

  /** Must precede each append. It sends something only after a new connection or a new head. */
  void declareStream(CachedRoute log) {
    Long declaredEpoch = declaredEpochsByLogId.get(log.getLogId());
    if (connectionId == 0 || (declaredEpoch != null && declaredEpoch == log.getHeadEpoch())) {
      return;
    }
    if (hasDeclared || formerConnectionIds.isEmpty()) {
      sendDeclaration(log, 0);
    } else {
      formerConnectionIds.forEach(formerId -> sendDeclaration(log, formerId));
    }
    hasDeclared = true;
    declaredEpochsByLogId.put(log.getLogId(), Long.valueOf(log.getHeadEpoch()));
  }

  /** The node has handled the declarations that preceded the answered append. */
  void recordAppendResponse() {
    formerConnectionIds.clear();
  }

  /** The node ignores the declaration of a log that it does not know yet. */
  void forgetDeclaration(CachedRoute log) {
    declaredEpochsByLogId.remove(log.getLogId());
  }

  private void sendDeclaration(CachedRoute log, long formerConnectionId) {
    session.sendRequest(
        new Request.DeclareStream(
            session.allocateCorrelationId(),
            log.getLogId(),
            log.getHeadEpoch(),
            formerConnectionId));
  }
}
