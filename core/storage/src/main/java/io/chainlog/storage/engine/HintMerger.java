package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintMerge;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.Lane;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Merges hint runs. */
final class HintMerger {
  private static final int HINT_BYTES = HintRun.COLUMN_COUNT * Long.BYTES;

  private final SharedFileStore store;
  private final MergeSelector<HintRun> selector;

  HintMerger(SharedFileStore store) {
    this.store = store;
    this.selector = new MergeSelector<>(store.options.hintTableEntries(), HintRun::rowCount);
  }

  /** Rewrites a run with the help of its parity pages, or abandons it if they do not suffice. */
  void repairRun(HintRun run) {
    selector.addDamagedRun(run);
    startMerges();
  }

  void startMerges() {
    for (List<HintRun> runs : selector.selectMerges(store.state.hints.getRuns())) {
      long outputBytes = HINT_BYTES * runs.stream().mapToLong(HintRun::rowCount).sum();
      if (store.hasSpaceFor(outputBytes)) {
        startMerge(runs);
      }
    }
  }

  private void startMerge(List<HintRun> inputs) {
    var startOffsetsByTag = new TreeMap<Integer, Long>();
    for (LogState log : store.state.logs.values()) {
      startOffsetsByTag.merge(HintIndex.getLogTag(log.logId), log.startOffset, Math::min);
    }
    selector.recordStart(inputs);
    StoreFile outputFile = store.state.allocateFile(StoreFile.Kind.HINTS);
    runStep(new HintMerge(store.directory, inputs, outputFile, startOffsetsByTag));
  }

  private void runStep(HintMerge merge) {
    store.tasks.runRead(
        Lane.BACKGROUND,
        merge::mergeRows,
        finished -> {
          if (finished) {
            finishMerge(merge);
          } else {
            runStep(merge);
          }
        },
        () -> {
          store.state.abandonHintRun(Objects.requireNonNull(merge.getDamagedInput()));
          finishMerge(merge);
        });
  }

  private void finishMerge(HintMerge merge) {
    StoreState state = store.state;
    if (state.hints.getRuns().containsAll(merge.getInputs())) {
      state.hints.replaceRuns(merge.getInputs(), List.of(merge.getOutput()));
      merge.getInputs().forEach(run -> state.retiredFiles.add(run.file()));
    } else {
      state.retiredFiles.add(merge.getOutput().file());
    }
    store.checkpointer.requestCheckpoint(selector.recordEnd(merge.getInputs()));
    startMerges();
  }
}
