package io.chainlog.client.queue;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DiskQueueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  private final LoopbackServer server = new LoopbackServer();
  private final List<AppendResult> results = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopServer() {
    server.close();
  }

  private DiskQueue openQueue() throws IOException {
    return DiskQueue.open(directory, 20 << 20, server.createOptions().build(), "t", results::add);
  }

  private void setOffline(boolean isOffline) {
    server.changeCluster(
        fake ->
            fake.script =
                request -> isOffline ? refuseRequest(request, ErrorCode.UNAVAILABLE) : null);
  }

  private List<Long> enqueueOffline(String... payloads) throws IOException {
    setOffline(true);
    var requestIds = new ArrayList<Long>();
    try (DiskQueue queue = openQueue()) {
      for (String payload : payloads) {
        requestIds.add(queue.enqueueEvent(LOG, payload.getBytes(UTF_8)));
      }
    }
    return requestIds;
  }

  private void sendAll(String... payloads) throws Exception {
    setOffline(false);
    try (DiskQueue queue = openQueue()) {
      for (String payload : payloads) {
        queue.enqueueEvent(LOG, payload.getBytes(UTF_8));
      }
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(queue.getPendingBytes()).isZero();
    }
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".events")).sorted().toList();
    }
  }

  @Test
  void sendsEventsFromBeforeRestartsWithTheirOriginalIds() throws Exception {
    List<Long> requestIds = enqueueOffline("a", "b");
    requestIds.addAll(enqueueOffline("c"));
    sendAll();

    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
    assertThat(results).extracting(AppendResult::requestId).isEqualTo(requestIds);
  }

  @Test
  void appendsOnceWhenPowerLossUndoesTheRecordOfDelivery() throws Exception {
    sendAll("a", "b");
    Files.write(directory.resolve("progress"), new byte[] {1, 2, 3});
    sendAll("c");

    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
    assertThat(results).extracting(AppendResult::offset).containsExactly(0L, 1L, 0L, 1L, 2L);
  }

  @Test
  void keepsAnUndeliverableEventAndContinues() throws Exception {
    String oversized = "x".repeat(FakeCluster.MAX_PAYLOAD_BYTES + 1);
    sendAll("a", oversized, "b");

    assertThat(server.getPayloads()).containsExactly("a", "b");
    assertThat(results.get(1).errorCode()).isEqualTo(ErrorCode.PAYLOAD_TOO_LARGE);
    assertThat(directory.resolve("undeliverable/" + results.get(1).requestId() + ".payload"))
        .hasContent(oversized);
  }

  @Test
  void retriesInOrderAfterARefusalThatAnOperatorCanCorrect() throws Exception {
    enqueueOffline("a", "b", "c");
    var attemptCount = new AtomicInteger();
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append && attemptCount.incrementAndGet() <= 2
                        ? refuseRequest(request, ErrorCode.PERMISSION_DENIED)
                        : null);
    try (DiskQueue queue = openQueue()) {
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }

    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
  }

  @Test
  void refusesEventsAtItsLimitAndFreesSentSegments() throws Exception {
    String[] payloads = Collections.nCopies(20, "x".repeat(1_000_000)).toArray(String[]::new);
    enqueueOffline(payloads);
    assertThatThrownBy(() -> enqueueOffline(payloads[0])).hasMessageContaining("maxBytes");

    sendAll();

    assertThat(server.getPayloads()).hasSize(20);
    assertThat(listSegments()).hasSize(1);
  }

  @Test
  void refusesADirectoryInUseOrOfAnotherClientId() throws Exception {
    try (DiskQueue queue = openQueue()) {
      assertThatThrownBy(this::openQueue).hasMessageContaining("in use");
      assertThat(queue.getPendingBytes()).isZero();
    }
    assertThatThrownBy(
            () -> DiskQueue.open(directory, 1, server.createOptions().build(), "u", results::add))
        .hasMessageContaining("clientId=t");
    sendAll("a");
  }

  @Test
  void opensADirectoryOfTheFirstRelease() throws Exception {
    copyFiles(Path.of(getClass().getResource("/queue-1.0.0").toURI()), directory);
    List<Long> requestIds = List.of(1799415660662000L, 1799415660662034L, 1799415660662068L);
    // The old process had appended its first event, and had not received the acknowledgement.
    try (var client = ChainlogClient.connect(server.createOptions().build(), "t")) {
      client.appendAndWait(LOG, requestIds.get(0), "a".getBytes(UTF_8)).getOffsetOrThrow();
    }

    sendAll("d");

    assertThat(server.getPayloads()).containsExactly("a", "b", "c", "d");
    assertThat(results.subList(0, 3)).extracting(AppendResult::requestId).isEqualTo(requestIds);
  }

  @Test
  void storesNewEventsAfterItsDirectoryIsRestoredFromABackup(@TempDir Path backup)
      throws Exception {
    enqueueOffline("pending");
    copyFiles(directory, backup);
    sendAll("scan", "scan");

    directory = backup;
    sendAll("scan", "other");

    assertThat(server.getPayloads()).containsExactly("pending", "scan", "scan", "scan", "other");
  }

  @Test
  void storesAnEventOnceWhenAnotherProcessHasUsedItsId(@TempDir Path backup) throws Exception {
    long requestId = enqueueOffline("scan", "next").get(0);
    setOffline(false);
    try (var client = ChainlogClient.connect(server.createOptions().build(), "t")) {
      client.appendAndWait(LOG, requestId, "scan".getBytes(UTF_8)).getOffsetOrThrow();
    }

    copyFiles(directory, backup);
    sendAll();
    directory = backup;
    sendAll();

    assertThat(server.getPayloads()).containsExactly("scan", "scan", "next");
  }

  @Test
  void resendsAnUndeliverableEventOnceWithItsKeyAndHeaders() throws Exception {
    NewEntry entry =
        NewEntry.of(new LogName(LOG.topic(), 99), "a".getBytes(UTF_8))
            .withKey(new byte[] {-1, 10, '='})
            .withProducerTimestampMs(1234)
            .withHeaders(List.of(Header.ofText("site", "Zürich"), new Header("flag", null)));
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(entry);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }

    try (DiskQueue queue = openQueue()) {
      UndeliverableEvent event = queue.listUndeliverableEvents().get(0);
      assertThat(event.errorCode()).isEqualTo(ErrorCode.UNKNOWN_LOG);
      assertThat(event.entry().destination()).isEqualTo(entry.destination());
      queue.resendEvent(event, LOG);
      queue.resendEvent(event, LOG);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(queue.listUndeliverableEvents()).isEmpty();
    }

    assertThat(server.getPayloads()).containsExactly("a");
    byte[] stored = server.inspectCluster(fake -> fake.getLog(LOG.topic(), 0).entries.get(0));
    assertThat(EntryFormat.decodeExtension(stored, 0).key()).isEqualTo(entry.extension().key());
    assertThat(EntryFormat.decodeExtension(stored, 0).headers())
        .isEqualTo(entry.extension().headers());
    assertThat(EntryFormat.decodeExtension(stored, 0).producerTimestampMs()).isEqualTo(1234);
  }

  @Test
  void continuesAfterAListenerErrorAndInterrupts() throws Exception {
    Consumer<AppendResult> listener =
        result -> {
          Thread.currentThread().interrupt();
          throw new AssertionError("listener failure");
        };
    try (DiskQueue queue =
        DiskQueue.open(directory, 20 << 20, server.createOptions().build(), "t", listener)) {
      for (int index = 0; index < 5; index++) {
        Thread.currentThread().interrupt();
        queue.enqueueEvent(LOG, new byte[600_000]);
        assertThat(Thread.interrupted()).isTrue();
      }
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }

    assertThat(server.getPayloads()).hasSize(5);
  }

  @Test
  void sendsMoreThanItsLimitToOtherLogsWhileOneLogAndOneTopicAreUnavailable() throws Exception {
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append append && append.logId() == 0
                        ? refuseRequest(request, ErrorCode.UNAVAILABLE)
                        : null);
    var expectedPayloads = new ArrayList<String>();
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(new LogName("later", 0), new byte[1]);
      for (int index = 1; index <= 100; index++) {
        expectedPayloads.add("event-" + index);
        queue.enqueueEvent(LOG, ("event-" + index).getBytes(UTF_8));
        queue.enqueueEvent(new LogName(LOG.topic(), 1), new byte[300_000]);
        while (results.size() < index) {
          assertThat(queue.waitUntilSent(Duration.ofMillis(1))).isFalse();
        }
      }
    }
    assertThat(listSegments().stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThan(5 << 20);

    server.changeCluster(fake -> fake.createTopic("later", 1));
    sendAll();

    assertThat(server.getPayloads()).isEqualTo(expectedPayloads);
    assertThat(server.<Integer>inspectCluster(fake -> fake.getLog(LOG.topic(), 1).entries.size()))
        .isEqualTo(100);
    assertThat(server.<Integer>inspectCluster(fake -> fake.getLog("later", 0).entries.size()))
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsEachLogsOrderThroughRefusalsAndRestarts(long seed) throws Exception {
    var random = new Random(seed);
    var serverRandom = new Random(seed);
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append && serverRandom.nextInt(60) == 0
                        ? refuseRequest(request, ErrorCode.PERMISSION_DENIED)
                        : null);
    var expectedIds = new HashMap<Integer, List<Long>>();
    for (int restart = 0; restart < 4; restart++) {
      try (DiskQueue queue = openQueue()) {
        for (int index = 0; index < 150; index++) {
          int logIndex = Math.min(3, random.nextInt(8));
          long requestId =
              queue.enqueueEvent(
                  new LogName(LOG.topic(), logIndex), new byte[random.nextInt(60_000)]);
          expectedIds.computeIfAbsent(logIndex, unused -> new ArrayList<>()).add(requestId);
        }
      }
    }

    sendAll();

    expectedIds.forEach(
        (logIndex, requestIds) ->
            assertThat(
                    server.<List<Long>>inspectCluster(
                        fake -> fake.getLog(LOG.topic(), logIndex).getRequestIds()))
                .isEqualTo(requestIds));
  }

  /** A topic with another key hash than CRC32C selects the log from the bytes of the key. */
  @Test
  void keepsADestinationKeyThatDiffersFromTheStoredKey() throws Exception {
    Destination destination = Destination.ofKey(LOG.topic(), "parcel-1");
    byte[] oversized = new byte[FakeCluster.MAX_PAYLOAD_BYTES + 1];
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(NewEntry.of(destination, oversized).withKey(new byte[] {7}));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();

      NewEntry kept = queue.listUndeliverableEvents().get(0).entry();
      assertThat(kept.destination()).isEqualTo(destination);
      assertThat(kept.extension().key()).containsExactly(7);
    }
  }

  @Test
  void opensADirectoryOfFormatVersion2() throws Exception {
    copyFiles(Path.of(getClass().getResource("/queue-c7801336").toURI()), directory);
    try (DiskQueue queue = openQueue()) {
      queue.resendEvent(queue.listUndeliverableEvents().get(0), LOG);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }
    assertThat(server.getPayloads()).containsExactly("a", "b", "kept");
  }

  @Test
  void deletesSentSegmentsWhileAWriteFailsAndRetriesThatWrite() throws Exception {
    enqueueOffline("a");
    enqueueOffline("b");
    List<Path> segments = listSegments();
    enqueueOffline("c");
    Files.write(segments.get(1), new byte[9]);
    Path conflictingFile = Files.createFile(directory.resolve("undeliverable"));
    setOffline(false);
    try (DiskQueue queue = openQueue()) {
      while (Files.exists(segments.get(0))) {
        Thread.sleep(10);
      }
      assertThatThrownBy(() -> queue.waitUntilSent(Duration.ZERO))
          .hasMessageContaining("disk failure");
      Files.delete(conflictingFile);
      queue.dismissDamage(queue.listDamage().get(0));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }
    assertThat(server.getPayloads()).containsExactly("a", "c");
  }

  private void refuseLargeEvents(ErrorCode code) {
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append append && append.entry().length > 1000
                        ? refuseRequest(request, code)
                        : null);
  }

  private void waitForResult(long requestId) throws InterruptedException {
    while (results.stream().noneMatch(result -> result.requestId() == requestId)) {
      Thread.sleep(10);
    }
  }

  private void waitForResultCount(int resultCount) throws InterruptedException {
    while (results.size() < resultCount) {
      Thread.sleep(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsLaterEventsWhileAnUndeliverableOneCannotBeWritten(boolean isReopened) throws Exception {
    Files.createFile(directory.resolve("undeliverable"));
    refuseLargeEvents(ErrorCode.PAYLOAD_TOO_LARGE);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, new byte[2000]);
      queue.enqueueEvent(LOG, "b".getBytes(UTF_8));
      waitForResultCount(2);

      assertThat(server.getPayloads()).containsExactly("b");
      if (!isReopened) {
        Files.delete(directory.resolve("undeliverable"));
        assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      }
    }
    if (isReopened) {
      Files.delete(directory.resolve("undeliverable"));
    }
    sendAll("c");

    assertThat(server.getPayloads()).containsExactly("b", "c");
    try (DiskQueue queue = openQueue()) {
      assertThat(queue.listUndeliverableEvents())
          .map(event -> event.entry().payload().length)
          .containsExactly(2000);
    }
  }

  @Test
  void keepsUnsavedRefusalThroughCompaction() throws Exception {
    Files.createFile(directory.resolve("undeliverable"));
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, new byte[1 << 19]);
      queue.enqueueEvent(new LogName(LOG.topic(), 999), "refused".getBytes(UTF_8));
      Path firstSegment = listSegments().get(0);
      for (int index = 0; index < 5; index++) {
        queue.enqueueEvent(LOG, new byte[1 << 20]);
      }
      while (Files.size(firstSegment) > 1000) {
        Thread.sleep(10);
      }
      Files.delete(directory.resolve("undeliverable"));

      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(queue.getPendingBytes()).isZero();
      assertThat(queue.listUndeliverableEvents())
          .map(event -> new String(event.entry().payload(), UTF_8))
          .containsExactly("refused");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherSendsNorSavesARefusedEventAgainAfterARestart(boolean isResent) throws Exception {
    refuseLargeEvents(ErrorCode.PAYLOAD_TOO_LARGE);
    var missingLog = new LogName("missing", 0);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(missingLog, new byte[1]);
      queue.enqueueEvent(LOG, new byte[2000]);
      queue.enqueueEvent(LOG, "b".getBytes(UTF_8));
      waitForResultCount(2);
      if (isResent) {
        queue.resendEvent(queue.listUndeliverableEvents().get(0), missingLog);
      } else {
        setOffline(false);
      }
    }
    try (DiskQueue queue = openQueue()) {
      long requestId = queue.enqueueEvent(LOG, "c".getBytes(UTF_8));
      waitForResult(requestId);

      assertThat(server.getPayloads()).containsExactly("b", "c");
      assertThat(queue.listUndeliverableEvents()).hasSize(isResent ? 0 : 1);
      assertThat(results).filteredOn(result -> !result.isAcknowledged()).hasSize(1);
    }
  }

  @Test
  void sendsNoAcknowledgedEventAgainWhileAnEarlierOneWaits() throws Exception {
    long acknowledgedId;
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(new LogName("missing", 0), "waiting".getBytes(UTF_8));
      acknowledgedId = queue.enqueueEvent(LOG, "a".getBytes(UTF_8));
      waitForResult(acknowledgedId);
    }
    server.changeCluster(fake -> fake.createTopic("missing", 1));
    sendAll("b");

    assertThat(results).hasSize(3).map(AppendResult::requestId).containsOnlyOnce(acknowledgedId);
    assertThat(server.<List<String>>inspectCluster(fake -> fake.getLog("missing", 0).getPayloads()))
        .containsExactly("waiting");
  }

  @Test
  void finishesMarkedEventsWithoutResolvingTheirTopic() throws Exception {
    long waitingBytes;
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(new LogName("missing", 0), new byte[1]);
      waitingBytes = queue.getPendingBytes();
      queue.enqueueEvent(LOG, new byte[1000]);
      queue.enqueueEvent(new LogName(LOG.topic(), 999), new byte[1000]);
      waitForResultCount(2);
    }
    setOffline(true);

    try (DiskQueue queue = openQueue()) {
      while (queue.getPendingBytes() > waitingBytes) {
        Thread.sleep(10);
      }
      assertThat(queue.getPendingBytes()).isEqualTo(waitingBytes);
    }
  }

  @Test
  void deletesFinishedSegmentAfterAnUnsavedRefusal() throws Exception {
    Files.createFile(directory.resolve("undeliverable"));
    setOffline(true);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(new LogName(LOG.topic(), 999), new byte[1 << 20]);
      queue.enqueueEvent(LOG, new byte[1 << 20]);
      queue.enqueueEvent(LOG, new byte[1]);
      List<Path> segments = listSegments();
      setOffline(false);

      while (Files.exists(segments.get(1))) {
        Thread.sleep(10);
      }
      assertThat(listSegments()).containsExactly(segments.get(0), segments.get(2));
    }
  }

  @Test
  void listsARefusedEventThatCannotBeCopied() throws Exception {
    try (DiskQueue queue = openQueue()) {
      setOffline(true);
      long requestId = queue.enqueueEvent(new LogName(LOG.topic(), 999), new byte[1]);
      Files.createDirectories(
          directory.resolve("undeliverable/" + requestId + ".payload.tmp/child"));
      setOffline(false);
      waitForResultCount(1);

      assertThat(queue.listUndeliverableEvents()).as("listed events").hasSize(1);
    }
  }

  @Test
  void listsNoEventAgainThatTheListenerResentBeforeClosing() throws Exception {
    var openedQueue = new CompletableFuture<DiskQueue>();
    var closure = new CompletableFuture<Void>();
    Consumer<AppendResult> listener =
        result -> {
          try (DiskQueue queue = openedQueue.join()) {
            queue.resendEvent(queue.listUndeliverableEvents().get(0), LOG);
          } catch (IOException e) {
            closure.completeExceptionally(e);
          }
          closure.complete(null);
        };
    openedQueue.complete(
        DiskQueue.open(directory, 1 << 20, server.createOptions().build(), "t", listener));
    openedQueue.join().enqueueEvent(new LogName(LOG.topic(), 999), "a".getBytes(UTF_8));
    closure.get();
    sendAll();

    try (DiskQueue queue = openQueue()) {
      assertThat(queue.listUndeliverableEvents()).isEmpty();
    }
    assertThat(server.getPayloads()).containsExactly("a");
  }

  @Test
  void keepsTheAlternateIdOfAResendThatTheLogHasTrimmed() throws Exception {
    enqueueOffline("x".repeat(2000));
    refuseLargeEvents(ErrorCode.REQUEST_EXPIRED);
    try (DiskQueue queue = openQueue()) {
      waitForResultCount(1);

      long alternateId = queue.resendEvent(queue.listUndeliverableEvents().get(0));
      waitForResultCount(2);

      assertThat(results.get(1).requestId()).isEqualTo(alternateId);
      assertThat(results.get(1).errorCode()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }
  }

  @Test
  void keepsTheRequestIdOfAResendThatTheLogHasTrimmed() throws Exception {
    refuseLargeEvents(ErrorCode.PAYLOAD_TOO_LARGE);
    try (DiskQueue queue = openQueue()) {
      long requestId = queue.enqueueEvent(LOG, new byte[2000]);
      waitForResultCount(1);
      server.changeCluster(
          fake ->
              fake.script =
                  request ->
                      request instanceof Request.Append append
                              && EntryFormat.getRequestId(append.entry(), 0) == requestId
                          ? refuseRequest(request, ErrorCode.REQUEST_EXPIRED)
                          : null);

      queue.resendEvent(queue.listUndeliverableEvents().get(0));
      waitForResultCount(2);

      assertThat(results.get(1).errorCode()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
      assertThat(server.getPayloads()).isEmpty();
    }
  }

  @Test
  void releasesItsReservedSpaceForAWriteThatFails() throws Exception {
    enqueueOffline("a");
    Path file = directory.resolve("reserve");
    assertThat(Files.size(file)).isGreaterThan(1 << 20);
    new QueueReserve(directory, 20 << 20).runWrite(() -> Files.createFile(file));
    assertThat(file).isEmptyFile();
  }

  @Test
  void opensFormat1WhileItsConversionCannotBeWritten() throws Exception {
    Files.writeString(directory.resolve("identity"), "format=1 clientId=t");
    // The write of the temporary file then fails, as it does on a full disk.
    Files.createDirectories(directory.resolve("identity.tmp/child"));

    assertThatNoException().isThrownBy(() -> openQueue().close());
    assertThat(directory.resolve("identity")).hasContent("format=4 clientId=t");
  }

  @Test
  void givesUpAnInvalidEvent() throws Exception {
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append
                        ? refuseRequest(request, ErrorCode.INVALID_ARGUMENT)
                        : null);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, new byte[1]);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(queue.listUndeliverableEvents())
          .map(UndeliverableEvent::errorCode)
          .containsExactly(ErrorCode.INVALID_ARGUMENT);
    }
  }

  @Test
  void listsOnlyIntactUndeliverableEvents() throws Exception {
    var absentLog = new LogName(LOG.topic(), 99);
    try (DiskQueue queue = openQueue()) {
      long damagedId = queue.enqueueEvent(absentLog, "weight=1200".getBytes(UTF_8));
      long missingId = queue.enqueueEvent(absentLog, new byte[1]);
      long intactId = queue.enqueueEvent(absentLog, new byte[1]);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      Files.writeString(
          directory.resolve("undeliverable/" + damagedId + ".payload"), "weight=9200");
      assertThat(queue.listUndeliverableEvents()).hasSize(2);
      Files.delete(directory.resolve("undeliverable/" + missingId + ".payload"));
      assertThat(queue.listUndeliverableEvents())
          .map(event -> event.entry().requestId())
          .containsExactly(intactId);
      assertThat(queue.listDamage()).hasSize(2);
    }
  }

  private void recreateTopic() {
    server.changeCluster(
        fake -> {
          fake.deleteTopic(LOG.topic());
          fake.createTopic(LOG.topic(), 1);
        });
  }

  @Test
  void keepsEventsOfADeletedTopicFromItsSuccessorAfterRestarts() throws Exception {
    sendAll("sent");
    enqueueOffline("old");
    recreateTopic();
    sendAll("new");
    Files.delete(directory.resolve("progress"));
    sendAll();

    assertThat(server.getPayloads()).containsExactly("new");
    try (DiskQueue queue = openQueue()) {
      UndeliverableEvent event = queue.listUndeliverableEvents().get(0);
      assertThat(event.errorCode()).isEqualTo(ErrorCode.UNKNOWN_TOPIC);
      assertThat(event.entry().payload()).asString(UTF_8).isEqualTo("old");
      queue.resendEvent(event);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }
    assertThat(server.getPayloads()).containsExactly("new", "old");
  }

  @Test
  void keepsEventsOfADeletedTopicFromItsSuccessorWhileOpen() throws Exception {
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, "sent".getBytes(UTF_8));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      setOffline(true);
      queue.enqueueEvent(LOG, "old".getBytes(UTF_8));
      queue.enqueueEvent(Destination.ofKey(LOG.topic(), "key"), "old".getBytes(UTF_8));
      recreateTopic();
      setOffline(false);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      queue.enqueueEvent(LOG, "new".getBytes(UTF_8));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();

      assertThat(queue.listUndeliverableEvents()).hasSize(2);
    }
    assertThat(server.getPayloads()).containsExactly("new");
    assertThat(results).hasSize(4);
  }

  @Test
  void sendsAllEventsInOrderToATopicThatWasOnlyTemporarilyUnknown() throws Exception {
    var lookupCount = new AtomicInteger();
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, "a".getBytes(UTF_8));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      server.changeCluster(
          fake ->
              fake.script =
                  request ->
                      request instanceof Request.Append
                              || (request instanceof Request.GetTopic
                                  && lookupCount.incrementAndGet() > 0)
                          ? refuseRequest(request, ErrorCode.UNKNOWN_TOPIC)
                          : null);
      queue.enqueueEvent(LOG, "b".getBytes(UTF_8));
      while (lookupCount.get() == 0) {
        assertThat(queue.waitUntilSent(Duration.ofMillis(1))).isFalse();
      }
      queue.enqueueEvent(LOG, "c".getBytes(UTF_8));
      assertThat(queue.waitUntilSent(Duration.ofMillis(50))).isFalse();
      setOffline(false);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }
    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
  }

  static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.toList()) {
        Path copy = Files.copy(file, target.resolve(file.getFileName()));
        if (Files.isDirectory(file)) {
          copyFiles(file, copy);
        }
      }
    }
  }

  @Test
  void appendsNewEventsAcrossRestartsToALogThatRefusesLowerIds() throws Exception {
    sendAll("a");
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      List<Long> requestIds = enqueueOffline("b");
      refuseIdsUpTo(results.get(results.size() - 1).requestId());
      try (DiskQueue queue = openQueue()) {
        assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      }

      assertThat(results.get(results.size() - 1).requestId()).isEqualTo(requestIds.get(0));
      assertThat(results).allMatch(AppendResult::isAcknowledged);
    }
  }

  @Test
  void continuesAboveTheIdsOfADeviceWhoseClockWasAhead() throws Exception {
    long highestId = (1L << 62) + (1L << 60);
    refuseIdsUpTo(highestId);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, "a".getBytes(UTF_8));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(queue.enqueueEvent(LOG, "b".getBytes(UTF_8))).isGreaterThan(highestId);
    }
    assertThat(enqueueOffline("c").get(0)).isGreaterThan(highestId);
    sendAll();

    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
  }

  private void refuseIdsUpTo(long highestId) {
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append append
                            && EntryFormat.getRequestId(append.entry(), 0) <= highestId
                        ? refuseRequest(request, ErrorCode.REQUEST_UNDECIDABLE)
                        : null);
  }
}
