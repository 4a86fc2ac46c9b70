package io.chainlog.transport.security;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's record of what a node has said about each token in use. The key that verifies a token
 * also signs one, so a gateway has none. A token is verified once, and again whenever the node's
 * keys or revocations change, or another node takes over. Thread-safe.
 */
public final class RemoteCredentials {
  /** The id of a question without a token. */
  public static final long PROBE_ID = 0;

  /** Bounds what unauthenticated callers can make the gateway hold. */
  static final int MAX_UNVERIFIED_COUNT = 4096;

  private static final long VERDICT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Long enough for the caller that waits for the refusal to read it. */
  private static final long REFUSAL_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Each open connection uses its token every few seconds. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Sends a question to a node. Any thread may call it, and it must not block. */
  public interface QuestionSender {
    void sendQuestion(long id, String token);
  }

  private static final class TokenState {
    final String token;
    final CompletableFuture<Boolean> firstVerdict = new CompletableFuture<>();
    final Credential credential;
    @Nullable AuthenticationException refusal;

    /** When a valid token was last used, and otherwise when it was added or refused. */
    long activityNanos;

    TokenState(String token, Credential credential, long nowNanos) {
      this.token = token;
      this.credential = credential;
      this.activityNanos = nowNanos;
    }
  }

  private final Map<String, TokenState> states = new HashMap<>();
  private final Map<Long, TokenState> questions = new LinkedHashMap<>();
  private final Set<TokenState> unverifiedStates = new HashSet<>();

  /** The unverified states that give way to a new token, oldest first. */
  private final SequencedSet<TokenState> refusedStates = new LinkedHashSet<>();

  private final LongSupplier monotonicClock;
  private QuestionSender sender = (_, _) -> {};
  private long lastQuestionId = PROBE_ID;
  private OptionalInt nodeGeneration = OptionalInt.empty();

  RemoteCredentials(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Sends all questions to another node, or on another connection. */
  public synchronized void replaceSender(QuestionSender nextSender) {
    sender = nextSender;
    nodeGeneration = OptionalInt.empty();
  }

  /** Takes a verdict from the connection of the present sender. */
  public void handleVerdict(CredentialVerdict verdict) {
    TokenState state = recordVerdict(verdict);
    if (state != null) {
      state.firstVerdict.complete(true);
    }
  }

  /** Returns the token of a question that still needs its verdict, or null. */
  public synchronized @Nullable String findToken(long questionId) {
    TokenState state = questions.get(questionId);
    return state == null ? null : state.token;
  }

  public synchronized Set<String> listAcceptedTokens() {
    var tokens = new HashSet<>(states.keySet());
    unverifiedStates.forEach(state -> tokens.remove(state.token));
    return tokens;
  }

  /** Forgets unused tokens, and ends the waits that have timed out. */
  public void removeExpiredTokens() {
    listRemovedStates().forEach(state -> state.firstVerdict.complete(true));
  }

  /** Completes once {@link #getCredential} has its answer. */
  synchronized CompletableFuture<Boolean> requestVerdict(
      String token, CredentialClock.Reading now) {
    try {
      return findOrAddState(token.trim(), now).firstVerdict;
    } catch (AuthenticationException _) {
      return CompletableFuture.completedFuture(true);
    }
  }

  synchronized Credential getCredential(String token, CredentialClock.Reading now)
      throws AuthenticationException {
    TokenState state = states.get(token.trim());
    if (state == null) {
      Credential.parseUnverifiedToken(token, now);
    } else if (state.refusal != null) {
      throw state.refusal;
    } else if (!unverifiedStates.contains(state)) {
      state.activityNanos = monotonicClock.getAsLong();
      return state.credential;
    }
    throw createUnverifiedFailure();
  }

  private TokenState findOrAddState(String token, CredentialClock.Reading now)
      throws AuthenticationException {
    TokenState state = states.get(token);
    if (state == null) {
      if (unverifiedStates.size() >= MAX_UNVERIFIED_COUNT) {
        if (refusedStates.isEmpty()) {
          throw createUnverifiedFailure();
        }
        removeState(refusedStates.getFirst());
      }
      state =
          new TokenState(
              token, Credential.parseUnverifiedToken(token, now), monotonicClock.getAsLong());
      states.put(token, state);
      unverifiedStates.add(state);
      if (nodeGeneration.isPresent()) {
        askQuestion(state);
      }
    }
    return state;
  }

  private synchronized @Nullable TokenState recordVerdict(CredentialVerdict verdict) {
    TokenState state = questions.remove(verdict.id());
    if (state != null && state.equals(states.get(state.token))) {
      state.refusal = verdict.refusal();
      if (state.refusal != null) {
        unverifiedStates.add(state);
        refusedStates.addLast(state);
        state.activityNanos = monotonicClock.getAsLong();
      } else {
        unverifiedStates.remove(state);
        refusedStates.remove(state);
      }
    }
    if (!nodeGeneration.equals(OptionalInt.of(verdict.generation()))) {
      nodeGeneration = OptionalInt.of(verdict.generation());
      questions.clear();
      // Connections wait for the new tokens, so these go first.
      unverifiedStates.forEach(this::askQuestion);
      states.values().stream()
          .filter(known -> !unverifiedStates.contains(known))
          .forEach(this::askQuestion);
    }
    return state;
  }

  private synchronized List<TokenState> listRemovedStates() {
    long nowNanos = monotonicClock.getAsLong();
    List<TokenState> expiredStates =
        states.values().stream()
            .filter(state -> nowNanos - state.activityNanos > getLifetimeNanos(state))
            .toList();
    expiredStates.forEach(this::removeState);
    questions.values().removeIf(state -> !state.equals(states.get(state.token)));
    return expiredStates;
  }

  private void removeState(TokenState state) {
    states.remove(state.token);
    unverifiedStates.remove(state);
    refusedStates.remove(state);
  }

  private long getLifetimeNanos(TokenState state) {
    if (state.refusal != null) {
      return REFUSAL_LIFETIME_NANOS;
    }
    return unverifiedStates.contains(state) ? VERDICT_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
  }

  private void askQuestion(TokenState state) {
    questions.put(++lastQuestionId, state);
    sender.sendQuestion(lastQuestionId, state.token);
  }

  private static AuthenticationException createUnverifiedFailure() {
    return new AuthenticationException(
        AuthenticationException.Reason.UNVERIFIED,
        "no node has verified the credential for this gateway; retry",
        /* isFinal= */ false);
  }
}
