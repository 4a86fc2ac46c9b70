package io.chainlog.gateway;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The services and counters that the parts of one {@link GatewayCore} share. */
final class GatewayContext {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final GatewayEnvironment environment;
  final ChainTable table = new ChainTable();
  final Scheduler scheduler;

  /** The links with buffered requests. */
  final List<Uplink> dirtyLinks = new ArrayList<>();

  long appendCount;
  long repeatCount;
  long flushCount;
  long takeoverCount;
  long heldBytes;

  GatewayContext(GatewayEnvironment environment) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
  }

  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  /** Prefixes {@code message} with this gateway's id. */
  String formatMessage(String message) {
    return "gateway " + environment.gatewayId() + " " + message;
  }
}
