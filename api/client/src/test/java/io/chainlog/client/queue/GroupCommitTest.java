package io.chainlog.client.queue;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.testing.LoopbackServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class GroupCommitTest {
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @AfterEach
  void stopThreads() {
    executor.shutdownNow();
  }

  @Test
  void writesTheWaitingEventsTogetherAndFailsOnlyTheRefusedOne() throws Exception {
    var groups = new CopyOnWriteArrayList<List<Long>>();
    var writeStarts = new Semaphore(0);
    var writePermits = new Semaphore(0);
    var committer =
        new GroupCommitter(
            entries -> {
              groups.add(entries.stream().map(NewEntry::requestId).toList());
              writeStarts.release();
              writePermits.acquireUninterruptibly();
              if (entries.get(0).requestId() == 1) {
                throw new IOException("refused");
              }
              return entries.size();
            });
    var arrivals = new Semaphore(0);
    var nextId = new AtomicLong();
    var results = new ArrayList<Future<NewEntry>>();
    for (int index = 0; index < 4; index++) {
      results.add(
          executor.submit(
              () ->
                  committer.commitEvent(
                      () -> {
                        arrivals.release();
                        return NewEntry.of(LOG, new byte[1])
                            .withRequestId(nextId.getAndIncrement());
                      })));
      arrivals.acquire();
      writeStarts.acquire(index == 0 ? 1 : 0);
    }
    assertThat(results).noneMatch(Future::isDone);

    writePermits.release(3);

    assertThatThrownBy(results.get(1)::get).hasRootCauseMessage("refused");
    assertThat(results.get(3).get().requestId()).isEqualTo(3);
    assertThat(groups).containsExactly(List.of(0L), List.of(1L, 2L, 3L), List.of(2L, 3L));
  }

  @Test
  void sendsTheEventsOfConcurrentCallersOnceAndInOrder(@TempDir Path directory) throws Exception {
    var results = new CopyOnWriteArrayList<AppendResult>();
    var requestIds = new CopyOnWriteArrayList<Long>();
    try (var server = new LoopbackServer();
        DiskQueue queue =
            DiskQueue.open(
                directory, 64 << 20, server.createOptions().build(), "t", results::add)) {
      Callable<Boolean> caller =
          () -> {
            for (int index = 0; index < 20; index++) {
              requestIds.add(queue.enqueueEvent(LOG, new byte[index % 5 == 0 ? 300_000 : index]));
              assertThatIllegalArgumentException()
                  .isThrownBy(
                      () -> queue.enqueueEvent(new LogName("t".repeat(300), 0), new byte[1]));
            }
            return true;
          };
      for (Future<Boolean> end :
          executor.invokeAll(IntStream.range(0, 8).mapToObj(index -> caller).toList())) {
        end.get();
      }
      assertThat(queue.waitUntilSent(Duration.ofSeconds(100))).isTrue();
    }

    assertThat(results).allMatch(AppendResult::isAcknowledged);
    assertThat(results)
        .extracting(AppendResult::requestId)
        .containsExactlyElementsOf(requestIds.stream().sorted().toList());
  }
}
