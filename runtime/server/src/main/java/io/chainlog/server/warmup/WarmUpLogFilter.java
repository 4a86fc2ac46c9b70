package io.chainlog.server.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.Arrays;
import org.slf4j.Marker;

/** Drops the log lines of a warm-up's threads, which are about no real node, for every appender. */
public final class WarmUpLogFilter extends TurboFilter {
  static final class FilteredThreadGroup extends ThreadGroup {
    private volatile boolean isFiltered = true;

    FilteredThreadGroup() {
      super("warm-up");
    }

    /** Makes the remaining threads ordinary ones. */
    void endFiltering() {
      isFiltered = false;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
      // The default handler would end the server. WarmUp reports a warm-up that fails.
      if (!isFiltered) {
        super.uncaughtException(thread, failure);
      }
    }
  }

  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object[] arguments,
      Throwable cause) {
    if (level != null
        && level.isGreaterOrEqual(Level.WARN)
        && logger.getName().startsWith("org.apache.ratis.")
        && (format + Arrays.toString(arguments)).contains(ElectionWarmUp.ID_PREFIX)) {
      // The thread may be of a pool that the real controller has started.
      return FilterReply.DENY;
    }
    // Ratis puts its threads in a subgroup.
    for (ThreadGroup group = Thread.currentThread().getThreadGroup();
        group != null;
        group = group.getParent()) {
      if (group instanceof FilteredThreadGroup warmUp && warmUp.isFiltered) {
        return FilterReply.DENY;
      }
    }
    return FilterReply.NEUTRAL;
  }
}
