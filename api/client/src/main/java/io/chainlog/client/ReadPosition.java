package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reader's position in one history of a log. Offsets are used again after an accepted data loss,
 * a restore from a backup or the re-creation of a topic, so an offset alone cannot show that a
 * reader continues what it has read. Store {@link #toString} with the effects of the entries.
 *
 * @param offset the next offset to read
 * @param fingerprint that of the entry before {@code offset}, or {@link #NO_FINGERPRINT}
 */
public record ReadPosition(long offset, long fingerprint) {
  /** The position is not compared with the log. */
  public static final long NO_FINGERPRINT = 0;

  private static final Pattern TEXT = Pattern.compile("([0-9]{1,18})(?:-([0-9a-f]{16}))?");

  public ReadPosition {
    Arguments.checkNonNegative("offset", offset);
    if (offset == 0 && fingerprint != NO_FINGERPRINT) {
      throw new IllegalArgumentException(
          "offset=0 has no previous entry, so it has no fingerprint");
    }
  }

  public static ReadPosition ofOffset(long offset) {
    return new ReadPosition(offset, NO_FINGERPRINT);
  }

  /** Parses the result of {@link #toString}, or a plain offset. */
  public static ReadPosition parsePosition(String text) {
    Matcher match = TEXT.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "position=" + text + " is not OFFSET or OFFSET-FINGERPRINT with 16 hexadecimal digits");
    }
    return new ReadPosition(
        Long.parseLong(match.group(1)),
        match.group(2) == null ? NO_FINGERPRINT : HexFormat.fromHexDigitsToLong(match.group(2)));
  }

  public boolean hasFingerprint() {
    return fingerprint != NO_FINGERPRINT;
  }

  /** Returns the failure of a reader whose position does not match {@code log}. */
  public ChainlogException createHistoryFailure(LogName log) {
    return new ChainlogException(
        ErrorCode.HISTORY_CHANGED,
        "HISTORY_CHANGED: log %s no longer holds the entry before position=%s, because of a data loss, a restore or the re-creation of its topic"
            .formatted(log, this));
  }

  @Override
  public String toString() {
    return hasFingerprint()
        ? offset + "-" + HexFormat.of().toHexDigits(fingerprint)
        : Long.toString(offset);
  }
}
