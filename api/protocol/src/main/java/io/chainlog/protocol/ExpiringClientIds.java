package io.chainlog.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;

/**
 * Client ids that end in {@code /expires-SECONDS}, with ten digits of seconds since 1970. A log
 * refuses every request of such an id from that time on, so it can forget the id's request ids and
 * still store no request twice (P2).
 */
public final class ExpiringClientIds {
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  private static final String MARKER = "/expires-";
  private static final byte[] MARKER_BYTES = MARKER.getBytes(US_ASCII);
  private static final int DIGIT_COUNT = 10;

  private ExpiringClientIds() {}

  public static String formatClientId(String prefix, Instant expiry) {
    return String.format(Locale.ROOT, "%s%s%010d", prefix, MARKER, expiry.getEpochSecond());
  }

  /** Returns the expiry of the client id in {@code [index, limit)}, or {@link #NO_EXPIRY}. */
  public static long parseExpiryMs(byte[] buffer, int index, int limit) {
    int digitIndex = limit - DIGIT_COUNT;
    int markerIndex = digitIndex - MARKER_BYTES.length;
    if (markerIndex < index
        || !Arrays.equals(buffer, markerIndex, digitIndex, MARKER_BYTES, 0, MARKER_BYTES.length)) {
      return NO_EXPIRY;
    }
    long seconds = 0;
    for (; digitIndex < limit; digitIndex++) {
      int digit = buffer[digitIndex] - '0';
      if (digit < 0 || digit > 9) {
        return NO_EXPIRY;
      }
      seconds = 10 * seconds + digit;
    }
    return 1000 * seconds;
  }
}
