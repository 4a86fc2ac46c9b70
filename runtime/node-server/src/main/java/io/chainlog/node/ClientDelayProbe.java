package io.chainlog.node;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.replication.health.DelayMeter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Times a task from the core loop to a client loop and back. Heartbeats bypass the client loops, so
 * no peer can see that these are overloaded.
 */
final class ClientDelayProbe {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeLoop coreLoop;
  private final List<NodeLoop> clientLoops;
  private final DelayMeter delays;
  private int loopIndex;

  ClientDelayProbe(NodeLoop coreLoop, List<NodeLoop> clientLoops, DelayMeter delays) {
    this.coreLoop = coreLoop;
    this.clientLoops = clientLoops;
    this.delays = delays;
  }

  /** Runs on the core loop, and repeats until the node stops. */
  void probeNextLoop() {
    if (delays.getDelay().equals(NodeDelay.UNKNOWN)) {
      coreLoop.schedule(IDLE_INTERVAL_NANOS, this::probeNextLoop);
      return;
    }
    long startNanos = coreLoop.getMonotonicNanos();
    loopIndex = (loopIndex + 1) % clientLoops.size();
    clientLoops.get(loopIndex).execute(() -> coreLoop.execute(() -> finishProbe(startNanos)));
  }

  private void finishProbe(long startNanos) {
    delays.recordClientDelay(coreLoop.getMonotonicNanos() - startNanos);
    coreLoop.schedule(INTERVAL_NANOS, this::probeNextLoop);
  }
}
