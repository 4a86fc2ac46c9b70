package io.chainlog.replication.health;

import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Times a task through the threads that serve clients. No peer can see those queues, and they tell
 * a head that is busy from one that its clients do not reach.
 */
public final class ClientQueueMonitor {
  /** A wait in a head from which that explains late clients. */
  static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final Consumer<Runnable> clientThreads;
  private final DelayMeter delays;
  private boolean isProbing;
  private long probeStartNanos;
  private long lastDelayNanos;
  private volatile int connectionCount;

  /** {@code clientThreads} runs a task on the core thread after it has passed their queues. */
  ClientQueueMonitor(Scheduler scheduler, Consumer<Runnable> clientThreads, DelayMeter delays) {
    this.scheduler = scheduler;
    this.clientThreads = clientThreads;
    this.delays = delays;
    this.probeStartNanos = scheduler.getMonotonicNanos();
  }

  /** A client has completed a handshake. Safe on any thread. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Readers only test for a change.
  public void recordConnection() {
    connectionCount++;
  }

  int getConnectionCount() {
    return connectionCount;
  }

  void probeIfDue(long nowNanos) {
    if (!isProbing && nowNanos - probeStartNanos >= INTERVAL_NANOS) {
      isProbing = true;
      probeStartNanos = nowNanos;
      clientThreads.accept(this::finishProbe);
    }
  }

  boolean hasBacklog(long nowNanos) {
    return measureDelayNanos(nowNanos) >= BACKLOG_NANOS;
  }

  /** Returns the wait of the last probe, or that of the present one if it is longer. */
  public long measureDelayNanos(long nowNanos) {
    return Math.max(lastDelayNanos, isProbing ? nowNanos - probeStartNanos : 0);
  }

  private void finishProbe() {
    isProbing = false;
    lastDelayNanos = scheduler.getMonotonicNanos() - probeStartNanos;
    delays.recordClientDelay(lastDelayNanos);
  }
}
