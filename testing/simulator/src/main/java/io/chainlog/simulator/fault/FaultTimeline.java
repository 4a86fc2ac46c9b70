package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The faults that are in effect, each of which is undone after a random time. */
final class FaultTimeline {
  private final EventLoop loop;
  private final long maxDurationNanos;
  private final List<Runnable> pendingUndos = new ArrayList<>();

  private int phase;

  FaultTimeline(EventLoop loop) {
    this.loop = loop;
    this.maxDurationNanos = EventLoop.convertMillis(loop.drawLogUniform(300, 6_000));
  }

  void injectTemporarily(Runnable fault, Runnable undo) {
    fault.run();
    scheduleUndo(loop.drawLogUniform(EventLoop.convertMillis(5), maxDurationNanos), undo);
  }

  void scheduleUndo(long delayNanos, Runnable undo) {
    pendingUndos.add(undo);
    loop.schedule(
        delayNanos,
        () -> {
          if (pendingUndos.remove(undo)) {
            undo.run();
          }
        });
  }

  void stopNode(SimulatedNode node, Consumer<SimulatedNode> stop) {
    injectTemporarily(() -> stop.accept(node), node::startProcess);
  }

  void undoAllFaults() {
    phase++;
    pendingUndos.forEach(Runnable::run);
    pendingUndos.clear();
  }

  /** Returns the number of fault phases that have ended. */
  int getPhase() {
    return phase;
  }
}
