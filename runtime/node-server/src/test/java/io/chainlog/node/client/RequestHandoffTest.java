package io.chainlog.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.node.TestLoops;
import io.chainlog.node.runtime.NodeLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RequestHandoffTest {
  private static final String OTHER_TASK = "other task";

  @Test
  void dispatchesSmallChunksInOneTask() {
    assertThat(dispatchChunks(100)).containsExactly("0", "1", "2", OTHER_TASK);
  }

  @Test
  void yieldsToOtherTasksAfterTheBytesOfOneFullChunk() {
    assertThat(dispatchChunks(RequestChunk.CAPACITY_BYTES / 2))
        .containsExactly("0", "1", OTHER_TASK, "2");
  }

  /** Queues three chunks with one event each and then another task, and returns their order. */
  private static List<String> dispatchChunks(int eventBytes) {
    var events = new ArrayList<String>();
    var completion = new CompletableFuture<Boolean>();
    try (NodeLoop coreLoop = TestLoops.createLoop()) {
      var handoff =
          new RequestHandoff(
              coreLoop,
              new RequestDispatcher(null, /* secured= */ false, null),
              new ClientLoopMetrics(),
              /* runsOnCoreLoop= */ false);
      for (String name : List.of("0", "1", "2")) {
        handoff.openChunk(eventBytes).addEvent(() -> events.add(name), eventBytes);
        handoff.submitChunk();
      }
      handoff.notifyCore();
      coreLoop.execute(() -> events.add(OTHER_TASK));
      coreLoop.startLoop(
          () -> {
            if (events.size() == 4) {
              completion.complete(true);
            }
          });
      completion.join();
    }
    return events;
  }
}
