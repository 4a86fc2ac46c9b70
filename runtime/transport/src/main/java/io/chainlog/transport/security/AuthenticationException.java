package io.chainlog.transport.security;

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
    REVOKED
  }

  private final Reason reason;

  /** For malformed input. */
  public AuthenticationException(String message) {
    this(Reason.MALFORMED, message);
  }

  AuthenticationException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  Reason getReason() {
    return reason;
  }
}
