package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintMerge;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Merges hint runs. */
final class HintMerger {
  private static final int HINT_BYTES = HintRun.COLUMN_COUNT * Long.BYTES;

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final MergeSelector<HintRun> selector;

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
    selector.addDamagedRun(run);
    startMerges();
  }

  void startMerges() {
    for (List<HintRun> runs : selector.selectMerges(storeState.hints.getRuns())) {
      long outputBytes = HINT_BYTES * runs.stream().mapToLong(HintRun::rowCount).sum();
      if (space.hasSpaceFor(outputBytes)) {
        startMerge(runs);
      }
    }
  }

  private void startMerge(List<HintRun> inputs) {
    var startOffsetsByTag = new TreeMap<Integer, Long>();
    for (LogState log : storeState.logs.values()) {
      startOffsetsByTag.merge(HintIndex.getLogTag(log.logId), log.startOffset, Math::min);
    }
    selector.recordStart(inputs);
    StoreFile outputFile = storeState.allocateFile(StoreFile.Kind.HINTS);
    runStep(new HintMerge(runtime.directory(), inputs, outputFile, startOffsetsByTag));
  }

  private void runStep(HintMerge merge) {
    runtime
        .tasks()
        .runRead(
            TaskQueue.BACKGROUND,
            merge::mergeRows,
            finished -> {
              if (finished) {
                finishMerge(merge);
              } else {
                runStep(merge);
              }
            },
            () -> {
              storeState.abandonHintRun(Objects.requireNonNull(merge.getDamagedInput()));
              finishMerge(merge);
            });
  }

  private void finishMerge(HintMerge merge) {
    if (storeState.hints.getRuns().containsAll(merge.getInputs())) {
      storeState.hints.replaceRuns(merge.getInputs(), List.of(merge.getOutput()));
      merge.getInputs().forEach(run -> storeState.retiredFiles.add(run.file()));
    } else {
      storeState.retiredFiles.add(merge.getOutput().file());
    }
    checkpoints.requestCheckpoint(selector.recordEnd(merge.getInputs()));
    startMerges();
  }
}
