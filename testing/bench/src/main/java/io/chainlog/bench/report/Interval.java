package io.chainlog.bench.report;

import java.io.Serializable;

/**
 * The measurements of the operations that were due in one phase, one second or the time after one
 * fault. Workers, processes and shards each fill their own, and the report adds them up.
 */
public final class Interval implements Serializable {
  private static final long serialVersionUID = 1;

  /** An unacknowledged append counts with the time until its worker stopped waiting. */
  public Latencies appends = Latencies.createHistogram();

  public Latencies deliveries = Latencies.createHistogram();
  public Latencies reads = Latencies.createHistogram();

  /** From the intended send time until the generator got to the append. */
  public Latencies generatorDelays = Latencies.createHistogram();

  /** Acknowledgements that arrived in the interval, whenever their appends were due. */
  public long acknowledgedCount;

  public long unacknowledgedCount;
  public long unansweredReadCount;
  public long resendCount;
  public long replayedBytes;

  public void addInterval(Interval other) {
    appends.addSamples(other.appends);
    deliveries.addSamples(other.deliveries);
    reads.addSamples(other.reads);
    generatorDelays.addSamples(other.generatorDelays);
    acknowledgedCount += other.acknowledgedCount;
    unacknowledgedCount += other.unacknowledgedCount;
    unansweredReadCount += other.unansweredReadCount;
    resendCount += other.resendCount;
    replayedBytes += other.replayedBytes;
  }
}
