package io.chainlog.replication.ingress;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends.Stage;
import io.chainlog.replication.append.AppendBudget;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered appends of an {@link AppendRelay}, in order of arrival.
 *
 * <p>A <em>session</em> is one connection's appends, for as long as any is unanswered. The head
 * keeps P7's drop state for each session of a link. That state ends with the link or the session,
 * so the relay also records each refusal in the connection's own, and repeats nothing behind a
 * refusal.
 */
final class RelayedAppends {
  /** A connection with more unanswered bytes already sends large packets, and uses the head. */
  private static final int MAX_SESSION_BYTES = 512 << 10;

  private static final int OVERHEAD_BYTES = 256;

  private static final class Session {
    final ClientConnection connection;
    final int sessionId;
    int byteCount;
    boolean mayRepeat = true;

    Session(ClientConnection connection, int sessionId) {
      this.connection = connection;
      this.sessionId = sessionId;
    }
  }

  /** One append of a client, which may be forwarded on several links. */
  static final class Attempt {
    private final Session session;
    private final int attemptId;
    private final AppendView append;
    private final long arrivalNanos;
    private int forwardCount;

    private Attempt(Session session, int attemptId, AppendView append, long arrivalNanos) {
      this.session = session;
      this.attemptId = attemptId;
      this.append = append;
      this.arrivalNanos = arrivalNanos;
    }

    PeerMessage.ForwardedAppend recordForward() {
      forwardCount++;
      return new PeerMessage.ForwardedAppend(
          attemptId, session.sessionId, append.getPreviousRequestId(), append.getBuffer());
    }

    private int getByteCount() {
      return append.getBuffer().length + OVERHEAD_BYTES;
    }
  }

  private final IngressServices services;
  private final AppendBudget.Account account;
  private final Map<Integer, Attempt> attempts = new LinkedHashMap<>();
  private final Map<ClientConnection, Session> sessions = new HashMap<>();
  private int lastAttemptId;

  RelayedAppends(IngressServices services) {
    this.services = services;
    this.account = services.appendBudget().openHeldAccount();
  }

  boolean isEmpty() {
    return attempts.isEmpty();
  }

  boolean hasSession(ClientConnection connection) {
    return sessions.containsKey(connection);
  }

  boolean hasCapacity() {
    return account.hasBulkCapacity();
  }

  boolean exceedsSessionLimit(ClientConnection connection, AppendView append) {
    Session session = sessions.get(connection);
    return append.getEntryLength() + (session == null ? 0 : session.byteCount) > MAX_SESSION_BYTES;
  }

  Attempt addAppend(ClientConnection connection, AppendView append) {
    int attemptId = ++lastAttemptId;
    Session session = sessions.computeIfAbsent(connection, _ -> new Session(connection, attemptId));
    var attempt = new Attempt(session, attemptId, append.copyView(), services.getNowNanos());
    attempts.put(attemptId, attempt);
    session.byteCount += attempt.getByteCount();
    account.addBytes(attempt.getByteCount());
    return attempt;
  }

  /** Passes the id of the session to {@code sessionEndHandler} if this was its last append. */
  void answerAttempt(PeerMessage.ForwardAnswer answer, IntConsumer sessionEndHandler) {
    Attempt attempt = attempts.get(answer.attemptId());
    if (attempt == null) {
      return;
    }
    Session session = attempt.session;
    AppendView append = attempt.append;
    if (answer.offset() != PeerMessage.NO_OFFSET) {
      session.connection.sendAcknowledgement(
          append.getCorrelationId(), append.getRequestId(), answer.offset());
      removeAttempt(attempt);
    } else {
      // The refusal says nothing about the same append on an earlier link.
      ErrorCode code = attempt.forwardCount > 1 ? null : ErrorCode.findCode(answer.errorCode());
      failAttempt(attempt, code, answer.message());
    }
    if (session.byteCount == 0) {
      sessionEndHandler.accept(session.sessionId);
    }
  }

  /**
   * Returns the appends for a new link. It first abandons each session that has had a refusal, or
   * has an append from before {@code minArrivalNanos}.
   */
  Collection<Attempt> prepareRepetition(long minArrivalNanos) {
    for (Attempt attempt : List.copyOf(attempts.values())) {
      if (!attempt.session.mayRepeat || attempt.arrivalNanos - minArrivalNanos < 0) {
        failAttempt(attempt, null, "");
      }
    }
    return attempts.values();
  }

  void abandonAppends() {
    List.copyOf(attempts.values()).forEach(attempt -> failAttempt(attempt, null, ""));
  }

  /** Without a {@code code}, the outcome is unknown. */
  private void failAttempt(Attempt attempt, @Nullable ErrorCode code, String message) {
    ClientConnection connection = attempt.session.connection;
    AppendView append = attempt.append;
    attempt.session.mayRepeat = false;
    if (code == null) {
      AppendRefusals.abandonAppend(
          connection,
          append.getCorrelationId(),
          append.getClientId(),
          services.refuser().createRoute());
    } else {
      services.refuser().refuseAppend(connection, append, Stage.ARRIVAL, code, message);
    }
    removeAttempt(attempt);
  }

  private void removeAttempt(Attempt attempt) {
    attempts.remove(attempt.attemptId);
    account.addBytes(-attempt.getByteCount());
    attempt.session.byteCount -= attempt.getByteCount();
    if (attempt.session.byteCount == 0) {
      sessions.remove(attempt.session.connection);
    }
  }
}
