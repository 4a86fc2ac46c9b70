package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.TestBatches.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** One seed of random changes, crashes and damage, checked against {@link LogModel}. */
final class ModelRun {
  /** The last two share a hint tag. */
  private static final int[] LOG_IDS = {0, 7, 7 + (1 << 16)};

  private final StoreFixture fixture;
  private final Random random;
  private final boolean damagesFiles;

  /** The models of all logs after each change of the ordered stream. */
  private final List<List<LogModel>> states = new ArrayList<>();

  /** The logs whose end a truncation or a crash has moved, so that their epoch is over. */
  private final Set<Integer> logsNeedingMarker = new HashSet<>();

  private final long[] trimOffsets = new long[LOG_IDS.length];
  private int syncingStateIndex;
  private int durableStateIndex;
  private long lastEpoch;
  private long requestCount;

  ModelRun(long seed, boolean damagesFiles) {
    this.fixture = new StoreFixture(seed, StorageOptions.createTinyOptions(new Random(~seed)));
    this.random = fixture.random;
    this.damagesFiles = damagesFiles;
    states.add(List.of(LogModel.EMPTY, LogModel.EMPTY, LogModel.EMPTY));
    fixture.roundStartHandler = () -> syncingStateIndex = states.size() - 1;
    fixture.syncHandler = () -> durableStateIndex = syncingStateIndex;
  }

  void runSeed() throws IOException {
    for (int phase = 0; phase < 6; phase++) {
      for (int step = random.nextInt(150); step > 0; step--) {
        applyRandomStep(random.nextInt(LOG_IDS.length));
        assertThat(fixture.failures).isEmpty();
      }
      boolean damaged = damagesFiles && damageRandomFile();
      for (int crashCount = random.nextInt(3); crashCount > 0; crashCount--) {
        crashAndRecover(damaged);
      }
      if (damaged || random.nextBoolean()) {
        repairAndVerify();
      }
    }
    repairAndVerify();
  }

  private void applyRandomStep(int index) {
    LogStore log = getLog(index);
    LogModel model = getModel(index);
    int choice = random.nextInt(100);
    if (choice < 40) {
      RecordBatch record = createRecord(index, model);
      log.appendBatch(record);
      setModel(index, model.addRecord(record));
    } else if (choice < 58) {
      log.commitTo(drawPosition(model, log.getCommitOffset()).offset());
    } else if (choice < 62) {
      LogPosition position = drawPosition(model, log.getCommitOffset());
      log.truncateAfter(position);
      assertThat(log.getDurablePosition()).isLessThanOrEqualTo(position);
      setModel(index, model.truncateAfter(position));
      logsNeedingMarker.add(index);
    } else if (choice < 65) {
      skipRecords(index);
    } else if (choice < 72) {
      List<RecordBatch> batches = model.listBatches(0, log.getCommitOffset());
      int from = random.nextInt(batches.size() + 1);
      log.fillBatches(batches.subList(from, Math.min(batches.size(), from + 9)), () -> {});
    } else if (choice < 74) {
      trimLog(index);
    } else if (choice < 75 && random.nextInt(3) == 0) {
      fixture.store.deleteLog(LOG_IDS[index]);
      setModel(index, LogModel.EMPTY);
      trimOffsets[index] = 0;
    } else if (choice < 78) {
      model.importRequestIds(fixture, log, random.nextBoolean());
    } else if (choice < 85) {
      startCheckedOperations(index);
    } else {
      fixture.runFor(random.nextInt(10) == 0 ? random.nextInt(2000) : random.nextInt(4));
    }
    assertThat(getModel(index).matchesLog(getLog(index))).isTrue();
    getModel(index).verifyMissingRanges(getLog(index));
  }

  private RecordBatch createRecord(int index, LogModel model) {
    LogPosition end = model.getEndPosition();
    if (logsNeedingMarker.remove(index) || end.epoch() == 0 || random.nextInt(20) == 0) {
      return RecordBatch.createMarker(++lastEpoch, end.offset());
    }
    List<Entry> entries =
        IntStream.rangeClosed(0, random.nextInt(4))
            .mapToObj(
                _ ->
                    new Entry(
                        "client-" + random.nextInt(9), requestCount++ ^ 63, random.nextInt(90)))
            .toList();
    return TestBatches.createBatch(end.epoch(), end.offset(), entries);
  }

  private LogPosition drawPosition(LogModel model, long lowestOffset) {
    List<LogPosition> positions =
        model.records().stream()
            .map(LogModel::getPositionAfter)
            .filter(position -> position.offset() >= lowestOffset)
            .toList();
    return positions.isEmpty() ? LogPosition.ZERO : positions.get(random.nextInt(positions.size()));
  }

  private void skipRecords(int index) {
    LogModel model = getModel(index);
    var steps = new ArrayList<LogModel>();
    for (int count = random.nextInt(30);
        count >= 0 || model.records().getLast().isMarker();
        count--) {
      model = model.addRecord(createRecord(index, model));
      steps.add(model);
    }
    getLog(index).skipTo(model.getHistory(), model.getEndPosition().offset());
    steps.forEach(step -> setModel(index, step));
  }

  private void trimLog(int index) {
    LogStore log = getLog(index);
    LogModel committed = new LogModel(getModel(index).listBatches(0, log.getCommitOffset() / 2));
    long offset = drawPosition(committed, 0).offset();
    trimOffsets[index] = Math.max(trimOffsets[index], offset);
    if (random.nextBoolean()) {
      log.trimTo(offset);
    } else {
      log.importStartOffset(offset);
    }
  }

  /** Starts a read and a lookup of a committed batch, whose results arrive among later changes. */
  private void startCheckedOperations(int index) {
    LogStore log = getLog(index);
    List<RecordBatch> committed = getModel(index).listBatches(0, log.getCommitOffset());
    if (committed.isEmpty()) {
      return;
    }
    int first = random.nextInt(committed.size());
    RecordBatch batch = committed.get(first);
    long offset = batch.getEndOffset() - 1;
    log.readBatches(
        offset,
        log.getCommitOffset(),
        random.nextInt(2000),
        batches -> assertThat(batches).isEqualTo(committed.subList(first, first + batches.size())));
    Entry entry = TestBatches.listEntries(batch).getLast();
    log.findRequest(
        entry.getClientIdBytes(),
        entry.requestId(),
        result -> {
          switch (result) {
            case LookupResult.Found found -> assertThat(found.entry().offset()).isEqualTo(offset);
            case LookupResult.Undecidable _ ->
                throw new AssertionError("undecidable offset=" + offset);
            case LookupResult.Expired _ -> assertThat(offset).isLessThan(log.getStartOffset());
            case LookupResult.Absent _ -> throw new AssertionError("absent at offset=" + offset);
            case LookupResult.Undetermined _ -> {}
          }
        });
  }

  /** Waits first, because damage to the very last round cannot be told from a torn write. */
  private boolean damageRandomFile() throws IOException {
    fixture.runFor(3000);
    List<String> names = fixture.disk.listFiles();
    String name = names.get(random.nextInt(names.size()));
    if (random.nextInt(3) > 0) {
      fixture.disk.corruptFile(name, random);
    } else {
      boolean isAppendedTo =
          name.endsWith(".data") && !names.contains(name.replace(".data", ".index"));
      fixture.disk.deleteFile(name);
      fixture.disk.syncDirectory();
      if (isAppendedTo) {
        recoverStore(true);
      }
    }
    return true;
  }

  private void crashAndRecover(boolean damaged) {
    fixture.runOperations(random.nextInt(25));
    if (random.nextInt(4) > 0) {
      fixture.disk.losePower(random);
    }
    recoverStore(damaged);
  }

  private void recoverStore(boolean damaged) {
    long storageId = fixture.store.getStorageId();
    var startOffsets = new long[LOG_IDS.length];
    List<Boolean> wasWhole = new ArrayList<>();
    for (int index = 0; index < LOG_IDS.length; index++) {
      LogStore log = getLog(index);
      startOffsets[index] = log.getStartOffset();
      wasWhole.add(log.hasDeduplicationState() && log.getMissingRanges().isEmpty());
    }
    fixture.options = StorageOptions.createTinyOptions(random);
    fixture.restartProcess();
    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    List<LogModel> recovered = findRecoveredState();
    states.clear();
    states.add(recovered);
    durableStateIndex = 0;
    syncingStateIndex = 0;
    for (int index = 0; index < LOG_IDS.length; index++) {
      LogStore log = getLog(index);
      logsNeedingMarker.add(index);
      assertThat(log.getDurablePosition()).isEqualTo(log.getEndPosition());
      assertThat(log.hasDamagedSuffix() && !damaged).as("a torn write counts as damage").isFalse();
      // A higher start offset belongs to another replica, whose deletion was not durable.
      boolean isSameReplica = log.getStartOffset() <= startOffsets[index];
      if (!damagesFiles
          && wasWhole.get(index)
          && isSameReplica
          && log.getStartOffset() >= trimOffsets[index]) {
        assertThat(log.getMissingRanges().isEmpty()).isEqualTo(log.hasDeduplicationState());
      }
      trimOffsets[index] = 0;
    }
  }

  /** Finds a state at or after the last sync. A log that reports damage may be a prefix of it. */
  private List<LogModel> findRecoveredState() {
    for (List<LogModel> state : states.subList(durableStateIndex, states.size()).reversed()) {
      var recovered = new ArrayList<LogModel>();
      for (int index = 0; index < LOG_IDS.length; index++) {
        LogStore log = getLog(index);
        LogModel model = state.get(index);
        if (log.hasDamagedSuffix()) {
          model = findModelWithPrefix(index, log);
        }
        if (model.matchesLog(log)) {
          recovered.add(model);
        }
      }
      if (recovered.size() == LOG_IDS.length) {
        return recovered;
      }
    }
    throw new AssertionError(
        "recovered positions=%s match no state since the last sync: %s"
            .formatted(
                fixture.store.getLogs().stream().map(LogStore::getEndPosition).toList(),
                states.stream()
                    .skip(durableStateIndex)
                    .map(state -> state.stream().map(LogModel::getEndPosition).toList())
                    .toList()));
  }

  private LogModel findModelWithPrefix(int index, LogStore log) {
    return states.reversed().stream()
        .map(state -> state.get(index).truncateAfter(log.getEndPosition()))
        .filter(model -> model.matchesLog(log))
        .findFirst()
        .orElseThrow();
  }

  /** Acts as a peer until the scrub has seen every file, and then checks all answers. */
  private void repairAndVerify() {
    for (int pass = damagesFiles ? 8 : 1; pass > 0; pass--) {
      for (int index = 0; index < LOG_IDS.length; index++) {
        LogStore log = getLog(index);
        log.clearDamagedSuffix();
        for (OffsetRange range : log.getMissingRanges()) {
          fixture.fillBatches(
              log, getModel(index).listBatches(range.fromOffset(), range.toOffset()));
        }
      }
      fixture.runFor(3000);
    }
    for (int index = 0; index < LOG_IDS.length; index++) {
      LogStore log = getLog(index);
      log.trimTo(trimOffsets[index]);
      long trimOffset = trimOffsets[index];
      fixture.runUntil(() -> log.getStartOffset() >= trimOffset);
      getModel(index).importRequestIds(fixture, log, /* exact= */ false);
      getModel(index).importRequestIds(fixture, log, /* exact= */ true);
      fixture.runUntil(log::hasDeduplicationState);
      assertThat(log.getMissingRanges()).isEmpty();
      getModel(index).verifyCompleteLog(fixture, log);
    }
    assertThat(fixture.failures).isEmpty();
  }

  private LogStore getLog(int index) {
    return fixture.store.openLog(LOG_IDS[index]);
  }

  private LogModel getModel(int index) {
    return states.getLast().get(index);
  }

  private void setModel(int index, LogModel model) {
    var state = new ArrayList<>(states.getLast());
    state.set(index, model);
    states.add(state);
  }
}
