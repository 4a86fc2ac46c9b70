package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.transport.security.AuthenticationException.Reason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RevocationCheckTest {
  private final Map<Long, String> questions = new LinkedHashMap<>();
  private final List<String> askedTokens = new ArrayList<>();
  private final RevocationCheck check = new RevocationCheck(questions::put);

  @Test
  void findsALaterRevocationOfAnAcceptedToken() {
    for (int round = 0; round < 3; round++) {
      assertThat(check.checkTokens(Set.of("truck"))).isFalse();
      answerQuestions(0, null);
    }
    assertThat(askedTokens).containsOnlyOnce("truck");

    for (int round = 0; round < 2; round++) {
      check.checkTokens(Set.of("truck"));
      answerQuestions(1, Reason.REVOKED);
    }

    assertThat(check.checkTokens(Set.of("truck"))).isTrue();
    assertThat(check.checkTokens(Set.of())).as("once the verifier refuses it too").isFalse();
  }

  @Test
  void ignoresOtherRefusals() {
    check.checkTokens(Set.of("truck"));
    answerQuestions(0, Reason.EXPIRED);

    assertThat(check.checkTokens(Set.of("truck"))).isFalse();
  }

  private void answerQuestions(int generation, Reason reason) {
    questions.forEach(
        (id, token) -> {
          askedTokens.add(token);
          check.handleVerdict(
              new CredentialVerdict(
                  id,
                  generation,
                  reason == null || token.isEmpty()
                      ? null
                      : new AuthenticationException(reason, "refused")));
        });
    questions.clear();
  }
}
