package io.chainlog.simulator.cluster;

import io.chainlog.archive.serve.ArchiveExecutor;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** The object store of a simulation, with the faults of the nodes' requests to it. */
public final class SimulatedBucket {
  private final EventLoop loop;
  private final MemoryObjectStore store = new MemoryObjectStore();
  private final List<Runnable> stalledTasks = new ArrayList<>();
  private double failureProbability;
  private boolean isStalled;

  SimulatedBucket(EventLoop loop) {
    this.loop = loop;
  }

  public MemoryObjectStore getStore() {
    return store;
  }

  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  /** While it is stalled, the nodes' requests get no answer. */
  public void setStalled(boolean value) {
    isStalled = value;
    if (!isStalled) {
      stalledTasks.forEach(task -> loop.schedule(drawDelayNanos(), task));
      stalledTasks.clear();
    }
  }

  /** Runs each task at one instant, between two delays. */
  ArchiveExecutor createExecutor(Executor coreThread) {
    return new ArchiveExecutor() {
      @Override
      public <T> void submitTask(
          String url, Function<ObjectStore, T> task, Consumer<ArchiveResult<T>> callback) {
        Runnable request =
            () -> {
              ArchiveResult<T> result =
                  loop.drawChance(failureProbability)
                      ? new ArchiveResult.Failure<>("the store has failed", false)
                      : ArchiveExecutor.runTask(() -> task.apply(store));
              loop.schedule(
                  drawDelayNanos(), () -> coreThread.execute(() -> callback.accept(result)));
            };
        if (isStalled) {
          stalledTasks.add(request);
        } else {
          loop.schedule(drawDelayNanos(), request);
        }
      }
    };
  }

  private long drawDelayNanos() {
    return loop.drawLogUniform(100_000, 30_000_000);
  }
}
