package io.chainlog.protocol;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The hash by which a reader's position names the entry before it. A node keeps that of its last
 * trimmed entry, and returns it in the message of {@link ErrorCode#OFFSET_TRIMMED} for that offset.
 */
public final class EntryFingerprints {
  /** No entry has this fingerprint. */
  public static final long UNKNOWN = 0;

  private static final Pattern FIELD = Pattern.compile("fingerprint=([0-9a-f]{16})");

  private EntryFingerprints() {}

  /**
   * Returns the FNV-1a hash, seeded with the timestamp, of payload length, payload checksum,
   * request id and client id. Applications store it, so it must never change.
   */
  public static long computeFingerprint(RecordBatch batch, int entryIndex) {
    byte[] bytes = batch.getBytes();
    long hash = batch.getTimestampMs();
    int limit = EntryFormat.getPayloadIndex(bytes, entryIndex);
    // The flags are skipped, because they depend on the connection's options.
    for (int index = entryIndex + 1; index < limit; index++) {
      hash = (hash ^ (bytes[index] & 0xff)) * 0x100000001b3L;
    }
    return hash == UNKNOWN ? 1 : hash;
  }

  /** Adds the fingerprint of the refused offset's entry to a message, unless it is unknown. */
  public static String addToMessage(String message, long fingerprint) {
    return fingerprint == UNKNOWN
        ? message
        : message + ", fingerprint=" + HexFormat.of().toHexDigits(fingerprint);
  }

  /** Returns the fingerprint in a result of {@link #addToMessage}, or {@link #UNKNOWN}. */
  public static long findInMessage(String message) {
    Matcher matcher = FIELD.matcher(message);
    return matcher.find() ? HexFormat.fromHexDigitsToLong(matcher.group(1)) : UNKNOWN;
  }
}
