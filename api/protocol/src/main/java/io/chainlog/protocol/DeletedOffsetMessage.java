package io.chainlog.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The message of {@link ErrorCode#OFFSET_TRIMMED} for an offset below a topic's first one. */
public final class DeletedOffsetMessage {
  /** Stands for every entry of a deleted topic, so that no position in that topic matches. */
  private static final long FINGERPRINT = 1;

  private static final Pattern FIRST_OFFSET = Pattern.compile("firstOffset=(\\d+)");

  private DeletedOffsetMessage() {}

  public static String formatMessage(long offset, long firstOffset) {
    return EntryFingerprints.addToMessage(
        "offset=%d belongs to a deleted topic of this name; the present one starts at firstOffset=%d"
            .formatted(offset, firstOffset),
        FINGERPRINT);
  }

  /** Returns the topic's first offset, or 0 if {@code message} is another one. */
  public static long findFirstOffset(String message) {
    Matcher matcher = FIRST_OFFSET.matcher(message);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
