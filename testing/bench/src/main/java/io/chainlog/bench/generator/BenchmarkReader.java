package io.chainlog.bench.generator;

import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.report.Measurements;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.traffic.EntryCodec;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One reading service with its own connections. Its methods run on {@link #getThread}. */
final class BenchmarkReader {
  private static final long REPLAY_GAP_MS = 10;

  private final String name;
  private final TrafficPlan plan;
  private final Workload workload;
  private final EntryCodec codec;
  private final Driver.Reader reader;
  private final ScheduledExecutorService thread;
  private final Map<Integer, LogImage> images = new TreeMap<>();
  private final Measurements measurements = new Measurements();
  private final List<String> errors = new ArrayList<>();

  private RunClock clock = new RunClock(0);
  private Driver.@Nullable Subscription replaySubscription;
  private boolean closed;

  BenchmarkReader(String name, TrafficPlan plan, Driver driver, int threadIndex) {
    this.name = name;
    this.plan = plan;
    this.workload = plan.getWorkload();
    this.codec = new EntryCodec(workload);
    this.reader = driver.createReader(threadIndex);
    this.thread = driver.getThread(threadIndex);
  }

  ScheduledExecutorService getThread() {
    return thread;
  }

  void setClock(RunClock clock) {
    this.clock = clock;
  }

  /** Follows each log from the end of its preloaded entries. */
  void followLogs(int[] logs) {
    for (int log : logs) {
      var image = new LogImage(name, log, workload.preload().getEntryCount(log));
      images.put(log, image);
      subscribeLog(
          log,
          image.getStartOffset(),
          (offset, clientIndex, requestId, buffer, index, length) -> {
            if (!closed) {
              long entryId = codec.identifyEntry(clientIndex, requestId, buffer, index, length);
              image.addEntry(offset, entryId);
              recordDelivery(log, entryId, codec.getIntendedNanos(entryId, buffer, index, length));
            }
          });
    }
  }

  void stallLog(int log) {
    subscribeLog(log, 0, (_, _, _, _, _, _) -> {}).pause().run();
  }

  /** Reads the logs in turn from offset 0 to their ends, for as long as the phases last. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void replayLogs(int[] logs, int turn) {
    if (closed || clock.getTimeNanos() >= workload.getDurationNanos()) {
      return;
    }
    int log = logs[turn % logs.length];
    Runnable replayNextLog =
        () ->
            thread.schedule(() -> replayLogs(logs, turn + 1), REPLAY_GAP_MS, TimeUnit.MILLISECONDS);
    if (clock.getTimeNanos() < 0) {
      thread.schedule(() -> replayLogs(logs, turn), -clock.getTimeNanos(), TimeUnit.NANOSECONDS);
      return;
    }
    reader
        .fetchLatestOffset(log)
        .whenCompleteAsync(
            (endOffset, failure) -> {
              if (failure == null && endOffset > 0 && !closed) {
                replayLog(log, endOffset, replayNextLog);
              } else {
                replayNextLog.run();
              }
            },
            thread);
  }

  void dropConnections() {
    reader.dropConnections();
  }

  /** Freezes the images and measurements, so that another thread may read them. */
  void closeReader() {
    closed = true;
  }

  Collection<LogImage> getImages() {
    return images.values();
  }

  Measurements getMeasurements() {
    return measurements;
  }

  List<String> getErrors() {
    return errors;
  }

  private void replayLog(int log, long endOffset, Runnable onEnd) {
    LogImage image = images.computeIfAbsent(log, _ -> new LogImage(name, log, 0));
    image.rewindReader();
    var ended = new AtomicBoolean();
    replaySubscription =
        subscribeLog(
            log,
            0,
            (offset, clientIndex, requestId, buffer, index, length) -> {
              if (closed || ended.get()) {
                return;
              }
              image.addEntry(
                  offset, codec.identifyEntry(clientIndex, requestId, buffer, index, length));
              long nowNanos = clock.getTimeNanos();
              measurements.getPhase(workload.findPhaseIndex(nowNanos)).replayedBytes += length;
              if (offset + 1 >= endOffset || nowNanos >= workload.getDurationNanos()) {
                ended.set(true);
                Objects.requireNonNull(replaySubscription).close().run();
                onEnd.run();
              }
            });
  }

  /** Only an entry from this machine has a send time on this machine's clock. */
  private void recordDelivery(int log, long entryId, long intendedNanos) {
    if (intendedNanos >= 0 && plan.isLocalEntry(entryId)) {
      long latencyNanos = clock.getTimeNanos() - intendedNanos;
      long weight = plan.getDeliveryWeight(log);
      measurements
          .getPhase(workload.findPhaseIndex(intendedNanos))
          .deliveries
          .recordNanos(latencyNanos, weight);
      measurements.getSecond(intendedNanos).deliveries.recordNanos(latencyNanos, weight);
    }
  }

  private Driver.Subscription subscribeLog(int log, long fromOffset, Driver.EntryVisitor visitor) {
    return reader.subscribeLog(
        log,
        fromOffset,
        visitor,
        failure -> {
          if (!closed) {
            errors.add(
                "%s failed on log %d: %s".formatted(name, log, Failures.describeFailure(failure)));
          }
        });
  }
}
