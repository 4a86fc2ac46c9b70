package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintMerge;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.dedup.HintSample;
import io.chainlog.storage.dedup.LiveHints;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Merges hint runs, and bounds their disk space: stale hints add at most an eighth to the live
 * hints, and merges at most a quarter.
 */
final class HintMerger {
  private static final int HINT_BYTES = HintRun.COLUMN_COUNT * Long.BYTES;
  private static final int STALE_DIVISOR = 8;
  private static final int MERGE_DIVISOR = 4;

  /** However few hints there are, a merge may join this many hint tables. */
  private static final int MIN_MERGE_TABLE_COUNT = 5;

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final MergeSelector<HintRun> selector;
  private final Map<HintRun, HintSample> samples = new HashMap<>();
  private boolean sampling;

  /** The rows that merges store twice, from their start until a checkpoint deletes their inputs. */
  private long duplicatedRowCount;

  /** The part of {@code duplicatedRowCount} that each checkpoint frees, by its sequence number. */
  private final TreeMap<Long, Long> retiredRowCounts = new TreeMap<>();

  HintMerger(
      StoreRuntime runtime,
      StoreState storeState,
      CheckpointRequests checkpoints,
      DiskSpace space) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
    this.space = space;
    this.selector = new MergeSelector<>(runtime.options().hintTableEntries(), HintRun::rowCount);
  }

  /** Rewrites a run with the help of its parity pages, or abandons it if they do not suffice. */
  void repairRun(HintRun run) {
    selector.requestRewrite(run);
    startMerges();
  }

  void startMerges() {
    while (!retiredRowCounts.isEmpty() && checkpoints.isDurable(retiredRowCounts.firstKey())) {
      duplicatedRowCount -= retiredRowCounts.pollFirstEntry().getValue();
    }
    List<HintRun> runs = storeState.hints.getRuns();
    samples.keySet().retainAll(runs);
    runs.stream().filter(run -> !samples.containsKey(run)).findFirst().ifPresent(this::readSample);
    LiveHints liveHints = createLiveHints();
    ToLongFunction<HintRun> liveRowCounts =
        run -> {
          HintSample sample = samples.get(run);
          return sample == null ? run.rowCount() : sample.estimateLiveRowCount(liveHints);
        };
    long liveRowCount = runs.stream().mapToLong(liveRowCounts).sum();
    long staleRowCount = runs.stream().mapToLong(HintRun::rowCount).sum() - liveRowCount;
    long tableEntries = runtime.options().hintTableEntries();
    boolean freesSpace = staleRowCount > Math.max(liveRowCount / STALE_DIVISOR, tableEntries / 2);
    if (freesSpace) {
      for (HintRun run : runs) {
        long runLiveRowCount = liveRowCounts.applyAsLong(run);
        if (run.rowCount() - runLiveRowCount > runLiveRowCount / STALE_DIVISOR) {
          selector.requestRewrite(run);
        }
      }
    }
    long maxRowCount = Math.max(liveRowCount / MERGE_DIVISOR, MIN_MERGE_TABLE_COUNT * tableEntries);
    for (List<HintRun> inputs : selector.selectMerges(runs, maxRowCount)) {
      long rowCount = inputs.stream().mapToLong(liveRowCounts).sum();
      // The excess lets small merges run beside one of the largest size.
      if (duplicatedRowCount > 0 && duplicatedRowCount + rowCount > maxRowCount + maxRowCount / 8) {
        if (!retiredRowCounts.isEmpty()) {
          checkpoints.requestCheckpoint(CheckpointRequests.Priority.SOON);
        }
        continue;
      }
      // A merge that frees a full disk may use half of the reserve. Compaction needs the rest.
      long reserveBytes = freesSpace ? runtime.options().reservedDiskBytes() / 2 : 0;
      if (rowCount == 0 || space.hasSpaceFor(HINT_BYTES * rowCount - reserveBytes)) {
        selector.recordStart(inputs);
        duplicatedRowCount += rowCount;
        StoreFile outputFile = storeState.allocateFile(StoreFile.Kind.HINTS);
        runStep(new HintMerge(runtime.directory(), inputs, outputFile, liveHints), rowCount);
      }
    }
  }

  private LiveHints createLiveHints() {
    var startOffsetsByTag = new TreeMap<Integer, Long>();
    for (LogState log : storeState.logs.values()) {
      startOffsetsByTag.merge(HintIndex.getLogTag(log.logId), log.startOffset, Math::min);
    }
    return new LiveHints(startOffsetsByTag);
  }

  private void readSample(HintRun run) {
    if (sampling) {
      return;
    }
    sampling = true;
    runtime
        .tasks()
        .runRead(
            TaskQueue.BACKGROUND,
            () -> HintSample.readSample(runtime.directory(), run),
            sample -> {
              sampling = false;
              samples.put(run, sample);
              startMerges();
            },
            () -> {
              sampling = false;
              storeState.abandonHintRun(run);
            });
  }

  private void runStep(HintMerge merge, long rowCount) {
    runtime
        .tasks()
        .runRead(
            TaskQueue.BACKGROUND,
            merge::mergeRows,
            finished -> {
              if (finished) {
                finishMerge(merge, rowCount);
              } else {
                runStep(merge, rowCount);
              }
            },
            () -> {
              storeState.abandonHintRun(Objects.requireNonNull(merge.getDamagedInput()));
              finishMerge(merge, rowCount);
            });
  }

  private void finishMerge(HintMerge merge, long rowCount) {
    if (storeState.hints.getRuns().containsAll(merge.getInputs())) {
      storeState.hints.replaceRuns(merge.getInputs(), List.of(merge.getOutput()));
      merge.getInputs().forEach(run -> storeState.retiredFiles.add(run.file()));
    } else {
      storeState.retiredFiles.add(merge.getOutput().file());
    }
    retiredRowCounts.merge(checkpoints.getNextSequence(), rowCount, Long::sum);
    checkpoints.requestCheckpoint(selector.recordEnd(merge.getInputs()));
    startMerges();
  }
}
