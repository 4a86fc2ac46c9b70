package io.chainlog.transport.security;

/** A credential is missing, malformed, forged, expired or revoked. The message never quotes it. */
public final class AuthenticationException extends Exception {
  private static final long serialVersionUID = 1L;

  public AuthenticationException(String message) {
    super(message, null, false, false);
  }
}
