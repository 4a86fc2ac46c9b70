package io.chainlog.controllerserver.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica from leading while the thread of its {@link ReplicatedState} hangs. The threads
 * of Ratis would go on sending heartbeats, so no follower would campaign.
 */
final class StateWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateWatchdog.class);

  /** Leaves time for a handover before heads stop admitting appends, after 3 s. */
  private static final long STALL_TIMEOUT_MS = 1500;

  private final Supplier<CompletableFuture<Void>> probeStarter;
  private final RpcFilter filter;
  private final Supplier<CompletableFuture<Void>> handoverStarter;
  private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> handover = CompletableFuture.completedFuture(null);

  /** Counted in checks, so that a pause of the process does not count. */
  private long stalledMs;

  StateWatchdog(
      Supplier<CompletableFuture<Void>> probeStarter,
      RpcFilter filter,
      Supplier<CompletableFuture<Void>> handoverStarter) {
    this.probeStarter = probeStarter;
    this.filter = filter;
    this.handoverStarter = handoverStarter;
  }

  /** One thread calls this after every {@link LeaderWatch#CHECK_INTERVAL_MS}. */
  void runCheck() {
    if (probe.isDone()) {
      probe = probeStarter.get();
      stalledMs = 0;
    } else {
      stalledMs += LeaderWatch.CHECK_INTERVAL_MS;
    }
    filter.setStateStalled(stalledMs >= STALL_TIMEOUT_MS);
    if (stalledMs >= STALL_TIMEOUT_MS && handover.isDone()) {
      handover = handoverStarter.get();
    }
    if (stalledMs == STALL_TIMEOUT_MS) {
      LOGGER.error(
          "The core thread has run no task for {} ms; this controller does not lead until it does",
          stalledMs);
    }
  }
}
