package io.chainlog.controller.session;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.controller.retention.ClockEstimator;
import io.chainlog.controller.state.TableSnapshot;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** What a {@link PollResponder} needs of one leadership. Only the core's thread changes it. */
public final class PublishedState {
  private final AtomicLong nextSequence = new AtomicLong(1);
  private final LongSupplier monotonicClock;
  private volatile long committedSequence;
  private volatile TableSnapshot table;
  private volatile ClockEstimator.Estimate clock = ClockEstimator.Estimate.UNKNOWN;

  /** Any thread can read {@code monotonicClock}, which counts nanoseconds. */
  public PublishedState(TableSnapshot table, LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
    this.table = table;
  }

  /** Must precede the submission of the command, so that no later poll relies on its commit. */
  public long allocateSequence() {
    return nextSequence.getAndIncrement();
  }

  /** A reader that sees {@code sequence}, and then reads the table, gets at least this one. */
  public void publishCommit(long sequence, TableSnapshot currentTable) {
    table = currentTable;
    committedSequence = sequence;
  }

  /** Returns the sequence of the next command that the leader will submit. */
  public long getNextSequence() {
    return nextSequence.get();
  }

  /** Returns the highest sequence of the leader's commands that have committed. */
  public long getCommittedSequence() {
    return committedSequence;
  }

  TableSnapshot getTable() {
    return table;
  }

  public void publishClock(ClockEstimator.Estimate estimate) {
    clock = estimate;
  }

  boolean isTimePending() {
    return clock.getTime(0).equals(ClusterTime.PENDING);
  }

  ClusterTime readTime() {
    return clock.getTime(Math.floorDiv(monotonicClock.getAsLong(), 1_000_000));
  }
}
