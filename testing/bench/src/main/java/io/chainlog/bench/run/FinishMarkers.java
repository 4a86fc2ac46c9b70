package io.chainlog.bench.run;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.traffic.EntryCodec;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.traffic.TrafficPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The barrier between the appends of all shards and the read-back, through the logs themselves.
 * When its appends have ended, a shard appends a marker to every log. A log that holds the markers
 * of all shards therefore holds every acknowledged append, whatever the shards' clocks say.
 */
final class FinishMarkers {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_INTERVAL_MS = 200;

  private final TrafficPlan plan;
  private final Driver driver;
  private final EntryCodec codec;

  FinishMarkers(TrafficPlan plan, Driver driver) {
    this.plan = plan;
    this.driver = driver;
    this.codec = new EntryCodec(plan.getWorkload());
  }

  /** Returns the history of the markers, without a result for those that timed out. */
  WorkerHistory appendMarkers() throws InterruptedException {
    int logCount = plan.getWorkload().cluster().logs();
    int clientIndex = EntryIds.FIRST_MARKER_CLIENT + plan.getShard().index();
    Driver.Appender appender = driver.createAppender(0, clientIndex);
    var results = new ConcurrentHashMap<Integer, Long>();
    var remaining = new CountDownLatch(logCount);
    for (int index = 0; index < logCount; index++) {
      int log = index;
      long entryId = EntryIds.createEntryId(clientIndex, log);
      LongConsumer onResult =
          result -> {
            results.put(log, result);
            remaining.countDown();
          };
      byte[] payload = codec.createPayload(entryId, AppendHistory.UNTIMED);
      driver
          .getThread(0)
          .execute(() -> appender.sendAppend(log, codec.getRequestId(entryId), payload, onResult));
    }
    remaining.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    var history = new WorkerHistory();
    for (int log = 0; log < logCount; log++) {
      history
          .getAppends()
          .addAppend(EntryIds.createEntryId(clientIndex, log), log, AppendHistory.UNTIMED);
      history.getAppends().setResult(log, results.getOrDefault(log, AppendHistory.UNKNOWN), 0);
    }
    return history;
  }

  /** Returns an error for each log that still lacks a marker after the timeout. */
  List<String> waitForMarkers(List<Integer> logs) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Driver.Reader reader = driver.createReader(0);
    var errors = new ArrayList<String>();
    for (int log : logs) {
      var missingShards =
          new TreeSet<>(IntStream.range(0, plan.getShard().count()).boxed().toList());
      while (true) {
        missingShards.removeIf(shardIndex -> hasMarker(reader, log, shardIndex));
        if (missingShards.isEmpty()) {
          break;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          errors.add("log %d has no finish marker of the shards %s".formatted(log, missingShards));
          break;
        }
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
    return errors;
  }

  private boolean hasMarker(Driver.Reader reader, int log, int shardIndex) {
    int clientIndex = EntryIds.FIRST_MARKER_CLIENT + shardIndex;
    long requestId = codec.getRequestId(EntryIds.createEntryId(clientIndex, log));
    return reader.containsRequest(log, clientIndex, requestId).exceptionally(_ -> false).join();
  }
}
