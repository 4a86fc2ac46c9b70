package io.chainlog.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.linux.BootClock;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeLoopClockTest {
  @Test
  void measuresLeasesByTheClockThatAdvancesDuringASuspend() {
    try (var loop = new NodeLoop("core", 0, new CompletableFuture<>())) {
      loop.startLoop(() -> {});
      long startNanos = BootClock.getNanos();

      assertThat(loop.getMonotonicNanos()).isBetween(startNanos, BootClock.getNanos());
    }
  }
}
