package io.chainlog.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The message of {@link ErrorCode#OFFSET_LOST}. */
public final class LostRangeMessage {
  private static final Pattern FIRST_OFFSET = Pattern.compile("offsets? (\\d+) (?:to|on)");
  private static final Pattern NEXT_OFFSET = Pattern.compile("nextOffset=(\\d+)");

  private LostRangeMessage() {}

  public static String formatMessage(long fromOffset, long toOffset) {
    return "offsets "
        + fromOffset
        + " to "
        + (toOffset - 1)
        + " had no intact copy, and an operator accepted their loss: nextOffset="
        + toOffset;
  }

  /** Returns the offset at which a reader can continue. */
  public static long parseNextOffset(String message) {
    return parseOffset(NEXT_OFFSET, message);
  }

  /** Returns the first offset of the lost range. */
  public static long parseFirstOffset(String message) {
    return parseOffset(FIRST_OFFSET, message);
  }

  private static long parseOffset(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.find()) {
      throw new MalformedDataException("no lost range in message=" + message);
    }
    return Long.parseLong(matcher.group(1));
  }
}
