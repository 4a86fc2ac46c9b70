package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.node.checkpoint.CheckpointCompactor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CheckpointCompactorTest {
  @Test
  void continuesAfterItCannotCreateItsClient() throws InterruptedException {
    var attempts = new CountDownLatch(2);
    try (var compactor =
        new CheckpointCompactor(
            () -> {
              attempts.countDown();
              throw new IllegalStateException("failed to create a child event loop");
            },
            () -> CompletableFuture.completedFuture(List.of(1, 2)))) {
      compactor.startCompactor();
      assertThat(attempts.await(40, TimeUnit.SECONDS)).isTrue();
    }
  }
}
