package io.chainlog.client.checkpoint;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass
@ValueSource(ints = {1, 3})
class CheckpointDeletionTest {
  private static final String TOPIC = CheckpointStore.DEFAULT_TOPIC;

  private final LoopbackServer server = new LoopbackServer();
  private final ChainlogClient client =
      ChainlogClient.connect(server.createOptions().build(), "reader");
  private final CheckpointStore store = new CheckpointStore(client);
  private final CheckpointStore operatorStore = new CheckpointStore(client);
  private final CheckpointTopic topic = new CheckpointTopic(client, TOPIC);
  @Parameter int logCount;

  @BeforeEach
  void saveCheckpoints() throws Exception {
    server.changeCluster(fake -> fake.createTopic(TOPIC, logCount));
    for (int index = 0; index < 10; index++) {
      client.appendAndWait(LOG, new byte[1]).getOffsetOrThrow();
    }
    store.saveOffset("kept", LOG, 1).get();
    store.saveOffset("deleted", LOG, 5).get();
  }

  @AfterEach
  void stopAll() {
    client.close();
    server.close();
  }

  @Test
  void leavesNoEntryAfterCompactionAndCanBeCreatedAgain() throws Exception {
    for (int round = 0; round < 2; round++) {
      assertThat(operatorStore.deleteCheckpoint("deleted", LOG).get()).isTrue();
      assertOnlyKeptCheckpointExists();

      assertThat(compactLogs()).isEqualTo(logCount == 1 ? 1 : 2);

      assertOnlyKeptCheckpointExists();
      assertThat(operatorStore.deleteCheckpoint("deleted", LOG).get()).isFalse();
      operatorStore.saveOffset("deleted", LOG, 2).get();
      assertThat(compactLogs()).isEqualTo(logCount == 1 ? 2 : 4);
      assertThat(store.loadOffset("deleted", LOG).get()).hasValue(2);
      assertThat(store.listCheckpoints().get()).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheSaveOfARunningReaderUntilItLoads(boolean isCreatedAgain) throws Exception {
    operatorStore.deleteCheckpoint("deleted", LOG).get();
    compactLogs();
    if (isCreatedAgain) {
      operatorStore.saveOffset("deleted", LOG, 5).get();
    }

    assertThatThrownBy(() -> store.saveOffset("deleted", LOG, 6).get())
        .hasMessageContaining("STALE_CHECKPOINT");

    store.loadOffset("deleted", LOG).get();
    store.saveOffset("deleted", LOG, 7).get();
    assertThat(operatorStore.loadOffset("deleted", LOG).get()).hasValue(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void completesAnInterruptedDeletionInCompaction(int writtenCount) throws Exception {
    var appendCount = new AtomicInteger();
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.AppendGroup
                            && appendCount.incrementAndGet() == writtenCount + 1
                        ? refuseRequest(request, ErrorCode.PERMISSION_DENIED)
                        : null);
    operatorStore.deleteCheckpoint("deleted", LOG).handle((result, failure) -> true).get();
    server.changeCluster(fake -> fake.script = request -> null);
    assertThat(store.loadOffset("deleted", LOG).get()).isEmpty();

    compactLogs();

    assertOnlyKeptCheckpointExists();
    assertThat(compactLogs()).isEqualTo(logCount == 1 ? 1 : 2);
  }

  @Test
  void keepsAResetThatFollowsTheTombstoneOfAnInterruptedDeletion() throws Exception {
    String clientId = "deleted:parcels:0:0";
    var log = new LogName(TOPIC, CheckpointTopic.selectLogIndex(clientId, logCount));
    long offset =
        client.appendGroup(log, 0, RegisterDeletion.encodeTombstone(log, clientId, 1)).get();
    assertThat(topic.writeRegister(clientId, 2, "3".getBytes(UTF_8), List.of()).get()).isTrue();

    new CheckpointCopier(client, log).copyCurrentValues(0, offset + 1).get();

    assertThat(operatorStore.loadOffset("deleted", LOG).get()).hasValue(3);
  }

  @Test
  void deletesALostValue() throws Exception {
    int logIndex = CheckpointTopic.selectLogIndex("deleted:parcels:0:0", logCount);
    server.changeCluster(
        fake ->
            fake.getLog(TOPIC, logIndex).lostOffset =
                fake.getLog(TOPIC, logIndex).entries.size() - 1L);
    assertThat(store.getStatus("deleted", LOG).get().isLost()).isTrue();

    assertThat(operatorStore.deleteCheckpoint("deleted", LOG).get()).isTrue();

    assertOnlyKeptCheckpointExists();
  }

  @Test
  void deletesAReaderWithItsGroupUnlessThatHasMembers() throws Exception {
    RegisterCache<Boolean> cache =
        RegisterCache.loadCache(client, TOPIC, RegisterScan.createIdScan(clientId -> true)).get();
    writeMembership(0, "{\"members\":[{\"memberId\":\"a\"}]}");
    assertThatThrownBy(() -> operatorStore.deleteReader("deleted").get())
        .hasMessageContaining("has members");
    assertThat(store.loadOffset("deleted", LOG).get()).hasValue(5);

    writeMembership(1, "{\"members\":[]}");
    assertThat(operatorStore.deleteReader("deleted").get()).isTrue();

    assertThat(operatorStore.deleteReader("deleted").get()).isFalse();
    assertThat(cache.updateValues(client).get()).isTrue();
    assertThat(cache.getValues()).containsOnlyKeys("kept:parcels:0:0");
  }

  private void writeMembership(long requestId, String json) throws Exception {
    assertThat(
            topic.writeRegister("deleted:group", requestId, json.getBytes(UTF_8), List.of()).get())
        .isTrue();
  }

  private void assertOnlyKeptCheckpointExists() throws Exception {
    var kept = new CheckpointId("kept", LOG);
    var freshStore = new CheckpointStore(client);
    assertThat(freshStore.loadOffset("deleted", LOG).get()).isEmpty();
    assertThat(freshStore.listCheckpoints().get()).containsExactly(kept);
    assertThat(freshStore.listStatuses().get()).containsOnlyKeys(kept);
  }

  /** Returns the number of copies, those of the registry included. */
  private long compactLogs() throws Exception {
    long copiedCount = 0;
    for (int index = logCount - 1; index >= 0; index--) {
      var log = new LogName(TOPIC, index);
      LogRange range = client.getOffsetRange(log).get();
      copiedCount +=
          new CheckpointCopier(client, log)
              .copyCurrentValues(range.startOffset(), range.latestOffset())
              .get();
      server.changeCluster(
          fake -> fake.getLog(TOPIC, log.index()).startOffset = (int) range.latestOffset());
    }
    return copiedCount;
  }
}
