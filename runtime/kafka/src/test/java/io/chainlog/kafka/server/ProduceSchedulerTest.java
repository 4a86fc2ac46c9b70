package io.chainlog.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProduceSchedulerTest {
  private static final int LARGE_BYTES = 7_000_000;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final MemoryPool memory = new MemoryPool(1 << 20);
  private final ProduceScheduler scheduler = new ProduceScheduler(tasks::add, memory, _ -> 0);
  private final List<Connection> started = new ArrayList<>();

  /** It sends its next request when the last one has ended. */
  private final class Connection {
    final ProduceScheduler.Account account =
        scheduler.openAccount(() -> tasks.add(this::sendRequest));
    final String principal;
    final int requestBytes;
    Runnable release = () -> {};

    Connection(String principal, int requestBytes) {
      this.principal = principal;
      this.requestBytes = requestBytes;
      sendRequest();
    }

    void sendRequest() {
      if (account.requestTurn(
          principal, () -> Math.min(requestBytes, ProduceScheduler.MAX_LIGHT_BYTES + 1))) {
        memory.addBytes(requestBytes);
        release = account.recordRequest(requestBytes, /* requestHasQuota= */ false);
        started.add(this);
      }
    }
  }

  @Test
  void startsALightRequestWhileTheMemoryIsFull() {
    addLargeSenders("", 40);
    var light = new Connection("", 1000);

    assertThat(started).hasSize(2).endsWith(light);
  }

  @Test
  void boundsTheLightRequestsThatPassTheLimit() {
    addLargeSenders("", 1);
    for (int index = 0; index < 100; index++) {
      new Connection("", ProduceScheduler.MAX_LIGHT_BYTES);
    }

    assertThat(started).hasSize(1 + 4);
  }

  @Test
  void givesCredentialsEqualBytesWhateverTheirConnectionsAndRequestSizes() {
    addLargeSenders("many", 10);
    new Connection("one", 2_000_000);

    long oneBytes = 0;
    long manyBytes = 0;
    for (int index = 0; index < 2000; index++) {
      Connection oldest = started.removeFirst();
      oneBytes += oldest.principal.equals("one") ? oldest.requestBytes : 0;
      manyBytes += oldest.principal.equals("many") ? oldest.requestBytes : 0;
      oldest.release.run();
      oldest.sendRequest();
      memory.addBytes(-oldest.requestBytes);
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
    assertThat((double) oneBytes / (double) manyBytes).isBetween(0.9, 1.1);
  }

  private void addLargeSenders(String principal, int senderCount) {
    for (int index = 0; index < senderCount; index++) {
      new Connection(principal, LARGE_BYTES);
    }
  }
}
