package io.chainlog.kafka.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.transport.security.AuthenticationException;
import io.chainlog.transport.security.Credential;
import io.chainlog.transport.security.SecurityContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** SASL/PLAIN for one connection, with a chainlog credential as the password. */
final class SaslAuthenticator {
  private static final String MECHANISM = "PLAIN";

  /** Leaves space for the producer id in a client id. */
  private static final int MAX_USER_NAME_BYTES = 200;

  private final SecurityContext security;
  private @Nullable Principal principal;
  private String token = "";
  private int keyGeneration;
  private boolean expectsRawToken;

  SaslAuthenticator(SecurityContext security) {
    this.security = security;
    principal = security.getConfig().isEnabled() ? null : Principal.UNRESTRICTED;
  }

  @Nullable Principal getPrincipal() {
    return principal;
  }

  /** After a handshake of version 0, the next frame is the token without a request header. */
  boolean expectsRawToken() {
    return expectsRawToken;
  }

  SaslHandshakeResponseData handleHandshake(SaslHandshakeRequestData request, short version) {
    boolean isSupported = request.mechanism().equals(MECHANISM);
    expectsRawToken = isSupported && version == 0;
    return new SaslHandshakeResponseData()
        .setErrorCode((isSupported ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code())
        .setMechanisms(List.of(MECHANISM));
  }

  /** Must complete before the message is passed to another method. */
  CompletableFuture<Boolean> prepareMessage(byte[] message) {
    String text = new String(message, UTF_8);
    return security.prepareAuthentication(text.substring(text.lastIndexOf('\0') + 1).strip());
  }

  /** Throws if the failure is temporary, because clients retry only after a disconnection. */
  SaslAuthenticateResponseData handleToken(SaslAuthenticateRequestData request)
      throws AuthenticationException {
    try {
      authenticateClient(request.authBytes());
      return new SaslAuthenticateResponseData();
    } catch (AuthenticationException e) {
      if (e.getErrorCode().isRetryable()) {
        throw e;
      }
      return new SaslAuthenticateResponseData()
          .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
          .setErrorMessage(e.getMessage());
    }
  }

  /** Verifies a message of RFC 4616: authorization id, user name and password, separated by NUL. */
  void authenticateClient(byte[] message) throws AuthenticationException {
    expectsRawToken = false;
    principal = null;
    String[] fields = new String(message, UTF_8).split("\0", -1);
    if (fields.length != 3
        || fields[1].isEmpty()
        || fields[1].contains("#")
        || fields[1].getBytes(UTF_8).length > MAX_USER_NAME_BYTES) {
      throw new AuthenticationException(
          "expected a user name of 1 to %d bytes without '#', and a credential as the password"
              .formatted(MAX_USER_NAME_BYTES));
    }
    token = fields[2].strip();
    principal = new Principal(fields[1], verifyToken(), token);
  }

  /** Throws if the credential has expired or was revoked since the authentication. */
  void checkCredential() throws AuthenticationException {
    if (principal != null) {
      security.checkCredential(
          keyGeneration == security.getKeyGeneration() ? principal.credential() : verifyToken());
    }
  }

  /** Reads the generation first, so that a concurrent reload causes another verification. */
  private Credential verifyToken() throws AuthenticationException {
    keyGeneration = security.getKeyGeneration();
    return security.authenticateClient(token);
  }
}
