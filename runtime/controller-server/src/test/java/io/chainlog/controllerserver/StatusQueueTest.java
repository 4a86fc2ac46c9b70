package io.chainlog.controllerserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest.GetStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusQueueTest {
  private final List<CompletableFuture<String>> builds = new ArrayList<>();
  private final StatusQueue<String> queue =
      new StatusQueue<>(
          _ -> {
            builds.add(new CompletableFuture<>());
            return builds.getLast();
          });

  @Test
  void sharesNextStatusAmongWaitingRequests() {
    var results =
        Stream.generate(() -> queue.submitRequest(new GetStatus(0)).orElseThrow())
            .limit(100)
            .toList();
    assertThat(builds).hasSize(1);

    builds.getFirst().complete("first");
    builds.getLast().complete("second");

    assertThat(builds).hasSize(2);
    assertThat(results.getFirst()).isCompletedWithValue("first");
    assertThat(results.subList(1, 100))
        .allSatisfy(result -> assertThat(result).isCompletedWithValue("second"));
  }

  @Test
  void limitsDistinctRequestsAndContinuesAfterFailedBuild() {
    for (int sequence = 0; sequence <= StatusQueue.MAX_DISTINCT_REQUESTS; sequence++) {
      assertThat(queue.submitRequest(new GetStatus(sequence))).isPresent();
    }
    assertThat(queue.submitRequest(new GetStatus(1000))).isEmpty();

    builds.getFirst().completeExceptionally(new IllegalStateException());

    assertThat(queue.submitRequest(new GetStatus(1000))).isPresent();
  }
}
