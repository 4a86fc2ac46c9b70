package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.protocol.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RemoteCredentialsTest {
  private static final CredentialClock.Reading NOW =
      new CredentialClock.Reading(Instant.EPOCH, true);

  private final AtomicLong clockNanos = new AtomicLong();
  private final RemoteCredentials credentials = new RemoteCredentials(clockNanos::get);
  private final Map<String, Long> questionIds = new HashMap<>();
  private final String token = createToken("truck");

  @BeforeEach
  void connectNode() {
    credentials.replaceSender((id, askedToken) -> questionIds.put(askedToken, id));
    credentials.handleVerdict(new CredentialVerdict(RemoteCredentials.PROBE_ID, 0, null));
  }

  @Test
  void acceptsATokenOnlyAfterANodeHas() throws Exception {
    CompletableFuture<Boolean> verdict = credentials.requestVerdict(token, NOW);
    assertThat(verdict).isNotDone();
    assertRefusal(ErrorCode.UNAVAILABLE);

    answerQuestion(0, null);

    assertThat(verdict).isDone();
    assertThat(credentials.getCredential(token, NOW).id()).isEqualTo("truck");
    assertThat(credentials.requestVerdict(token, NOW)).isDone();
    assertThat(questionIds).isEmpty();
  }

  @Test
  void verifiesAgainWhenTheNodesRevocationsChange() {
    var _ = credentials.requestVerdict(token, NOW);
    answerQuestion(0, null);

    credentials.handleVerdict(new CredentialVerdict(RemoteCredentials.PROBE_ID, 1, null));
    answerQuestion(
        1, new AuthenticationException(AuthenticationException.Reason.REVOKED, "revoked"));

    assertRefusal(ErrorCode.UNAUTHENTICATED);
    advanceSeconds(1);
    assertRefusal(ErrorCode.UNAVAILABLE);
  }

  @Test
  void verifiesAgainAtAnotherNodeAndAcceptsMeanwhile() throws Exception {
    var _ = credentials.requestVerdict(token, NOW);
    answerQuestion(0, null);

    connectNode();

    assertThat(questionIds).containsOnlyKeys(token);
    assertThat(credentials.getCredential(token, NOW).id()).isEqualTo("truck");
  }

  @Test
  void refusesRetryablyIfNoNodeAnswers() {
    CompletableFuture<Boolean> verdict = credentials.requestVerdict(token, NOW);

    advanceSeconds(3);
    answerQuestion(0, null);

    assertThat(verdict).isDone();
    assertRefusal(ErrorCode.UNAVAILABLE);
  }

  @Test
  void keepsOneSpellingOfAToken() throws Exception {
    var _ = credentials.requestVerdict(token, NOW);
    answerQuestion(0, null);
    char lastCharacter = token.charAt(token.length() - 1);
    String prefix = token.substring(0, token.length() - 1);

    for (String spelling :
        List.of(
            token + "!",
            token + "=",
            prefix + "*" + lastCharacter,
            prefix + (char) (lastCharacter + 1))) {
      assertThat(credentials.requestVerdict(spelling, NOW)).isDone();
      assertThatThrownBy(() -> credentials.getCredential(spelling, NOW))
          .hasMessageContaining("malformed");
    }
    assertThat(credentials.requestVerdict(" " + token + "\r\n", NOW)).isDone();
    assertThat(credentials.getCredential(token + "\n", NOW).id()).isEqualTo("truck");
    assertThat(questionIds).isEmpty();
  }

  @Test
  void admitsANewTokenAfterAFloodOfRefusedOnes() throws Exception {
    for (int index = 0; index < RemoteCredentials.MAX_UNVERIFIED_COUNT; index++) {
      String forgedToken = createToken("forged-" + index);
      var _ = credentials.requestVerdict(forgedToken, NOW);
      credentials.handleVerdict(
          new CredentialVerdict(
              questionIds.remove(forgedToken), 0, new AuthenticationException("forged")));
    }

    assertThat(credentials.requestVerdict(token, NOW)).isNotDone();
    answerQuestion(0, null);

    assertThat(credentials.getCredential(token, NOW).id()).isEqualTo("truck");
  }

  @Test
  void keepsATokenWhileItIsUsed() throws Exception {
    var _ = credentials.requestVerdict(token, NOW);
    answerQuestion(0, null);
    for (int count = 0; count < 3; count++) {
      advanceSeconds(50);
      assertThat(credentials.getCredential(token, NOW).id()).isEqualTo("truck");
    }

    advanceSeconds(61);

    assertThat(credentials.requestVerdict(token, NOW)).isNotDone();
  }

  @Test
  void boundsTheUnverifiedTokens() {
    for (int index = 0; index < RemoteCredentials.MAX_UNVERIFIED_COUNT; index++) {
      var _ = credentials.requestVerdict(createToken("other-" + index), NOW);
    }

    assertThat(credentials.requestVerdict(token, NOW)).isDone();
    assertRefusal(ErrorCode.UNAVAILABLE);
    assertThat(questionIds).hasSize(RemoteCredentials.MAX_UNVERIFIED_COUNT);
  }

  private void answerQuestion(int generation, AuthenticationException refusal) {
    ByteBuf frame =
        new CredentialVerdict(questionIds.remove(token), generation, refusal)
            .encodeVerdict(Unpooled.buffer());
    credentials.handleVerdict(CredentialVerdict.decodeVerdict(frame, frame.readableBytes()));
  }

  private void advanceSeconds(long seconds) {
    clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(seconds));
    credentials.removeExpiredTokens();
  }

  private void assertRefusal(ErrorCode expectedCode) {
    assertThatThrownBy(() -> credentials.getCredential(token, NOW))
        .isInstanceOfSatisfying(
            AuthenticationException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expectedCode));
  }

  private static String createToken(String id) {
    return new Credential(id, Permissions.UNRESTRICTED, Instant.ofEpochSecond(1000))
        .signToken(new byte[32]);
  }
}
