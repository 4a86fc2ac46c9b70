package io.chainlog.transport.security;

import io.chainlog.transport.security.RemoteCredentials.QuestionSender;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Asks a second node about the tokens that a gateway's verifier accepts, once for each generation
 * of that node. One node without a revocation would otherwise undo it for the whole gateway. Not
 * thread-safe.
 */
public final class RevocationCheck {
  private final QuestionSender sender;
  private final Set<String> askedTokens = new HashSet<>();
  private final Map<Long, String> tokensByQuestionId = new HashMap<>();
  private final Set<String> revokedTokens = new HashSet<>();
  private long lastQuestionId = RemoteCredentials.PROBE_ID;
  private int generation;

  public RevocationCheck(QuestionSender sender) {
    this.sender = sender;
  }

  /** Asks about the new tokens, and returns whether the node has revoked one of the others. */
  public boolean checkTokens(Set<String> acceptedTokens) {
    askedTokens.retainAll(acceptedTokens);
    revokedTokens.retainAll(acceptedTokens);
    sender.sendQuestion(RemoteCredentials.PROBE_ID, "");
    for (String token : acceptedTokens) {
      if (askedTokens.add(token)) {
        tokensByQuestionId.put(++lastQuestionId, token);
        sender.sendQuestion(lastQuestionId, token);
      }
    }
    return !revokedTokens.isEmpty();
  }

  public void handleVerdict(CredentialVerdict verdict) {
    if (verdict.generation() != generation) {
      generation = verdict.generation();
      askedTokens.clear();
      revokedTokens.clear();
    }
    String token = tokensByQuestionId.remove(verdict.id());
    AuthenticationException refusal = verdict.refusal();
    if (token != null
        && refusal != null
        && refusal.getReason() == AuthenticationException.Reason.REVOKED) {
      revokedTokens.add(token);
    }
  }
}
