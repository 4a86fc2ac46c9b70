package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

class SubscriptionLimitScenarioTest extends Scenario {
  /** A heap of 16 MiB allows 4,096 subscriptions, and half of them on one connection. */
  @RepeatedTest(1)
  void refusesSubscriptionsAboveTheShareOfAConnectionUntilItCloses() {
    startChain(2);
    nodeB.setMaxHeapBytes(16 << 20);
    restartNode(nodeB);
    runFor(1_000);
    assertRecovery();

    for (int round = 0; round < 3; round++) {
      client.closeConnection(nodeB);
      runFor(100);
      List<List<Response>> subscriptions =
          Stream.generate(
                  () -> client.sendRequest(nodeB, id -> new Request.Subscribe(id, LOG_ID, 0, 0)))
              .limit(2_100)
              .toList();

      assertThat(
              subscriptions.stream()
                  .map(this::waitForResponse)
                  .filter(
                      response ->
                          response instanceof Response.Refused refused
                              && refused.code() == ErrorCode.OVERLOADED)
                  .count())
          .isEqualTo(2_100 - 2_048);
    }
  }
}
