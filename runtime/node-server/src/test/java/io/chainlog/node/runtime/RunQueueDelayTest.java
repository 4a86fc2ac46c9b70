package io.chainlog.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RunQueueDelayTest {
  @TempDir Path directory;

  @Test
  void averagesTheWaitPerSliceWhileTheThreadWaitsLongerThanItRuns() throws IOException {
    Path file = directory.resolve("schedstat");
    var delay = new RunQueueDelay(file, 0);

    Files.writeString(file, "1000 8000 10\n");
    assertThat(takeSample(delay, 1000)).isEqualTo(800);
    Files.writeString(file, "9000 12000 20\n");
    assertThat(takeSample(delay, 1100)).as("too early for a sample").isEqualTo(800);
    assertThat(takeSample(delay, 1250)).isEqualTo(600);
    assertThat(takeSample(delay, 9000)).isZero();
  }

  @Test
  void measuresNoDelayWithoutTheFile() {
    assertThat(takeSample(new RunQueueDelay(directory.resolve("absent"), 0), 1000)).isZero();
  }

  private static long takeSample(RunQueueDelay delay, long timeMs) {
    long delayNanos = 0;
    for (int callIndex = 0; callIndex < RunQueueDelay.SAMPLE_CALL_COUNT; callIndex++) {
      delayNanos = delay.measureDelayNanos(timeMs * 1_000_000);
    }
    return delayNanos;
  }
}
