package io.chainlog.simulator;

import io.chainlog.simulator.invariant.RareState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The totals of a range of seeds. */
public final class SeedSummary {
  private final List<SeedResult> failures = new ArrayList<>();
  private final Map<RareState, Long> seedsByState = new EnumMap<>(RareState.class);
  private long seedCount;
  private long eventCount;
  private long simulatedNanos;
  private long committedEntries;
  private long epochCount;

  private SeedSummary() {}

  /** Runs the seeds of a range, and starts no more of them after {@code maxFailures} failures. */
  public static SeedSummary runSeeds(
      long firstSeed,
      long seedCount,
      int threadCount,
      int maxFailures,
      Consumer<SeedResult> failureListener) {
    var summary = new SeedSummary();
    var nextIndex = new AtomicLong();
    Runnable worker =
        () -> {
          long index;
          while ((index = nextIndex.getAndIncrement()) < seedCount
              && summary.getFailures().size() < maxFailures) {
            summary.addResult(Simulation.runSeed(firstSeed + index, null), failureListener);
          }
        };
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      for (int thread = 0; thread < threadCount; thread++) {
        executor.execute(worker);
      }
    }
    return summary;
  }

  public synchronized long getSeedCount() {
    return seedCount;
  }

  public synchronized List<SeedResult> getFailures() {
    return failures.stream().sorted(Comparator.comparingLong(SeedResult::seed)).toList();
  }

  public synchronized long countSeedsInState(RareState state) {
    return seedsByState.getOrDefault(state, 0L);
  }

  /** Returns one {@code name=value} pair per line, so that reports of several runs can be added. */
  public synchronized String formatReport() {
    var report = new StringBuilder();
    report.append("seeds=%d%nfailures=%d%n".formatted(seedCount, failures.size()));
    report.append(
        "events=%d%nsimulated_seconds=%d%n".formatted(eventCount, simulatedNanos / 1_000_000_000));
    report.append("committed_entries=%d%nepochs=%d%n".formatted(committedEntries, epochCount));
    for (RareState state : RareState.values()) {
      report.append("%s=%d%n".formatted(state, countSeedsInState(state)));
    }
    return report.toString();
  }

  private synchronized void addResult(SeedResult result, Consumer<SeedResult> failureListener) {
    seedCount++;
    eventCount += result.eventCount();
    simulatedNanos += result.simulatedNanos();
    committedEntries += result.committedEntries();
    epochCount += result.epochCount();
    result.rareStates().forEach(state -> seedsByState.merge(state, 1L, Long::sum));
    if (result.failure() != null) {
      failures.add(result);
      failureListener.accept(result);
    }
  }
}
