package io.chainlog.client;

import io.chainlog.protocol.EntryFormat;
import java.nio.charset.StandardCharsets;

/** Checks of callers' arguments, which throw {@link IllegalArgumentException}. */
final class Arguments {
  private Arguments() {}

  static long checkNonNegative(String name, long value) {
    return checkRange(name, value, 0, Long.MAX_VALUE);
  }

  static long checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d is outside %d..%d".formatted(name, value, minimum, maximum));
    }
    return value;
  }

  /** An unpaired surrogate would be encoded as '?', which could merge two clients' ids. */
  static byte[] encodeClientId(String clientId) {
    byte[] bytes = clientId.getBytes(StandardCharsets.UTF_8);
    checkRange("UTF-8 byte count of clientId", bytes.length, 1, EntryFormat.MAX_CLIENT_ID_BYTES);
    if (!new String(bytes, StandardCharsets.UTF_8).equals(clientId)) {
      throw new IllegalArgumentException("clientId=" + clientId + " has an unpaired surrogate");
    }
    return bytes;
  }
}
