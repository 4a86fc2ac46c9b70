package io.chainlog.transport.security;

import io.chainlog.protocol.ErrorCode;

/** A credential is missing, malformed, forged, expired or revoked. The message never quotes it. */
public final class AuthenticationException extends Exception {
  private static final long serialVersionUID = 1L;

  /** The label under which the failure is counted. */
  public enum Reason {
    MISSING,
    MALFORMED,
    UNKNOWN_KEY,
    NOT_YET_VALID,
    EXPIRED,
    REVOKED,

    /** A gateway got no answer from a node. */
    UNVERIFIED
  }

  private final Reason reason;
  private final boolean isFinal;

  /** For malformed input. */
  public AuthenticationException(String message) {
    this(Reason.MALFORMED, message);
  }

  AuthenticationException(Reason reason, String message) {
    this(reason, message, true);
  }

  AuthenticationException(Reason reason, String message, boolean isFinal) {
    super(message, null, false, false);
    this.reason = reason;
    this.isFinal = isFinal;
  }

  /** For a credential that is not valid at {@code now}. */
  static AuthenticationException createTimeFailure(
      Reason reason, String message, CredentialClock.Reading now) {
    return new AuthenticationException(
        reason,
        now.isTrusted()
            ? message
            : message + " by the clock of this process, which does not know the cluster time yet",
        now.isTrusted());
  }

  /** Returns the code for the client, which is retryable if this node's clock may be wrong. */
  public ErrorCode getErrorCode() {
    return isFinal ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE;
  }

  Reason getReason() {
    return reason;
  }
}
