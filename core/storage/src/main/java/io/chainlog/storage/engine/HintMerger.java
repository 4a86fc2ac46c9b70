package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintMerge;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.Lane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the number of hint runs logarithmic by merging runs of a similar size. Each size has one
 * merge at a time, so a backlog raises the fan-in and lowers the work per hint. Merges of different
 * sizes take turns, so a long one does not let small runs accumulate.
 */
final class HintMerger {
  private static final int FAN_IN = 4;
  private static final int MAX_FAN_IN = 32;
  private static final int HINT_BYTES = HintRun.COLUMN_COUNT * Long.BYTES;

  private final SharedFileStore store;
  private final BitSet mergingLevels = new BitSet();

  private final Set<HintRun> damagedRuns = new HashSet<>();

  HintMerger(SharedFileStore store) {
    this.store = store;
  }

  /** Rewrites a run with the help of its parity pages, or abandons it if they do not suffice. */
  void repairRun(HintRun run) {
    damagedRuns.add(run);
    startMerges();
  }

  void startMerges() {
    damagedRuns.retainAll(store.state.hints.getRuns());
    var runsByLevel = new TreeMap<Integer, List<HintRun>>();
    for (HintRun run : store.state.hints.getRuns()) {
      if (!mergingLevels.get(computeLevel(run))) {
        runsByLevel.computeIfAbsent(computeLevel(run), _ -> new ArrayList<>()).add(run);
      }
    }
    for (List<HintRun> levelRuns : runsByLevel.values()) {
      List<HintRun> runs =
          levelRuns.size() >= FAN_IN
              ? levelRuns.subList(0, Math.min(levelRuns.size(), MAX_FAN_IN))
              : levelRuns.stream().filter(damagedRuns::contains).toList();
      long outputBytes = HINT_BYTES * runs.stream().mapToLong(HintRun::rowCount).sum();
      if (!runs.isEmpty() && store.hasSpaceFor(outputBytes)) {
        startMerge(runs);
      }
    }
  }

  private int computeLevel(HintRun run) {
    int level = 0;
    for (long limit = store.options.hintTableEntries(); run.rowCount() >= 2 * limit; level++) {
      limit *= FAN_IN;
    }
    return level;
  }

  private void startMerge(List<HintRun> inputs) {
    var startOffsetsByTag = new TreeMap<Integer, Long>();
    for (LogState log : store.state.logs.values()) {
      startOffsetsByTag.merge(HintIndex.getLogTag(log.logId), log.startOffset, Math::min);
    }
    mergingLevels.set(computeLevel(inputs.getFirst()));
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
    mergingLevels.clear(computeLevel(merge.getInputs().getFirst()));
    boolean isRepair = merge.getInputs().stream().anyMatch(damagedRuns::contains);
    if (state.hints.getRuns().containsAll(merge.getInputs())) {
      state.hints.replaceRuns(merge.getInputs(), List.of(merge.getOutput()));
      merge.getInputs().forEach(run -> state.retiredFiles.add(run.file()));
    } else {
      state.retiredFiles.add(merge.getOutput().file());
    }
    store.checkpointer.requestCheckpoint(
        isRepair ? Checkpointer.Priority.SOON : Checkpointer.Priority.LATER);
    startMerges();
  }
}
