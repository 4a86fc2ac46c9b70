package io.chainlog.simulator.compaction;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.core.ClientCore;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.runtime.EventLoop;

/** Subscribes to a compacted log from its start, and sometimes pauses. */
public final class RestoringReader implements SubscriptionListener {
  private final EventLoop loop;
  private final LatestEntryOfKeyPersists invariant;
  private final Subscription subscription;
  private double pauseProbability;
  private long pauseMs;
  private int entryCount;

  RestoringReader(EventLoop loop, ClientCore client, LatestEntryOfKeyPersists invariant) {
    this.loop = loop;
    this.invariant = invariant;
    subscription = client.subscribe(CompactionWorkload.LOG, StartPosition.atStart(), this);
  }

  /** After each entry, it pauses for {@code durationMs} with {@code probability}. */
  public void setPauses(double probability, long durationMs) {
    pauseProbability = probability;
    pauseMs = durationMs;
  }

  public long getNextOffset() {
    return invariant.getNextOffset();
  }

  public int getEntryCount() {
    return entryCount;
  }

  void closeReader() {
    subscription.close();
  }

  @Override
  public void handleEntry(LogEntry entry) {
    invariant.checkDelivery(entry);
    entryCount++;
    if (loop.drawChance(pauseProbability)) {
      subscription.pauseDelivery();
      loop.schedule(EventLoop.convertMillis(pauseMs), subscription::resumeDelivery);
    }
  }

  @Override
  public boolean handleLostEnd(long offset, long nextOffset) {
    return true;
  }

  /** Only the search for the start has a timeout. The client would catch an error thrown here. */
  @Override
  public void handleError(ChainlogException error) {
    if (entryCount > 0 || !error.getErrorCode().isRetryable()) {
      loop.schedule(
          0,
          () -> {
            throw new PromiseViolationError("P9", "a subscription ended: " + error.getMessage());
          });
    }
  }
}
