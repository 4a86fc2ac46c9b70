package io.chainlog.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The message of {@link ErrorCode#OFFSET_LOST}. */
public final class LostRangeMessage {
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
    Matcher matcher = NEXT_OFFSET.matcher(message);
    if (!matcher.find()) {
      throw new MalformedDataException("no nextOffset in message=" + message);
    }
    return Long.parseLong(matcher.group(1));
  }
}
