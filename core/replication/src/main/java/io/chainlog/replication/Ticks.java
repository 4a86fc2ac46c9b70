package io.chainlog.replication;

import java.util.concurrent.TimeUnit;

/** The period of a node's retries and timeouts. */
public final class Ticks {
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private Ticks() {}
}
