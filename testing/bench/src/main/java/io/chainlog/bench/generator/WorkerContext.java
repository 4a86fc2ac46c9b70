package io.chainlog.bench.generator;

import io.chainlog.bench.system.Driver;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import java.util.SplittableRandom;

/**
 * What the parts of one worker share.
 *
 * @param threadIndex in the process
 * @param workerIndex among the shard's {@code workerCount} workers
 */
record WorkerContext(
    TrafficPlan plan,
    Driver driver,
    KnownEndOffsets knownEndOffsets,
    int threadIndex,
    int workerIndex,
    int workerCount) {

  Workload getWorkload() {
    return plan.getWorkload();
  }

  /**
   * Returns an offset of {@code log} that stays untrimmed while the log advances by half its size.
   */
  long findRetainedOffset(int log) {
    long endOffset = knownEndOffsets.getEndOffset(log);
    return getWorkload().computeMaxTrimOffset(2 * endOffset) / 2;
  }

  /** Returns an independent stream of random numbers for each worker and {@code purpose}. */
  SplittableRandom createRandom(String purpose) {
    long worker = (long) workerIndex * Shard.MAX_COUNT + plan.getShard().index();
    return new SplittableRandom(
        EntryIds.mixBits(EntryIds.mixBits(getWorkload().seed() + purpose.hashCode()) + worker));
  }
}
