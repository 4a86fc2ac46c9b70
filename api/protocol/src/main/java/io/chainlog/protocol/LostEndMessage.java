package io.chainlog.protocol;

/** The {@link LostRangeMessage} for a gap of the kind {@link LogGap.Kind#END}. */
public final class LostEndMessage {
  private static final String PREFIX = "an operator accepted the loss of all entries from offset ";

  private LostEndMessage() {}

  public static String formatMessage(long fromOffset, long toOffset) {
    return PREFIX + fromOffset + " on, and the log continues after a gap: nextOffset=" + toOffset;
  }

  public static boolean isLostEnd(String message) {
    return message.contains(PREFIX);
  }
}
