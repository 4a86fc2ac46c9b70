package io.chainlog.server.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.Marker;

/** Drops the log lines of a warm-up's threads, which are about no real node, for every appender. */
public final class WarmUpLogFilter extends TurboFilter {
  static final ThreadGroup THREAD_GROUP =
      new ThreadGroup("warm-up") {
        @Override
        public void uncaughtException(Thread thread, Throwable failure) {
          // The default handler would end the server. WarmUp reports a warm-up that fails.
        }
      };

  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object[] arguments,
      Throwable cause) {
    return THREAD_GROUP.equals(Thread.currentThread().getThreadGroup())
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
