package io.chainlog.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class ThreadedExecutorTest {
  private static final int READ_COUNT = 1000;

  @Test
  void boundsTheResultsOfReadsThatWaitForTheCore() throws InterruptedException {
    var completions = new LinkedBlockingQueue<Runnable>();
    var resultCount = new AtomicInteger();
    try (var executor = new ThreadedExecutor(completions::add, 64 << 20)) {
      for (int index = 0; index < READ_COUNT; index++) {
        executor.submitTask(
            TaskQueue.READER,
            resultCount::incrementAndGet,
            () -> assertThat(resultCount.getAndDecrement()).isBetween(1, 4));
      }
      for (int index = 0; index < READ_COUNT; index++) {
        completions.take().run();
      }
    }
  }

  /** The budget is 16 MiB, and one larger result passes alone. */
  @ParameterizedTest
  @CsvSource({"8, 2", "100, 1"})
  void countsLargeResultsInBytes(long resultMib, int maxResultCount) throws InterruptedException {
    var completions = new LinkedBlockingQueue<Runnable>();
    var resultCount = new AtomicInteger();
    try (var executor = new ThreadedExecutor(completions::add, 256 << 20)) {
      for (int index = 0; index < READ_COUNT; index++) {
        executor.submitTask(
            TaskQueue.READER,
            () -> {
              executor.reserveResultBytes(resultMib << 20);
              resultCount.incrementAndGet();
            },
            () -> assertThat(resultCount.getAndDecrement()).isBetween(1, maxResultCount));
      }
      for (int index = 0; index < READ_COUNT; index++) {
        completions.take().run();
      }
    }
  }
}
