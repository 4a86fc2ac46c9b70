package io.chainlog.bench.monitor;

import io.chainlog.bench.generator.RunClock;
import io.chainlog.bench.report.ClusterEvent;
import io.chainlog.bench.report.FaultOutcome;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.system.ObservedTopic;
import io.chainlog.bench.system.TargetCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Polls the controller for the state of the chains: often around a fault and while a chain is not
 * whole, and otherwise once a second so that it does not load the controller.
 */
public final class ClusterMonitor implements AutoCloseable {
  public static final long SLOW_INTERVAL_NANOS = 1_000_000_000;

  private static final long FAST_INTERVAL_NANOS = 40_000_000;

  /** A status describes every log, so the polls of a large topic would load the controller. */
  private static final long INTERVAL_NANOS_PER_LOG = 500_000;

  /** A process may still be removed this long after its fault, for example while it restarts. */
  private static final long REMOVAL_GRACE_NANOS = 3_000_000_000L;

  /** A few polls fail at every failover of the node or the controller that answers them. */
  private static final int REPORTED_FAILURE_COUNT = 5;

  private final TargetCluster cluster;
  private final RunClock clock;
  private final Consumer<String> progress;
  private final List<ChainTimeline> timelines;
  private final List<TimedChange> changes = new ArrayList<>();
  private final AtomicLong fastUntilNanos = new AtomicLong(Long.MIN_VALUE);
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::runPolls);

  private ObservedTopic state;
  private long stateNanos;
  private long lastChangeNanos;
  private long requestCount;

  private record TimedChange(long timeNanos, ObservedTopic.Change change) {}

  /** Takes the first state at once, and throws if that fails. */
  public ClusterMonitor(TargetCluster cluster, RunClock clock, Consumer<String> progress) {
    this.cluster = cluster;
    this.clock = clock;
    this.progress = progress;
    this.state = cluster.fetchState();
    this.stateNanos = clock.getTimeNanos();
    this.timelines = Stream.generate(ChainTimeline::new).limit(state.chains().size()).toList();
    recordChains();
  }

  public void startPolls() {
    thread.start();
  }

  public RunClock getClock() {
    return clock;
  }

  public synchronized ObservedTopic getState() {
    return state;
  }

  /** Returns the requests that controller leaders have handled since the first state. */
  public synchronized long getRequestCount() {
    return requestCount;
  }

  public synchronized boolean isFullyReplicatedSince(long timeNanos) {
    return stateNanos >= timeNanos && state.isFullyReplicated();
  }

  public void pollOftenUntil(long timeNanos) {
    fastUntilNanos.accumulateAndGet(timeNanos, Math::max);
  }

  /** Waits until every chain is whole, or none has changed for {@code idleTimeout}. */
  public boolean waitUntilWhole(Duration idleTimeout, Duration timeout)
      throws InterruptedException {
    long startNanos = clock.getTimeNanos();
    pollOftenUntil(startNanos + SLOW_INTERVAL_NANOS);
    while (!isFullyReplicatedSince(startNanos)) {
      long nowNanos = clock.getTimeNanos();
      if (nowNanos - Math.max(startNanos, getLastChangeNanos()) > idleTimeout.toNanos()
          || nowNanos - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  public synchronized List<ClusterEvent> listEvents(List<FiredFault> faults) {
    return changes.stream()
        .map(
            item ->
                new ClusterEvent(
                    Math.round(item.timeNanos() / 1e6) / 1e3,
                    item.change().log(),
                    item.change().memberCount(),
                    (int)
                        item.change().failedMembers().stream()
                            .filter(id -> !hasFault(faults, id, item.timeNanos()))
                            .count(),
                    item.change().description()))
        .toList();
  }

  /** Returns how the chains that held a target of {@code fault} recovered. */
  public synchronized FaultOutcome createOutcome(FiredFault fault, long intervalEndNanos) {
    var affectedLogs = new TreeSet<Integer>();
    long fullLengthNanos = fault.firedNanos();
    long wholeNanos = fault.firedNanos();
    long copiedBytes = 0;
    for (int log = 0; log < timelines.size(); log++) {
      ChainTimeline timeline = timelines.get(log);
      if (timeline.holdsAny(fault.firedNanos(), fault.processIds())) {
        affectedLogs.add(log);
        long logWholeNanos = timeline.findRecoveryNanos(fault, ObservedTopic.Chain::whole);
        fullLengthNanos =
            Math.max(
                fullLengthNanos,
                timeline.findRecoveryNanos(fault, ObservedTopic.Chain::fullLength));
        wholeNanos = Math.max(wholeNanos, logWholeNanos);
        copiedBytes += timeline.getCopiedBytes(fault.firedNanos(), logWholeNanos);
      }
    }
    return new FaultOutcome(
        fault.faultIndex(),
        fault.firedNanos(),
        intervalEndNanos,
        fault.processIds(),
        affectedLogs,
        computeDelayMs(fault, fullLengthNanos),
        computeDelayMs(fault, wholeNanos),
        copiedBytes);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private synchronized long getLastChangeNanos() {
    return lastChangeNanos;
  }

  private void runPolls() {
    long pollNanos = clock.getTimeNanos();
    int failureCount = 0;
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(
          Math.clamp(
              timelines.size() * INTERVAL_NANOS_PER_LOG, FAST_INTERVAL_NANOS, SLOW_INTERVAL_NANOS));
      long nowNanos = clock.getTimeNanos();
      if (failureCount > 0
          || nowNanos < fastUntilNanos.get()
          || nowNanos - pollNanos >= SLOW_INTERVAL_NANOS
          || !getState().isFullyReplicated()) {
        pollNanos = nowNanos;
        try {
          recordState(cluster.fetchState());
          failureCount = 0;
        } catch (RuntimeException exception) {
          if (++failureCount == REPORTED_FAILURE_COUNT) {
            progress.accept("no cluster status: " + Failures.describeFailure(exception));
          }
        }
      }
    }
  }

  private synchronized void recordState(ObservedTopic newState) {
    long nowNanos = clock.getTimeNanos();
    for (ObservedTopic.Change change : newState.changes()) {
      // The controller's clock only places a change between the two polls that enclose it.
      long timeNanos = nowNanos - (System.currentTimeMillis() - change.timeMs()) * 1_000_000;
      changes.add(new TimedChange(Math.clamp(timeNanos, stateNanos, nowNanos), change));
    }
    newState.changes().stream().limit(2).forEach(change -> progress.accept(change.description()));
    if (newState.changes().size() > 2) {
      progress.accept("and " + (newState.changes().size() - 2) + " more reconfigurations");
    }
    if (newState.leaderId().equals(state.leaderId())) {
      requestCount += Math.max(0, newState.requestCount() - state.requestCount());
    }
    state = newState;
    stateNanos = nowNanos;
    recordChains();
  }

  private void recordChains() {
    for (int log = 0; log < timelines.size(); log++) {
      if (timelines.get(log).addSample(stateNanos, state.chains().get(log))) {
        lastChangeNanos = stateNanos;
      }
    }
  }

  private static boolean hasFault(List<FiredFault> faults, String processId, long timeNanos) {
    // The decision's time has a resolution of one millisecond, so it may seem to precede its cause.
    return faults.stream()
        .anyMatch(
            fault ->
                fault.processIds().contains(processId)
                    && timeNanos + FAST_INTERVAL_NANOS >= fault.firedNanos()
                    && timeNanos - REMOVAL_GRACE_NANOS <= fault.endNanos());
  }

  private static @Nullable Double computeDelayMs(FiredFault fault, long timeNanos) {
    return timeNanos == FiredFault.NEVER
        ? null
        : (double) Math.round((timeNanos - fault.firedNanos()) / 1e6);
  }
}
