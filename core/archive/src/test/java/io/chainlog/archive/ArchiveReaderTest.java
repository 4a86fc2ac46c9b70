package io.chainlog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.serve.ArchiveExecutor;
import io.chainlog.archive.serve.ArchiveReader;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.upload.LogUploader;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.cluster.archive.TimeSearchKey;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.testkit.ManualScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's reader, whose tasks run when the test says so. */
class ArchiveReaderTest extends ArchiveFixture implements ArchiveExecutor {
  private static final ArchiveReference REFERENCE =
      new ArchiveReference("s3://bucket", "events", 7, 0, 1, 0);
  private static final int MAX_BYTES = 16 << 20;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArchiveReader reader = new ArchiveReader(this, scheduler, MAX_BYTES);

  @Override
  public <T> void submitTask(
      String url, Function<ObjectStore, T> task, Consumer<ArchiveResult<T>> callback) {
    tasks.add(() -> callback.accept(ArchiveExecutor.runTask(() -> task.apply(store))));
  }

  @Test
  void prefetchesForASequentialReaderAndReadsEachByteOnce() {
    log.objectBytes = LogUploader.DEFAULT_OBJECT_BYTES;
    for (int index = 0; index < 400; index++) {
      log.appendBatch(100, _ -> "key", 1000);
    }
    log.uploadAll(store);
    long uploadBytes = store.getReadByteCount();
    var batches = new ArrayList<RecordBatch>();
    int waitCount = 0;

    for (long offset = 0; offset < log.getEndOffset(); offset = batches.getLast().getEndOffset()) {
      var results = new ArrayList<ArchiveResult<List<RecordBatch>>>();
      reader.readBatches(
          REFERENCE, new OffsetRange(offset, log.getEndOffset()), 300_000, results::add);
      waitCount += results.isEmpty() ? 1 : 0;
      runTasks();
      batches.addAll(getValue(results.getFirst()));
    }

    assertThat(batches).isEqualTo(log.batches);
    assertThat(waitCount).isEqualTo(2);
    assertThat(store.getReadByteCount() - uploadBytes).isLessThan(uploadBytes * 11 / 10);
  }

  @Test
  void servesNoObjectOfAnotherCopyOfTheLog() {
    log.appendBatches(100);
    var other = new ModelLog();
    var otherStore = new MemoryObjectStore();
    other.batches.addAll(log.batches.subList(0, 1));
    other.appendBatches(299);
    other.uploadAll(otherStore);
    log.appendBatches(200);
    log.uploadAll(store);
    ObjectName name = listNames(1).get(2);
    replaceObject(name.formatKey(), _ -> otherStore.deleteObject(name.formatKey()));

    assertThat(readBatch(name.firstOffset()))
        .asString()
        .contains("isCorrupt=true", name.formatKey(), "foreign");
    assertThat(getValue(readBatch(0))).containsExactly(log.batches.getFirst());
  }

  @Test
  void findsEachTimeAndAProducerTimestampThatIsAhead() {
    log.appendBatches(150);
    log.producerTimestampMs = 9_000_000;
    log.appendBatches(1);
    log.producerTimestampMs = 5;
    log.appendBatches(50);
    log.appendGap(10);
    log.appendBatches(200);
    log.uploadAll(store);

    long expectedOffset = 0;
    for (RecordBatch batch : log.batches) {
      if (!batch.isGap()) {
        assertThat(findTimestamp(batch.getTimestampMs(), false)).isEqualTo(expectedOffset);
        expectedOffset = batch.getEndOffset();
      }
    }
    assertThat(findTimestamp(9_000_000, false)).isEqualTo(log.getEndOffset());
    assertThat(findTimestamp(9_000_000, true)).isEqualTo(450);
    assertThat(findTimestamp(9_000_001, true)).isEqualTo(log.getEndOffset());
  }

  @Test
  void findsARisingRequestIdInFewObjects() {
    log.objectBytes = 1000;
    log.appendBatches(1000);
    log.uploadAll(store);
    long uploadBytes = store.getReadByteCount();

    assertThat(getValue(findRequest("client-1", 301))).isEqualTo(301);
    assertThat(store.getReadByteCount() - uploadBytes).isLessThan(uploadBytes / 50);
    for (int offset = 0; offset < 3000; offset += 7) {
      assertThat(getValue(findRequest("client-" + offset % 3, offset))).isEqualTo(offset);
    }
  }

  @Test
  void scansInStepsForARequestIdThatIsOutOfOrder() {
    log.objectBytes = 1000;
    log.nextRequestId = 5000;
    log.appendBatches(1);
    log.nextRequestId = 3;
    log.appendBatches(200);
    log.uploadAll(store);

    assertThat(findRequest("client-1", 5001)).asString().contains("continues");
    assertThat(finishSearch("client-1", 5001)).isEqualTo(1);
    assertThat(finishSearch("client-1", 5002)).isEqualTo(-1);
  }

  @Test
  void findsManyRandomRequestIdsInOneScan() {
    log.objectBytes = 20_000;
    var random = new Random(1);
    for (int index = 0; index < 5000; index++) {
      log.nextRequestId = random.nextLong(Long.MAX_VALUE / 2);
      log.appendBatches(1);
    }
    log.uploadAll(store);
    long startBytes = store.getReadByteCount();
    assertThat(finishSearch("client-0", log.listEntries().getFirst().getRequestId())).isZero();
    long scanBytes = store.getReadByteCount() - startBytes;
    var waiting = new ArrayList<>(log.listEntries().subList(1, 101));

    for (int round = 0; round < 20; round++) {
      for (LogEntry entry : List.copyOf(waiting)) {
        reader.findRequest(
            REFERENCE,
            List.of(getRange()),
            entry.getClientId().getBytes(UTF_8),
            entry.getRequestId(),
            result -> {
              if (result instanceof ArchiveResult.Success<Long>(Long offset)) {
                assertThat(offset).isEqualTo(entry.getOffset());
                waiting.remove(entry);
              }
            });
      }
      runTasks();
    }

    assertThat(waiting).isEmpty();
    assertThat(store.getReadByteCount() - startBytes).isLessThan(4 * scanBytes);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "20, false", "-1, false", "0, true", "20, true", "-1, true"})
  void findsARequestAfterTheRepairOfItsObject(int objectIndex, boolean isDamaged) {
    log.objectBytes = 1000;
    log.appendBatches(200);
    log.uploadAll(store);
    List<ObjectName> names = listNames(1);
    ObjectName name = names.get(Math.floorMod(objectIndex, names.size()));
    long offset = name.firstOffset();
    String clientId = "client-" + offset % 3;
    byte[] bytes = store.deleteObject(name.formatKey());
    if (isDamaged) {
      store.createObject(name.formatKey(), List.of(flipBit(bytes, bytes.length - 1)));
    }

    var results = new ArrayList<ArchiveResult<Long>>();
    for (int step = 0; step < 20; step++) {
      results.add(findRequest(clientId, offset));
    }
    assertThat(results).hasOnlyElementsOfType(ArchiveResult.Failure.class);
    assertThat(results.getLast()).asString().contains(name.formatKey(), "isCorrupt=false");
    assertThat(finishSearch("client-0", 30)).isEqualTo(30);

    if (isDamaged) {
      store.deleteObject(name.formatKey());
    }
    store.createObject(name.formatKey(), List.of(bytes));
    scheduler.advanceMillis(11_000);
    assertThat(finishSearch(clientId, offset)).isEqualTo(offset);
  }

  @Test
  void repeatsASearchThatHasSkippedAMissingObject() {
    log.appendBatches(200);
    log.uploadAll(store);
    ObjectName name = listNames(1).get(1);
    var range = new OffsetRange(1, log.getEndOffset());
    Consumer<Consumer<ArchiveResult<Long>>> search =
        callback -> reader.findObjectStart(REFERENCE, range, callback);
    byte[] bytes = store.deleteObject(name.formatKey());
    assertThat(getValue(awaitResult(search))).isGreaterThan(name.firstOffset());

    store.createObject(name.formatKey(), List.of(bytes));
    scheduler.advanceMillis(11_000);

    assertThat(getValue(awaitResult(search))).isEqualTo(name.firstOffset());
  }

  @Test
  void listsTheEpochsAroundAMissingObject() {
    var expected = new ArrayList<LogPosition>();
    for (long epoch : List.of(1, 2, 5, 9)) {
      log.historyId = epoch;
      expected.add(new LogPosition(epoch, log.getEndOffset()));
      log.appendBatches(epoch == 2 ? 1 : 200);
    }
    log.historyId = 1;
    log.uploadAll(store);
    store.deleteObject(openLog().getObject(900).getName().formatKey());

    assertThat(
            getValue(
                this.<List<LogPosition>>awaitResult(
                    callback -> reader.listEpochs(REFERENCE, getRange(), callback))))
        .isEqualTo(expected);
  }

  @Test
  void searchesRecentObjectsWhileOldOnesAreOffline() {
    for (int index = 0; index < 8; index++) {
      log.appendBatches(1);
      log.uploadAll(store);
    }
    listNames(1).subList(0, 5).forEach(name -> store.setOffline(name.formatKey()));

    assertThat(getValue(findRequest("client-0", 18))).isEqualTo(18);
    assertThat(findTimestamp(log.batches.get(7).getTimestampMs(), false)).isEqualTo(21);
    assertThat(findRequest("client-0", 3)).asString().contains("isCorrupt=false", "offline");
    assertThatThrownBy(() -> scanLog(new ScanRange(ScanRange.OLDEST, 1, Long.MAX_VALUE, null)))
        .hasMessageContaining("offline");
  }

  private OffsetRange getRange() {
    return new OffsetRange(0, log.getEndOffset());
  }

  private ArchiveResult<List<RecordBatch>> readBatch(long offset) {
    return awaitResult(
        callback ->
            reader.readBatches(REFERENCE, new OffsetRange(offset, offset + 1), 1, callback));
  }

  private long findTimestamp(long timestampMs, boolean includesProducerTimestamps) {
    var key = new TimeSearchKey(timestampMs, includesProducerTimestamps);
    return getValue(
        this.<Long>awaitResult(
            callback -> reader.findTimestamp(REFERENCE, getRange(), key, callback)));
  }

  private ArchiveResult<Long> findRequest(String clientId, long requestId) {
    return awaitResult(
        callback ->
            reader.findRequest(
                REFERENCE, List.of(getRange()), clientId.getBytes(UTF_8), requestId, callback));
  }

  private long finishSearch(String clientId, long requestId) {
    for (int step = 0; step < 20; step++) {
      findRequest(clientId, requestId);
    }
    return getValue(findRequest(clientId, requestId));
  }

  private <T> ArchiveResult<T> awaitResult(Consumer<Consumer<ArchiveResult<T>>> call) {
    var results = new ArrayList<ArchiveResult<T>>();
    call.accept(results::add);
    runTasks();
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static <T> T getValue(ArchiveResult<T> result) {
    assertThat(result).isInstanceOf(ArchiveResult.Success.class);
    return ((ArchiveResult.Success<T>) result).value();
  }
}
