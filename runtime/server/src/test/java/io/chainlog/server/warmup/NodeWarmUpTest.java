package io.chainlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeWarmUpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversEveryEntryAcrossItsHeadChanges(boolean secure) throws Exception {
    long expectedCount =
        3L * NodeWarmUp.CYCLE_COUNT * NodeWarmUp.CLIENT_COUNT * NodeWarmUp.APPENDS_PER_CLIENT;

    assertThat(NodeWarmUp.runWarmUp(secure, /* livenessConnections= */ true))
        .isEqualTo(expectedCount);
  }
}
