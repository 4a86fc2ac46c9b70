package io.chainlog.bench.workload;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload file. {@code docs/benchmark.md} describes each key.
 *
 * @param retentionBytes the topic's retention by size, or 0
 * @param faults in order of time, including those drawn for {@code random_faults}
 * @param neverRestartedIds the processes that no fault ends, so that a slow leak shows in them
 */
public record Workload(
    String name,
    long seed,
    ClusterSize cluster,
    @Nullable Double copyLimitMbPerS,
    long retentionBytes,
    boolean allowsExistingEntries,
    Preload preload,
    Clients clients,
    PayloadBytes payloadBytes,
    double logSkew,
    Readers readers,
    List<Phase> phases,
    List<Fault> faults,
    List<String> neverRestartedIds,
    double drainTimeoutS) {

  /** Exceeds the headers of an entry that is alone in its batch. */
  private static final int MAX_HEADER_BYTES = 128;

  public record ClusterSize(
      int nodes,
      int controllers,
      int logs,
      int chainLength,
      boolean tls,
      boolean standbys,
      List<String> sites,
      int gateways) {}

  /** Payload bytes stored before the first phase, in entries of {@code entryBytes}. */
  public record Preload(long hottestBytes, long eachBytes, int entryBytes) {
    /** Log 0 is the hottest log. */
    public long getEntryCount(int log) {
      return Math.ceilDiv(log == 0 ? hottestBytes : eachBytes, entryBytes);
    }
  }

  /** The ids of a client share its connections, and have the indexes {@code client + n * count}. */
  public record Clients(
      int count,
      int idsPerClient,
      int logsPerClient,
      double skew,
      RequestIdOrder requestIds,
      double duplicateFraction,
      double reconnectsPerS) {}

  public enum RequestIdOrder {
    SEQUENTIAL,
    SPARSE,
    SHUFFLED
  }

  /** Both bounds are inclusive. */
  public record PayloadBytes(int min, int max) {
    public double getMean() {
      return (min + max) / 2.0;
    }
  }

  public record Readers(
      int tailingPerLog,
      int stalled,
      int replaying,
      double latestOffsetPerS,
      double pointReadsPerS) {}

  /**
   * The interval from {@code startNanos} to {@code endNanos} (exclusive), counted from the start of
   * the first phase.
   *
   * @param appendsPerS 0 in a closed loop
   * @param closedLoopWindow the appends in flight per client in a closed loop, else 0
   */
  public record Phase(
      String name,
      long startNanos,
      long endNanos,
      double appendsPerS,
      int closedLoopWindow,
      boolean measured) {
    public double getDurationS() {
      return (endNanos - startNanos) / 1e9;
    }
  }

  public static long convertToNanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  public long getDurationNanos() {
    return phases.getLast().endNanos();
  }

  /**
   * Returns the highest offset to which retention may trim a log that ends at {@code endOffset}.
   */
  public long computeMaxTrimOffset(long endOffset) {
    int entryBytes = Math.max(payloadBytes.max(), preload.entryBytes()) + MAX_HEADER_BYTES;
    return retentionBytes == 0 ? 0 : Math.max(0, endOffset - retentionBytes / entryBytes);
  }

  /** Returns the index of the phase that contains {@code timeNanos}, else of the nearest phase. */
  public int findPhaseIndex(long timeNanos) {
    int index = 0;
    while (index < phases.size() - 1 && timeNanos >= phases.get(index).endNanos()) {
      index++;
    }
    return index;
  }

  /** Returns the expected number of entries, without those of closed-loop phases. */
  public double estimateEntryCount() {
    return countPreloadEntries() + estimateAppendCount();
  }

  /** Returns the expected payload bytes of one copy of all logs, without closed-loop phases. */
  public double estimatePayloadBytes() {
    return (double) countPreloadEntries() * preload.entryBytes()
        + estimateAppendCount() * payloadBytes.getMean();
  }

  private long countPreloadEntries() {
    return IntStream.range(0, cluster.logs()).mapToLong(preload::getEntryCount).sum();
  }

  private double estimateAppendCount() {
    return phases.stream().mapToDouble(phase -> phase.appendsPerS() * phase.getDurationS()).sum();
  }
}
