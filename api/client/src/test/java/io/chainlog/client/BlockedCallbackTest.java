package io.chainlog.client;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.testing.LoopbackServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Application code waits on the event loop in ways that the client's futures cannot refuse. */
@Timeout(60)
class BlockedCallbackTest {
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  private final LoopbackServer server = new LoopbackServer();
  private final ChainlogClient client =
      ChainlogClient.connect(
          server.createOptions().setAppendTimeout(TIMEOUT).setRequestTimeout(TIMEOUT).build(),
          "truck");

  @AfterEach
  void closeResources() {
    client.closeImmediately();
    server.close();
  }

  @Test
  void failsQueryThatItsOwnLoopJoins() {
    var task =
        client
            .getEventLoop()
            .submit(() -> CompletableFuture.allOf(client.getLatestOffset(LOG)).join());

    assertThatThrownBy(task::get).rootCause().hasMessageContaining("has blocked thread=");
    appendUntilAcknowledged(1);
  }

  @Test
  void endsAppendsOnceAndKeepsTheirOrder() throws Exception {
    var results = new LinkedBlockingQueue<AppendResult>();
    var task =
        client
            .getEventLoop()
            .submit(
                () -> {
                  client.append(LOG, 1, "1".getBytes(UTF_8), results::add);
                  client.append(LOG, 2, "2".getBytes(UTF_8), results::add);
                  return List.of(results.take(), results.take());
                });

    assertThat(task.get())
        .allMatch(result -> result.status() == AppendResult.Status.UNKNOWN)
        .map(AppendResult::requestId)
        .containsExactly(1L, 2L);
    appendUntilAcknowledged(1);
    appendUntilAcknowledged(2);
    assertThat(server.getPayloads()).containsExactly("1", "2");
    assertThat(results).isEmpty();
  }

  private void appendUntilAcknowledged(long requestId) {
    byte[] payload = Long.toString(requestId).getBytes(UTF_8);
    while (!client.append(LOG, requestId, payload).join().isAcknowledged()) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }
}
