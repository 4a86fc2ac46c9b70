package io.chainlog.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.LogEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Selects the entries with one key, and counts those for which it cannot tell. */
public final class KeyFilter {
  private final byte @Nullable [] key;
  private long keylessCount;

  /** A null {@code key} selects every entry. */
  public KeyFilter(@Nullable String key) {
    this.key = key == null ? null : key.getBytes(UTF_8);
  }

  public boolean matchesEntry(LogEntry entry) {
    if (key == null) {
      return true;
    }
    byte[] storedKey = entry.getKey();
    keylessCount += storedKey == null ? 1 : 0;
    return Arrays.equals(key, storedKey);
  }

  /** A client of release 1.0.0 routes by key and does not store it. */
  public void printKeylessNotice() {
    if (keylessCount > 0) {
      System.err.println("Skipped " + keylessCount + " entries that have no stored key.");
    }
  }
}
