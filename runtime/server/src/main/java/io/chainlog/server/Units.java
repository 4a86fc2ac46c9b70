package io.chainlog.server;

import static java.util.Map.entry;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses sizes and durations. Numbers are integers, because {@code 1.500} is ambiguous. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("([0-9]+) ?([A-Za-z]*)");

  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.ofEntries(
          entry("", 1L),
          entry("b", 1L),
          entry("kb", 1_000L),
          entry("mb", 1_000_000L),
          entry("gb", 1_000_000_000L),
          entry("tb", 1_000_000_000_000L),
          entry("kib", 1L << 10),
          entry("mib", 1L << 20),
          entry("gib", 1L << 30),
          entry("tib", 1L << 40));

  private static final Map<String, Long> MILLISECONDS_PER_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Units() {}

  /** Parses a size such as {@code 4096}, {@code 500MB} or {@code 2TiB}. */
  public static long parseBytes(String text) {
    return parseQuantity(
        text,
        unit -> BYTES_PER_UNIT.get(unit.toLowerCase(Locale.ROOT)),
        "a size such as 4096, 500MB or 2TiB");
  }

  /**
   * Parses a duration such as {@code 250ms}, {@code 30s} or {@code 7d}. Units are lower case,
   * because {@code 6M} may mean months.
   */
  public static Duration parseDuration(String text) {
    return Duration.ofMillis(
        parseQuantity(
            text, MILLISECONDS_PER_UNIT::get, "a duration such as 250ms, 30s, 5m, 12h or 7d"));
  }

  private static long parseQuantity(
      String text, Function<String, @Nullable Long> findFactor, String expected) {
    if (text.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(text);
    Long factor = matcher.matches() ? findFactor.apply(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException("'%s' is not %s".formatted(text, expected));
    }
    try {
      return Math.multiplyExact(Long.parseLong(matcher.group(1)), factor);
    } catch (ArithmeticException | NumberFormatException e) {
      throw new IllegalArgumentException("'%s' is too large".formatted(text), e);
    }
  }
}
