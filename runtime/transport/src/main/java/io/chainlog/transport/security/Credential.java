package io.chainlog.transport.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.chainlog.transport.security.AuthenticationException.Reason;
import io.chainlog.transport.security.Permissions.Action;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The claims of a client's credential, which is a JSON Web Token signed with HMAC-SHA256.
 *
 * @param id the name by which the credential is revoked
 */
public record Credential(String id, Permissions permissions, Instant expiresAt) {
  /** Stands for every client when security is off. */
  public static final Credential UNRESTRICTED =
      new Credential("", Permissions.UNRESTRICTED, Instant.MAX);

  private static final String GATEWAY_ID = "gateway";
  private static final int MAX_TOKEN_LENGTH = 8192;

  /** An issuer that sets {@code nbf} to its present time may be this far ahead of a node. */
  private static final Duration ISSUER_CLOCK_TOLERANCE = Duration.ofMinutes(5);

  /** Stands for a gateway's certificate. No token has its expiry, so it cannot be issued. */
  static Credential createGatewayCredential(GatewayScope scope) {
    return new Credential(GATEWAY_ID, scope.createPermissions(), Instant.MAX);
  }

  public boolean isGateway() {
    return id.equals(GATEWAY_ID) && expiresAt.equals(Instant.MAX);
  }

  String signToken(byte[] key) {
    var claims =
        new JWTClaimsSet.Builder()
            .jwtID(id)
            .expirationTime(Date.from(expiresAt))
            .claim(
                "actions",
                permissions.actions().stream()
                    .sorted()
                    .map(action -> action.name().toLowerCase(Locale.ROOT))
                    .toList())
            .claim("topics", permissions.topicPatterns())
            .claim("client_id", permissions.clientIdPattern())
            .claim(
                "groups",
                permissions.groupPatterns().isEmpty() ? null : permissions.groupPatterns())
            .build();
    var jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    try {
      jwt.sign(new MACSigner(key));
    } catch (JOSEException exception) {
      throw new IllegalArgumentException("unusable credential key: " + exception, exception);
    }
    String token = jwt.serialize();
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw new IllegalArgumentException(
          "credential length=%d exceeds %d; use a topic prefix"
              .formatted(token.length(), MAX_TOKEN_LENGTH));
    }
    return token;
  }

  /** Checks the signature against each of {@code keys}. The caller checks expiry and revocation. */
  static Credential verifyToken(String token, List<byte[]> keys, CredentialClock.Reading now)
      throws AuthenticationException {
    checkLength(token);
    try {
      SignedJWT jwt = parseCanonicalToken(token);
      for (byte[] key : keys) {
        if (jwt.verify(new MACVerifier(key))) {
          return parseClaims(jwt.getJWTClaimsSet(), now);
        }
      }
    } catch (ParseException | JOSEException | RuntimeException _) {
      throw new AuthenticationException("credential is malformed");
    }
    throw new AuthenticationException(
        Reason.UNKNOWN_KEY, "credential was not issued by this cluster");
  }

  /** Returns the claims of a token without checking its signature. */
  static Credential parseUnverifiedToken(String token, CredentialClock.Reading now)
      throws AuthenticationException {
    checkLength(token);
    try {
      return parseClaims(parseCanonicalToken(token).getJWTClaimsSet(), now);
    } catch (ParseException | RuntimeException _) {
      throw new AuthenticationException("credential is malformed");
    }
  }

  /**
   * The library's decoder skips invalid characters and unused bits of the signature. A token has
   * only one spelling apart from the white space around it, because a gateway keeps each.
   */
  private static SignedJWT parseCanonicalToken(String token) throws ParseException {
    SignedJWT jwt = SignedJWT.parse(token);
    if (!Base64URL.encode(jwt.getSignature().decode()).equals(jwt.getSignature())) {
      throw new ParseException("the signature is not canonical Base64url", 0);
    }
    return jwt;
  }

  private static void checkLength(String token) throws AuthenticationException {
    if (token.isEmpty()) {
      throw new AuthenticationException(Reason.MISSING, "this cluster requires a credential");
    }
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw new AuthenticationException("credential is longer than " + MAX_TOKEN_LENGTH);
    }
  }

  /** Returns the id in {@code text} if it is a token, which is not verified, else {@code text}. */
  static String parseId(String text) {
    try {
      return Objects.requireNonNullElse(SignedJWT.parse(text).getJWTClaimsSet().getJWTID(), text);
    } catch (ParseException _) {
      return text;
    }
  }

  private static Credential parseClaims(JWTClaimsSet claims, CredentialClock.Reading now)
      throws ParseException, AuthenticationException {
    if (claims.getNotBeforeTime() != null
        && now.time()
            .plus(ISSUER_CLOCK_TOLERANCE)
            .isBefore(claims.getNotBeforeTime().toInstant())) {
      throw AuthenticationException.createTimeFailure(
          Reason.NOT_YET_VALID,
          "credential id=%s is not valid before %s"
              .formatted(claims.getJWTID(), claims.getNotBeforeTime().toInstant()),
          now);
    }
    var actions =
        claims.getStringListClaim("actions").stream()
            .map(name -> Action.valueOf(name.toUpperCase(Locale.ROOT)))
            .collect(Collectors.toSet());
    var permissions =
        new Permissions(
            actions,
            claims.getStringListClaim("topics"),
            Objects.requireNonNullElse(claims.getStringClaim("client_id"), ""),
            Objects.requireNonNullElse(claims.getStringListClaim("groups"), List.of()));
    return new Credential(
        Objects.requireNonNull(claims.getJWTID()),
        permissions,
        claims.getExpirationTime().toInstant());
  }
}
