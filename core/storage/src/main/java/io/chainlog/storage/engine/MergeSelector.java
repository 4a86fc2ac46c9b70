package io.chainlog.storage.engine;

import io.chainlog.storage.engine.CheckpointRequests.Priority;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Keeps the number of sorted runs logarithmic by choosing runs of a similar size to merge. Each
 * size has one merge at a time, so a backlog raises the fan-in and lowers the work per row. Merges
 * of different sizes run concurrently, so a long one does not let small runs accumulate.
 */
final class MergeSelector<R> {
  private static final int FAN_IN = 4;
  private static final int MAX_FAN_IN = 32;

  private final long baseSize;
  private final ToLongFunction<R> sizeOfRun;
  private final BitSet mergingLevels = new BitSet();
  private final Set<R> runsToRewrite = new HashSet<>();

  /** Runs of less than twice {@code baseSize} form the lowest level. */
  MergeSelector(long baseSize, ToLongFunction<R> sizeOfRun) {
    this.baseSize = baseSize;
    this.sizeOfRun = sizeOfRun;
  }

  /** Has {@code run} rewritten even if no other run has its size. */
  void requestRewrite(R run) {
    runsToRewrite.add(run);
  }

  /** Returns the inputs of the merges that are due. No merge joins more than {@code maxSize}. */
  List<List<R>> selectMerges(List<R> runs, long maxSize) {
    runsToRewrite.retainAll(runs);
    var runsByLevel = new TreeMap<Integer, List<R>>();
    for (R run : runs) {
      if (!mergingLevels.get(computeLevel(run))) {
        runsByLevel.computeIfAbsent(computeLevel(run), _ -> new ArrayList<>()).add(run);
      }
    }
    return runsByLevel.values().stream()
        .map(levelRuns -> selectInputs(levelRuns, maxSize))
        .filter(inputs -> !inputs.isEmpty())
        .toList();
  }

  void recordStart(List<R> inputs) {
    mergingLevels.set(computeLevel(inputs.getFirst()));
  }

  /** Returns the priority of the checkpoint that makes the merge durable. */
  Priority recordEnd(List<R> inputs) {
    mergingLevels.clear(computeLevel(inputs.getFirst()));
    return inputs.stream().anyMatch(runsToRewrite::contains) ? Priority.SOON : Priority.LATER;
  }

  private List<R> selectInputs(List<R> levelRuns, long maxSize) {
    List<R> rewrites = levelRuns.stream().filter(runsToRewrite::contains).toList();
    var candidates = new ArrayList<>(rewrites.isEmpty() ? levelRuns : rewrites);
    candidates.sort(Comparator.comparingLong(sizeOfRun));
    var inputs = new ArrayList<R>();
    long totalSize = 0;
    for (R run : candidates) {
      totalSize += sizeOfRun.applyAsLong(run);
      if (inputs.isEmpty() || (totalSize <= maxSize && inputs.size() < MAX_FAN_IN)) {
        inputs.add(run);
      }
    }
    boolean isDue = !rewrites.isEmpty() || (levelRuns.size() >= FAN_IN && inputs.size() > 1);
    return isDue ? inputs : List.of();
  }

  private int computeLevel(R run) {
    int level = 0;
    for (long limit = baseSize; sizeOfRun.applyAsLong(run) >= 2 * limit; level++) {
      limit *= FAN_IN;
    }
    return level;
  }
}
