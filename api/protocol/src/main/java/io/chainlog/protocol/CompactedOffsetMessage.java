package io.chainlog.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The message of {@link ErrorCode#OFFSET_TRIMMED} that refers a client to the snapshot of a
 * compacted log. A client that does not know it fails, and so skips no entry.
 *
 * @param offset the requested one, or for a search by time the answer among the later entries
 * @param compactedOffset the first offset that the log itself still holds
 */
public record CompactedOffsetMessage(long offset, long compactedOffset) {
  private static final Pattern FIELDS =
      Pattern.compile(
          "offset=(\\d+) needs the snapshot of the entries below compactedOffset=(\\d+)");

  /** Returns null unless {@code failure} has such a message. */
  public static @Nullable CompactedOffsetMessage findMessage(Throwable failure) {
    Matcher matcher = FIELDS.matcher(String.valueOf(failure.getMessage()));
    return matcher.find()
        ? new CompactedOffsetMessage(
            Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }

  public String formatMessage() {
    return "offset=%d needs the snapshot of the entries below compactedOffset=%d, which clients read from release 1.2.0 on"
        .formatted(offset, compactedOffset);
  }
}
