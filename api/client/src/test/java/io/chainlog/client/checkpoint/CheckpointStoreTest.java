package io.chainlog.client.checkpoint;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.Request;
import io.chainlog.testkit.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class CheckpointStoreTest {
  private final LoopbackServer server = new LoopbackServer();
  private final ClientRuntime runtime = ClientRuntime.start(server.createOptions().build());
  private final ChainlogClient client = runtime.createClient("reader");
  private final CheckpointStore store = new CheckpointStore(client);
  private final CheckpointStore otherStore = new CheckpointStore(runtime.createClient("other"));

  @BeforeEach
  void createCheckpointTopic() {
    server.changeCluster(fake -> fake.createTopic(CheckpointStore.DEFAULT_TOPIC, 3));
    appendEntries(LOG, 1000);
    appendEntries(new LogName(LOG.topic(), 1), 10);
    server.changeCluster(fake -> fake.received.clear());
  }

  @AfterEach
  void stopAll() {
    runtime.close();
    server.close();
  }

  @Test
  void listsOtherReadersBesideAnInvalidValue() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLogStore = new CheckpointStore(client, "single");
    singleLogStore.saveOffset("valid", LOG, 2).get();
    String clientId = new CheckpointId("invalid", LOG).formatClientId(client.getLogId(LOG).get());
    new CheckpointTopic(client, "single")
        .writeRegister(clientId, 0, new byte[] {'1'}, List.of(Header.ofText("generation", "x")))
        .get();

    assertThat(singleLogStore.listStatuses().get())
        .containsOnlyKeys(new CheckpointId("valid", LOG));
    var scanner = new CheckpointLagScanner(client, 10);
    scanner.scanLogs("single", List.of(0));
    assertThat(scanner.computeLags())
        .containsEntry(new CheckpointLagScanner.Reader("valid", LOG.topic()), 998L);
  }

  @Test
  void updatesCacheUntilUnreadEntriesAreTrimmedOrItsLimitIsExceeded() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var topic = new CheckpointTopic(client, "single");
    topic.writeRegister("a:group", 0, new byte[1000], List.of()).get();
    var cache =
        RegisterCache.loadCache(client, "single", createPayloadScan(id -> true, 9000)).get();
    var smallCache =
        RegisterCache.loadCache(client, "single", createPayloadScan(id -> true, 1500)).get();
    topic.writeRegister("b:group", 0, new byte[1000], List.of()).get();

    assertThat(cache.updateValues(client).get()).isTrue();
    assertThat(cache.getValues()).containsOnlyKeys("a:group", "b:group");
    assertThat(smallCache.updateValues(client).get()).isFalse();

    topic.writeRegister("c:group", 0, new byte[1], List.of()).get();
    server.changeCluster(fake -> fake.getLog("single", 0).startOffset = 3);
    assertThat(cache.updateValues(client).get()).isFalse();
  }

  @Test
  void invalidatesCacheOfAnotherHistory() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var topic = new CheckpointTopic(client, "single");
    topic.writeRegister("a:group", 0, new byte[1], List.of()).get();
    var cache =
        RegisterCache.loadCache(client, "single", createPayloadScan(id -> true, 9000)).get();
    topic.writeRegister("b:group", 0, new byte[2], List.of()).get();
    server.changeCluster(fake -> Collections.reverse(fake.getLog("single", 0).entries));

    assertThat(cache.updateValues(client).get()).isFalse();
  }

  @Test
  void boundsTheValuesThatAListingHolds() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var topic = new CheckpointTopic(client, "single");
    for (int requestId = 0; requestId < 3; requestId++) {
      topic.writeRegister("a:group", requestId, new byte[1000], List.of()).get();
      topic.writeRegister("b:group", requestId, new byte[1000], List.of()).get();
    }

    assertThat(topic.readRegisters(createPayloadScan("a:group"::equals, 1500)).get())
        .hasSize(2)
        .hasEntrySatisfying("a:group", value -> assertThat(value.orElseThrow()).hasSize(1000));
    assertThatThrownBy(() -> topic.readRegisters(createPayloadScan(clientId -> true, 1500)).get())
        .hasMessageContaining("exceed maxBytes=1500");
    assertThatThrownBy(() -> topic.readRegisters(createPayloadScan(clientId -> false, 200)).get())
        .as("registers without values")
        .hasMessageContaining("exceed maxBytes=200");
  }

  @Test
  void copiesValueWhoseHeadersCannotBeEncodedAgain() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLog = new LogName("single", 0);
    byte[] entry =
        NewEntry.of(singleLog, new byte[0])
            .withRequestId(0)
            .withHeaders(List.of(Header.ofText("a".repeat(30_000), "")))
            .encodeEntry("alerts:group".getBytes(StandardCharsets.UTF_8));
    // Each byte of the name decodes to a replacement character of three bytes.
    Arrays.fill(entry, entry.length - 30_000, entry.length, (byte) 0xff);
    int fieldsIndex = EntryFormat.getPayloadLimit(entry, 0) + 6;
    var checksum = new CRC32C();
    checksum.update(entry, fieldsIndex, entry.length - fieldsIndex);
    ByteBuffer.wrap(entry).putInt(fieldsIndex - 4, (int) checksum.getValue());
    client.appendGroup(singleLog, -1, entry).get();

    assertThat(new CheckpointCopier(client, singleLog).copyCurrentValues(0, 1).get()).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(bug = "unbounded-checkpoints-and-ids", message = "compaction past a plain entry")
  void compactsLogWithAPlainEntry() throws InterruptedException {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLog = new LogName("single", 0);
    client.appendAndWait(singleLog, new byte[1]).getOffsetOrThrow();

    assertThatCode(() -> new CheckpointCopier(client, singleLog).copyCurrentValues(0, 1).get())
        .as("compaction past a plain entry")
        .doesNotThrowAnyException();
  }

  @Test
  void advancesOnlyWhenTheApplicationConfirms() throws Exception {

    assertThat(client.read(LOG, 0, 5).get().entries()).hasSize(5);
    assertThat(store.getStatus("billing", LOG).get().getLag()).isEqualTo(1000);

    store.saveOffset("billing", LOG, 3).get();

    assertThat(otherStore.getStatus("billing", LOG).get().getLag()).isEqualTo(997);
    assertThat(otherStore.loadOffset("alerts", LOG).get()).isEmpty();
    assertThat(otherStore.loadOffset("billing", new LogName(LOG.topic(), 1)).get()).isEmpty();
  }

  @Test
  void sumsLagOfLatestValuesUpToCheckpointLimit() throws Exception {
    store.saveOffset("billing", LOG, 1).get();
    store.saveOffset("billing", LOG, 900).get();
    store.saveOffset("billing", new LogName(LOG.topic(), 1), 7).get();
    store.saveOffset("alerts", LOG, 1000).get();
    var scanner = new CheckpointLagScanner(client, 3);
    var limitedScanner = new CheckpointLagScanner(client, 2);

    scanner.scanLogs(CheckpointStore.DEFAULT_TOPIC, List.of(1, 2));
    limitedScanner.scanLogs(CheckpointStore.DEFAULT_TOPIC, List.of(1, 2));

    assertThat(scanner.computeLags())
        .hasSize(2)
        .containsEntry(new CheckpointLagScanner.Reader("billing", LOG.topic()), 103L)
        .containsEntry(new CheckpointLagScanner.Reader("alerts", LOG.topic()), 0L);
    assertThat(scanner.isComplete()).isTrue();
    assertThat(limitedScanner.isComplete()).isFalse();
  }

  @Test
  void listsEachCheckpointOnceAndIgnoresOtherEntries() throws Exception {
    assertThat(store.listCheckpoints().get()).isEmpty();
    var otherLog = new LogName(LOG.topic(), 1);
    store.saveOffset("billing", otherLog, 1).get();
    store.saveOffset("billing", LOG, 1).get();
    store.saveOffset("billing", LOG, 2).get();
    store.saveOffset("alerts", LOG, 1).get();
    client
        .appendAndWait(new LogName(CheckpointStore.DEFAULT_TOPIC, 0), new byte[1])
        .getOffsetOrThrow();

    assertThat(otherStore.listCheckpoints().get())
        .containsExactly(
            new CheckpointId("alerts", LOG),
            new CheckpointId("billing", LOG),
            new CheckpointId("billing", otherLog));
  }

  @Test
  void registersACheckpointOnceForAnyNumberOfSaves() throws Exception {
    for (int offset = 0; offset < 20; offset++) {
      store.saveOffset("billing", LOG, offset).get();
      otherStore.saveOffset("billing", LOG, offset).get();
    }

    var registryLog = new LogName(CheckpointStore.DEFAULT_TOPIC, 0);
    assertThat(client.getLatestOffset(registryLog).get()).isEqualTo(1);
  }

  @Test
  void savesAndListsInATopicOfOneLog() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLogStore = new CheckpointStore(client, "single");
    singleLogStore.saveOffset("billing", LOG, 7).get();

    assertThat(singleLogStore.loadOffset("billing", LOG).get()).hasValue(7);
    assertThat(singleLogStore.listCheckpoints().get())
        .containsExactly(new CheckpointId("billing", LOG));
  }

  @Test
  void mergesRapidSavesAndKeepsTheLast() throws Exception {
    server.changeCluster(FakeCluster::stallChain);
    var saves =
        LongStream.range(0, 1000).mapToObj(offset -> store.saveOffset("a", LOG, offset)).toList();
    server.changeCluster(fake -> fake.startEpoch(fake.getMembers(), true));
    saves.forEach(CompletableFuture::join);

    assertThat(otherStore.loadOffset("a", LOG).get()).hasValue(999);
    assertThat(
            server.<Long>inspectCluster(
                fake ->
                    fake.countRequests(Request.Append.class)
                        + fake.countRequests(Request.AppendGroup.class)))
        .as("the registration and two saves")
        .isEqualTo(3);
  }

  @Test
  void refusesALowerOffsetFromAStaleInstance() throws Exception {
    store.saveOffset("a", LOG, 2).get();
    otherStore.saveOffset("a", LOG, 9).get();
    store.getStatus("a", LOG).get();

    assertThatThrownBy(() -> store.saveOffset("a", LOG, 3).get())
        .hasMessageContaining("STALE_CHECKPOINT");
    assertThatThrownBy(() -> new CheckpointStore(client).saveOffset("a", LOG, 3).get())
        .hasMessageContaining("STALE_CHECKPOINT");

    assertThat(store.loadOffset("a", LOG).get()).hasValue(9);
    store.saveOffset("a", LOG, 3).get();
    assertThat(otherStore.loadOffset("a", LOG).get()).hasValue(3);
  }

  @Test
  void keepsARewindFromBeingUndoneByARunningReader() throws Exception {
    store.saveOffset("a", LOG, 9).get();
    otherStore.resetOffset("a", LOG, 3).get();

    assertThatThrownBy(() -> store.saveOffset("a", LOG, 10).get())
        .hasMessageContaining("STALE_CHECKPOINT");
    assertThat(store.loadOffset("a", LOG).get()).hasValue(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 50})
  void fencesAReaderAfterAResetAtOrAboveItsLastSave(long resetOffset) throws Exception {
    store.saveOffset("a", LOG, 20).get();
    otherStore.resetOffset("a", LOG, resetOffset).get();
    assertThatThrownBy(() -> store.saveOffset("a", LOG, 100).get())
        .hasMessageContaining("STALE_CHECKPOINT");
  }

  @Test
  void fencesAReaderThatLoadedNoCheckpoint() throws Exception {
    assertThat(store.loadOffset("a", LOG).get()).isEmpty();
    otherStore.resetOffset("a", LOG, 0).get();
    assertThatThrownBy(() -> store.saveOffset("a", LOG, 51).get())
        .hasMessageContaining("STALE_CHECKPOINT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesAStoreWithoutALoadAfterAReset(boolean hasLaterSave) throws Exception {
    otherStore.saveOffset("a", LOG, 50).get();
    otherStore.resetOffset("a", LOG, 3).get();
    if (hasLaterSave) {
      otherStore.saveOffset("a", LOG, 4).get();
    }

    assertThatThrownBy(() -> store.saveOffset("a", LOG, 51).get())
        .hasMessageContaining("STALE_CHECKPOINT");

    assertThat(store.loadOffset("a", LOG).get()).hasValue(hasLaterSave ? 4 : 3);
    store.saveOffset("a", LOG, 51).get();
    assertThat(otherStore.loadOffset("a", LOG).get()).hasValue(51);
  }

  @Test
  void fencesAReaderAfterASaveWithoutAGeneration() throws Exception {
    otherStore.saveOffset("a", LOG, 9).get();
    otherStore.resetOffset("a", LOG, 3).get();
    store.loadOffset("a", LOG).get();
    var topic = new CheckpointTopic(client, CheckpointStore.DEFAULT_TOPIC);
    String register = new CheckpointId("a", LOG).formatClientId(0);
    assertThat(topic.writeRegister(register, 2, new byte[] {'8'}, List.of()).get()).isTrue();
    otherStore.resetOffset("a", LOG, 4).get();
    assertThatThrownBy(() -> store.saveOffset("a", LOG, 10).get())
        .hasMessageContaining("STALE_CHECKPOINT");
  }

  @Test
  void fencesASaveThatWasSubmittedBeforeTheLoadOfARewind() throws Exception {
    store.saveOffset("a", LOG, 50).get();
    otherStore.resetOffset("a", LOG, 0).get();
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Read read && read.fromOffset() == 51
                        ? FakeCluster.refuseRequest(request, ErrorCode.OVERLOADED)
                        : null);
    CompletableFuture<Void> save = store.saveOffset("a", LOG, 52);
    assertThat(store.loadOffset("a", LOG).get()).hasValue(0);
    server.changeCluster(fake -> fake.script = request -> null);
    assertThatThrownBy(save::get).hasMessageContaining("STALE_CHECKPOINT");
  }

  @Test
  void givesEachPipelinedSaveItsOwnResult() throws Exception {
    var saves =
        client
            .getEventLoop()
            .submit(
                () ->
                    LongStream.of(1, 5000, 2, 4, 5000)
                        .mapToObj(offset -> store.saveOffset("a", LOG, offset))
                        .toList())
            .get();
    assertThat(saves)
        .map(save -> save.handle((unused, failure) -> failure == null).join())
        .containsExactly(true, false, true, true, false);
    assertThat(otherStore.loadOffset("a", LOG).get()).hasValue(4);
  }

  @Test
  void refusesToSaveAnOffsetAfterItsHistoryWasAbandoned() throws Exception {
    store.saveOffset("a", LOG, 7).get();
    server.changeCluster(
        fake ->
            fake.getLog(LOG.topic(), 0)
                .entries
                .set(6, EntryFormat.encodeEntry(new byte[] {'x'}, 1, new byte[1])));
    assertThatThrownBy(() -> store.saveOffset("a", LOG, 9).get())
        .hasMessageContaining("HISTORY_CHANGED");
  }

  @Test
  void refusesToSaveAPositionForADeletedLog() throws Exception {
    var position = client.findPosition(LOG, 7).get();
    server.changeCluster(fake -> fake.deleteTopic(LOG.topic()));
    recreateTopic();
    assertThatThrownBy(() -> store.savePosition("a", LOG, position).get())
        .hasMessageContaining("expected logId=0");
  }

  @Test
  void refusesAnOffsetPastTheEndOfTheLog() throws Exception {
    assertThatThrownBy(() -> store.saveOffset("a", LOG, 1001).get())
        .hasMessageContaining("past the end");
    assertThat(store.loadOffset("a", LOG).get()).isEmpty();
  }

  @Test
  void finishesSavesBeforeTheClientCloses() throws Exception {
    CompletableFuture<Void> save = store.saveOffset("a", LOG, 7);

    client.close();

    assertThat(save).isCompleted();
    assertThat(otherStore.loadOffset("a", LOG).get()).hasValue(7);
  }

  @Test
  void refusesToLoadACheckpointOfAnAbandonedHistory() throws Exception {
    store.saveOffset("a", LOG, 7).get();
    store.saveOffset("b", LOG, 6).get();

    server.changeCluster(
        fake ->
            fake.getLog(LOG.topic(), 0)
                .entries
                .set(6, EntryFormat.encodeEntry(new byte[] {'x'}, 1, new byte[1])));

    assertThatThrownBy(() -> otherStore.loadOffset("a", LOG).get())
        .hasMessageContaining("HISTORY_CHANGED");
    assertThat(otherStore.listStatuses().get().values())
        .extracting(CheckpointStatus::hasHistoryChanged)
        .containsExactly(true, false);
    otherStore.resetOffset("a", LOG, 6).get();
    assertThat(store.loadOffset("a", LOG).get()).hasValue(6);
  }

  @Test
  void listsAndCopiesValuesAfterLostRange() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLog = new LogName("single", 0);
    var singleLogStore = new CheckpointStore(client, "single");
    singleLogStore.saveOffset("lost", LOG, 1).get();
    singleLogStore.saveOffset("intact", LOG, 2).get();
    server.changeCluster(fake -> fake.getLog("single", 0).lostOffset = 0);
    var scanner = new CheckpointLagScanner(client, 10);

    scanner.scanLogs("single", List.of(0));

    assertThat(scanner.computeLags().values()).containsExactly(998L);
    assertThat(scanner.isComplete()).isFalse();
    assertThat(singleLogStore.listCheckpoints().get())
        .containsExactly(new CheckpointId("intact", LOG), new CheckpointId("lost", LOG));
    assertThat(new CheckpointCopier(client, singleLog).copyCurrentValues(0, 2).get()).isEqualTo(1);
  }

  @Test
  void listsPositionAfterLostEntryAsUnverifiable() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLogStore = new CheckpointStore(client, "single");
    singleLogStore.saveOffset("reader", LOG, 5).get();
    server.changeCluster(fake -> fake.getLog(LOG.topic(), LOG.index()).lostOffset = 4);

    CheckpointStatus status =
        singleLogStore.listStatuses().get().get(new CheckpointId("reader", LOG));

    assertThat(status.isUnverifiable()).isTrue();
    assertThat(status.hasHistoryChanged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsPositionAtTrimmedStartAsUnverifiableWithoutItsFingerprint(boolean hasFingerprint)
      throws Exception {
    store.saveOffset("reader", LOG, 5).get();
    server.changeCluster(
        fake -> {
          fake.getLog(LOG.topic(), 0).startOffset = 5;
          fake.getLog(LOG.topic(), 0).hasTrimFingerprint = hasFingerprint;
        });

    CheckpointStatus status = store.listStatuses().get().get(new CheckpointId("reader", LOG));

    assertThat(status.isUnverifiable()).isEqualTo(!hasFingerprint);
    assertThat(status.hasHistoryChanged()).isFalse();
  }

  @Test
  void listsNoFormerOffsetOfLostValue() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLogStore = new CheckpointStore(client, "single");
    singleLogStore.saveOffset("reader", LOG, 5).get();
    singleLogStore.saveOffset("reader", LOG, 9).get();
    server.changeCluster(fake -> fake.getLog("single", 0).lostOffset = 1);

    assertThat(singleLogStore.listStatuses().get().values())
        .as("the listed offsets")
        .noneMatch(status -> status.nextOffset().isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsLostValueUntilItsReset(boolean isCompacted) throws Exception {
    var id = new CheckpointId("reader", LOG);
    var registerLog =
        new LogName(
            CheckpointStore.DEFAULT_TOPIC, CheckpointTopic.selectLogIndex(id.formatClientId(0), 3));
    store.saveOffset("reader", LOG, 5).get();
    store.saveOffset("reader", LOG, 9).get();
    store.saveOffset("intact", LOG, 2).get();
    server.changeCluster(
        fake -> fake.getLog(registerLog.topic(), registerLog.index()).lostOffset = 1);
    if (isCompacted) {
      assertThat(new CheckpointCopier(client, registerLog).copyCurrentValues(0, 2).get()).isZero();
      server.changeCluster(
          fake -> fake.getLog(registerLog.topic(), registerLog.index()).startOffset = 2);
    }

    assertThat(store.listStatuses().get().values())
        .extracting(CheckpointStatus::isLost)
        .containsExactly(false, true);
    assertThat(store.getStatus("reader", LOG).get().isLost()).isTrue();
    assertThatThrownBy(() -> store.listRecords(id::equals).get()).hasMessageContaining("is lost");
    var scanner = new CheckpointLagScanner(client, 10);
    scanner.scanLogs(registerLog.topic(), List.of(1, 2));
    assertThat(scanner.computeLags().values()).containsExactly(998L);
    assertThat(scanner.isComplete()).isFalse();

    otherStore.resetOffset("reader", LOG, 7).get();
    assertThat(store.listStatuses().get().values())
        .extracting(CheckpointStatus::getLag)
        .containsExactly(998L, 993L);
  }

  @Test
  void ignoresLostCheckpointOfDeletedTopicInLagScan() throws Exception {
    store.saveOffset("reader", LOG, 5).get();
    int logIndex =
        CheckpointTopic.selectLogIndex(new CheckpointId("reader", LOG).formatClientId(0), 3);
    server.changeCluster(
        fake -> fake.getLog(CheckpointStore.DEFAULT_TOPIC, logIndex).lostOffset = 0);
    server.changeCluster(fake -> fake.deleteTopic(LOG.topic()));
    var scanner = new CheckpointLagScanner(client, 10);

    scanner.scanLogs(CheckpointStore.DEFAULT_TOPIC, List.of(logIndex));

    assertThat(scanner.computeLags()).isEmpty();
    assertThat(scanner.isComplete()).isTrue();
  }

  @Test
  void listsCheckpointWhoseRegistrationIsLost() throws Exception {
    store.saveOffset("reader", LOG, 5).get();
    server.changeCluster(fake -> fake.getLog(CheckpointStore.DEFAULT_TOPIC, 0).lostOffset = 0);

    assertThat(store.listCheckpoints().get()).containsExactly(new CheckpointId("reader", LOG));
  }

  @Test
  void listsNoStatusBeforeTheFirstWrite() throws Exception {
    runtime
        .createClient(new CheckpointId("reader", LOG).formatClientId(0))
        .appendAndWait(new LogName(CheckpointStore.DEFAULT_TOPIC, 0), 0, new byte[0])
        .getOffsetOrThrow();

    assertThat(store.listStatuses().get()).isEmpty();
  }

  @Test
  void resetsLostValueThatAMemberHasRegained() throws Exception {
    store.saveOffset("reader", LOG, 5).get();
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Read read && read.fromOffset() == 0
                        ? FakeCluster.refuseRequest(request, ErrorCode.OFFSET_LOST)
                        : null);

    otherStore.resetOffset("reader", LOG, 7).get();

    assertThat(store.loadOffset("reader", LOG).get()).hasValue(7);
  }

  @Test
  void replacesLostValueOnlyByReset() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var readerStore = new CheckpointStore(client, "single");
    var operatorStore = new CheckpointStore(client, "single");
    readerStore.saveOffset("lost", LOG, 9).get();
    server.changeCluster(fake -> fake.getLog("single", 0).lostOffset = 0);

    assertThatThrownBy(() -> operatorStore.saveOffset("lost", LOG, 3).get())
        .hasMessageContaining("entry is lost");
    operatorStore.resetOffset("lost", LOG, 3).get();

    assertThat(operatorStore.loadOffset("lost", LOG).get()).hasValue(3);
    assertThatThrownBy(() -> readerStore.saveOffset("lost", LOG, 10).get())
        .hasMessageContaining("STALE_CHECKPOINT");
  }

  @Test
  void copiesOnlyCurrentValuesAndLetsSavesContinue() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLogStore = new CheckpointStore(client, "single");
    for (int offset = 1; offset <= 5; offset++) {
      singleLogStore.saveOffset("idle", LOG, offset).get();
      singleLogStore.saveOffset("busy", LOG, offset).get();
    }
    singleLogStore.saveOffset("busy", LOG, 6).get();
    var copier = new CheckpointCopier(client, new LogName("single", 0));

    assertThat(copier.copyCurrentValues(0, 10).get()).isEqualTo(1);
    server.changeCluster(fake -> fake.getLog("single", 0).startOffset = 10);

    assertThat(singleLogStore.listStatuses().get().values())
        .extracting(status -> status.nextOffset().getAsLong())
        .containsExactly(6L, 5L);
    singleLogStore.saveOffset("idle", LOG, 4).get();
    assertThat(singleLogStore.loadOffset("idle", LOG).get()).hasValue(4);
    client.appendAndWait(new LogName("single", 0), new byte[1]).getOffsetOrThrow();
    assertThatThrownBy(() -> copier.copyCurrentValues(10, 14).get())
        .hasMessageContaining("not a checkpoint");
  }

  @Test
  void ignoresCheckpointOfFormerLogWithSameName() throws Exception {
    store.saveOffset("billing", LOG, 7).get();
    adoptTopic();
    recreateTopic();

    // The client still caches the former log id.
    var newStore = new CheckpointStore(client);
    assertThat(newStore.loadOffset("billing", LOG).get()).isEmpty();
    assertThat(newStore.listCheckpoints().get()).isEmpty();

    appendEntries(LOG, 2);
    newStore.saveOffset("billing", LOG, 2).get();
    assertThat(otherStore.loadOffset("billing", LOG).get()).hasValue(2);
    assertThat(otherStore.listCheckpoints().get())
        .containsExactly(new CheckpointId("billing", LOG));
  }

  @Test
  void refusesToSaveOffsetOfFormerLogForNewLog() throws Exception {
    store.loadOffset("billing", LOG).get();
    adoptTopic();
    recreateTopic();
    store.listCheckpoints().get(); // The handshake reports the new topic generation.

    assertThatThrownBy(() -> store.saveOffset("billing", LOG, 7).get())
        .hasMessageContaining("expected logId=0");
    assertThat(otherStore.loadOffset("billing", LOG).get()).isEmpty();
  }

  @Test
  void omitsCheckpointsOfUnknownTopicsAndLogsFromList() throws Exception {
    store.saveOffset("billing", new LogName(LOG.topic(), 1), 7).get();
    adoptTopic();
    assertThat(store.listCheckpoints().get()).isEmpty();

    recreateTopic();
    assertThat(store.listCheckpoints().get()).isEmpty();
  }

  @Test
  void refusesToLoadForNewLogAfterUsingFormerLog() throws Exception {
    store.saveOffset("billing", LOG, 7).get();
    assertThat(store.loadOffset("billing", LOG).get()).hasValue(7);
    adoptTopic();
    recreateTopic();

    assertThatThrownBy(() -> store.loadOffset("billing", LOG).get())
        .hasMessageContaining("expected logId=0");
  }

  @Test
  void loadsTheCheckpointOfARecreatedTopicDespiteACachedLogId() throws Exception {
    server.changeCluster(fake -> fake.deleteTopic(LOG.topic()));
    recreateTopic();
    try (var newClient = ChainlogClient.connect(server.createOptions().build(), "new")) {
      new CheckpointStore(newClient).saveOffset("billing", LOG, 0).get();
    }

    assertThat(store.loadOffset("billing", LOG).get()).hasValue(0);
  }

  @Test
  void refusesAWriteThatWouldLeaveAGapInARegister() throws Exception {
    var topic = new CheckpointTopic(client, CheckpointStore.DEFAULT_TOPIC);

    assertThat(topic.writeRegister("a:group", 0, new byte[1], List.of()).get()).isTrue();
    assertThat(topic.writeRegister("a:group", 2, new byte[1], List.of()).get()).isFalse();
  }

  private static RegisterScan<byte[]> createPayloadScan(
      Predicate<String> isValueNeeded, long maxBytes) {
    return new RegisterScan<>(
        clientId -> true,
        (clientId, entry) -> isValueNeeded.test(clientId) ? entry.payload() : new byte[0],
        payload -> payload.length,
        maxBytes);
  }

  private void appendEntries(LogName log, int entryCount) {
    Stream.generate(() -> client.append(log, new byte[1]))
        .limit(entryCount)
        .toList()
        .forEach(result -> result.join().getOffsetOrThrow());
  }

  private void adoptTopic() {
    server.changeCluster(fake -> fake.renameTopic(LOG.topic(), "adopted-0"));
    client.dropConnections();
  }

  private void recreateTopic() {
    server.changeCluster(fake -> fake.createTopic(LOG.topic(), 1));
  }

  @Test
  void failsWithoutItsTopicOrWithAnAmbiguousName() {
    assertThatThrownBy(() -> new CheckpointStore(client, "absent").loadOffset("a", LOG).get())
        .hasMessageContaining("UNKNOWN_TOPIC");
    assertThatThrownBy(() -> store.loadOffset("a:b", LOG).get()).hasMessageContaining("name=a:b");
  }

  @Test
  void refusesAPositionOfAnotherLogThatIsPastTheEnd() throws Exception {
    ReadPosition position = client.read(LOG, 500, 1).get().entries().get(0).getNextPosition();
    var shortLog = new LogName(LOG.topic(), 1);

    assertThatThrownBy(() -> store.savePosition("reader", shortLog, position).get())
        .hasMessageContaining("offset=501 is past the end");
    assertThat(store.loadPosition("reader", shortLog).get()).isEmpty();
  }

  @Test
  void savesAPositionWhileItsLogIsUnavailable() throws Exception {
    ReadPosition position = client.read(LOG, 500, 1).get().entries().get(0).getNextPosition();
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.GetOffsetRange range && range.logId() == 0
                        ? FakeCluster.refuseRequest(request, ErrorCode.UNAVAILABLE)
                        : null);

    store.savePosition("reader", LOG, position).get();

    server.changeCluster(fake -> fake.script = request -> null);
    assertThat(otherStore.loadPosition("reader", LOG).get()).contains(position);
  }

  @Test
  void listsACheckpointThatLostEveryValueInATopicOfOneLog() throws Exception {
    server.changeCluster(fake -> fake.createTopic("single", 1));
    var singleLogStore = new CheckpointStore(client, "single");
    singleLogStore.saveOffset("reader", LOG, 5).get();
    singleLogStore.saveOffset("intact", LOG, 2).get();
    server.changeCluster(fake -> fake.getLog("single", 0).lostOffset = 0);

    assertThat(singleLogStore.listStatuses().get())
        .as("the listed checkpoints")
        .containsKey(new CheckpointId("reader", LOG));
  }
}
