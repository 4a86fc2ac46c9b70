package io.chainlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionWarmUpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsTheSuccessorOfACrashedLeader(boolean secure) throws Exception {
    assertThat(ElectionWarmUp.runWarmUp(secure)).isGreaterThanOrEqualTo(2);
  }
}
