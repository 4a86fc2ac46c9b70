package io.chainlog.cluster.admin;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;

/** Formats durations for operators, with units that cannot be mistaken for one another. */
public final class DurationFormat {
  private static final List<TimeUnit> UNITS =
      List.of(
          TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.MINUTES, TimeUnit.SECONDS, TimeUnit.MILLISECONDS);

  private DurationFormat() {}

  /** Returns text such as "1 hour 30 minutes". */
  public static String formatMillis(long durationMs) {
    var text = new StringJoiner(" ").setEmptyValue("0 seconds");
    long remainingMs = durationMs;
    for (TimeUnit unit : UNITS) {
      long count = remainingMs / unit.toMillis(1);
      remainingMs %= unit.toMillis(1);
      if (count > 0) {
        String plural = unit.name().toLowerCase(Locale.ROOT);
        text.add(count + " " + (count == 1 ? plural.substring(0, plural.length() - 1) : plural));
      }
    }
    return text.toString();
  }
}
