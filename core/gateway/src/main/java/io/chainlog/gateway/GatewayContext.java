package io.chainlog.gateway;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The services and counters that the parts of one {@link GatewayCore} share. */
final class GatewayContext {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long FLUSH_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  final GatewayEnvironment environment;
  final ChainTable table = new ChainTable();
  final Scheduler scheduler;
  final WritePacer writePacer;

  /** The links with buffered requests. */
  final List<Uplink> dirtyLinks = new ArrayList<>();

  /** The logs that have had an unanswered append since the last tick. Only they need the next. */
  final List<LogForwarder> activeLogs = new ArrayList<>();

  final GatewayLatencies latencies = new GatewayLatencies();

  /** The heads' answers since the driver last wrote to the devices, and the time of the first. */
  long unwrittenAnswerCount;

  long firstAnswerNanos;

  GatewayCondition condition = GatewayCondition.HEALTHY;

  long appendCount;
  long repeatCount;
  long flushCount;
  long takeoverCount;
  long heldBytes;

  private boolean isFlushScheduled;

  GatewayContext(GatewayEnvironment environment) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.writePacer = new WritePacer(environment.coalescingRate(), getNowNanos());
  }

  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  void recordAnswer(long writeNanos, long nowNanos) {
    latencies.node().recordDuration(nowNanos - writeNanos, 1);
    if (unwrittenAnswerCount++ == 0) {
      firstAnswerNanos = nowNanos;
    }
  }

  /** All links that coalesce share this timer, after which the driver flushes the core. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.schedule(FLUSH_TICK_NANOS, () -> isFlushScheduled = false);
    }
  }

  /** Prefixes {@code message} with this gateway's id. */
  String formatMessage(String message) {
    return "gateway " + environment.gatewayId() + " " + message;
  }
}
