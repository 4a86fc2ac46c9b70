package io.chainlog.client.checkpoint;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.testing.LoopbackServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writes that conflict with compaction, with another writer or with the log's history. */
@Timeout(60)
class CheckpointConflictTest {
  private static final String TOPIC = CheckpointStore.DEFAULT_TOPIC;
  private static final CheckpointId ID = new CheckpointId("billing", LOG);

  private final LoopbackServer server = new LoopbackServer();
  private final ClientRuntime runtime = ClientRuntime.start(server.createOptions().build());
  private final ChainlogClient client = runtime.createClient("reader");
  private final CheckpointStore store = new CheckpointStore(client);
  private final CheckpointStore otherStore = new CheckpointStore(runtime.createClient("other"));

  @BeforeEach
  void createTopicAndEntries() throws InterruptedException {
    server.changeCluster(fake -> fake.createTopic(TOPIC, 1));
    for (int index = 0; index < 5; index++) {
      client.appendAndWait(LOG, new byte[1]).getOffsetOrThrow();
    }
  }

  @AfterEach
  void stopAll() {
    runtime.close();
    server.close();
  }

  @Test
  void refusesAStaleWriteThatEqualsACompactionCopy() throws Exception {
    var former = new CheckpointTopic(client, TOPIC);
    var successor = new CheckpointTopic(client, TOPIC);
    assertThat(former.writeRegister("a:group", 0, new byte[] {1}, List.of()).get()).isTrue();
    copyFirstValue();
    assertThat(successor.writeRegister("a:group", 2, new byte[] {2}, List.of()).get()).isTrue();

    assertThat(former.writeRegister("a:group", 1, new byte[] {1}, List.of()).get()).isFalse();
  }

  @Test
  void fencesARepeatedSaveAfterACompactionAndAReset() throws Exception {
    store.saveOffset(ID.name(), LOG, 3).get();
    copyFirstValue();
    otherStore.resetOffset(ID.name(), LOG, 1).get();

    assertThatThrownBy(() -> store.saveOffset(ID.name(), LOG, 3).get())
        .hasMessageContaining("STALE_CHECKPOINT");
  }

  @Test
  void keepsAValueThatWasStoredAfterTheLastSuccessfulGuard() throws Exception {
    store.saveOffset(ID.name(), LOG, 1).get();
    var isOwner = new AtomicBoolean(true);
    Supplier<CompletableFuture<?>> guard =
        () ->
            isOwner.getAndSet(false)
                ? otherStore.saveOffset(ID.name(), LOG, 3)
                : CompletableFuture.failedFuture(new IllegalStateException("not the owner"));

    assertThatThrownBy(() -> store.replaceRecord(ID, ReadPosition.ofOffset(2), "", 0, guard).get())
        .hasMessageContaining("not the owner");
    assertThat(store.loadOffset(ID.name(), LOG).get()).hasValue(3);
  }

  @Test
  void verifiesAnOffsetWithoutAFingerprintByItsEpoch() throws Exception {
    store.saveRecord(ID, ReadPosition.ofOffset(3), "", /* maxEpoch= */ 2).get();
    server.changeCluster(fake -> fake.getLog(LOG.topic(), LOG.index()).epoch = 2);
    assertThat(otherStore.loadOffset(ID.name(), LOG).get()).hasValue(3);

    server.changeCluster(fake -> fake.getLog(LOG.topic(), LOG.index()).epoch = 3);
    assertThatThrownBy(() -> otherStore.loadOffset(ID.name(), LOG).get())
        .hasMessageContaining("HISTORY_CHANGED");
    assertThat(otherStore.getStatus(ID.name(), LOG).get().hasHistoryChanged()).isTrue();
  }

  private void copyFirstValue() throws Exception {
    var copier = new CheckpointCopier(client, new LogName(TOPIC, 0));
    assertThat(copier.copyCurrentValues(0, 1).get()).isEqualTo(1);
  }
}
