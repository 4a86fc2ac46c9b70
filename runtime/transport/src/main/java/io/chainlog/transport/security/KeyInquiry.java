package io.chainlog.transport.security;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The verdicts of other nodes on tokens whose key a gateway's verifier does not know. That node may
 * have missed a rotation, so its refusal is final only if a second node agrees.
 */
public final class KeyInquiry {
  private final List<CredentialVerdict> refusals;
  private final Set<Long> confirmedIds = new HashSet<>();

  /** By question id, the index of a node that knows the token's key. */
  private final Map<Long, Integer> contradictingNodes = new HashMap<>();

  public KeyInquiry(List<CredentialVerdict> refusals) {
    this.refusals = List.copyOf(refusals);
  }

  public static boolean isUnknownKey(CredentialVerdict verdict) {
    return verdict.refusal() != null
        && verdict.refusal().getReason() == AuthenticationException.Reason.UNKNOWN_KEY;
  }

  public void recordVerdict(int nodeIndex, CredentialVerdict verdict) {
    if (isUnknownKey(verdict)) {
      confirmedIds.add(verdict.id());
    } else {
      contradictingNodes.put(verdict.id(), nodeIndex);
    }
  }

  public boolean areAllConfirmed() {
    return refusals.stream().allMatch(refusal -> confirmedIds.contains(refusal.id()));
  }

  /** Returns the index of a node that must replace the verifier, or -1. */
  public int findBetterNode() {
    return contradictingNodes.entrySet().stream()
        .filter(answer -> !confirmedIds.contains(answer.getKey()))
        .mapToInt(Map.Entry::getValue)
        .findAny()
        .orElse(-1);
  }

  /** Returns the refusals, of which those without a second node's agreement are retryable. */
  public List<CredentialVerdict> listVerdicts() {
    var unconfirmed =
        new AuthenticationException(
            AuthenticationException.Reason.UNKNOWN_KEY,
            "one node does not know the credential's key, and no other node has answered; retry",
            /* isFinal= */ false);
    return refusals.stream()
        .map(
            refusal ->
                confirmedIds.contains(refusal.id())
                    ? refusal
                    : new CredentialVerdict(refusal.id(), refusal.generation(), unconfirmed))
        .toList();
  }
}
