package io.chainlog.archive.read;

import org.jspecify.annotations.Nullable;

/**
 * Selects archived entries. {@code toTimeMs} is exclusive.
 *
 * @param key null for all entries
 */
@SuppressWarnings("ArrayRecordComponent")
public record ScanRange(long fromOffset, long fromTimeMs, long toTimeMs, byte @Nullable [] key) {
  /** As {@code fromOffset}, the start of the archive. */
  public static final long OLDEST = -1;

  public static final ScanRange ALL = new ScanRange(OLDEST, 0, Long.MAX_VALUE, null);
}
