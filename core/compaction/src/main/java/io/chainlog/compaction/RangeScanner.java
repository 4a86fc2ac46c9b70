package io.chainlog.compaction;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogGap;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Reads a log without the gaps of {@code range}. Any other missing entry is a failure. */
record RangeScanner(CompactionClient client, LogName log, LogRange range) {
  private static final int MAX_ENTRIES_PER_READ = 16_384;

  /** Passes the entries of {@code [fromOffset, toOffset)} to {@code visitor} while it accepts. */
  void scanEntries(long fromOffset, long toOffset, Predicate<LogEntry> visitor) {
    long offset = skipGaps(fromOffset);
    // A visitor may need only one entry.
    for (int maxEntries = 1; offset < toOffset; maxEntries = MAX_ENTRIES_PER_READ) {
      List<LogEntry> entries =
          client
              .awaitResult(client.read(log, offset, (int) Math.min(maxEntries, toOffset - offset)))
              .entries();
      if (entries.isEmpty() || entries.getLast().getOffset() != offset + entries.size() - 1) {
        throw new ChainlogException(
            ErrorCode.UNAVAILABLE, "log %s no longer holds offset=%d".formatted(log, offset));
      }
      for (LogEntry entry : entries) {
        if (!visitor.test(entry)) {
          return;
        }
      }
      offset = skipGaps(offset + entries.size());
    }
  }

  /** Returns the append time of the first entry of {@code [fromOffset, toOffset)}. */
  OptionalLong findFirstTimestampMs(long fromOffset, long toOffset) {
    LongStream.Builder timestamps = LongStream.builder();
    scanEntries(
        fromOffset,
        toOffset,
        entry -> {
          timestamps.add(entry.getTimestampMs());
          return false;
        });
    return timestamps.build().findFirst();
  }

  private long skipGaps(long fromOffset) {
    long offset = fromOffset;
    for (LogGap gap : range.gaps()) {
      if (gap.fromOffset() <= offset && offset < gap.toOffset()) {
        offset = gap.toOffset();
      }
    }
    return offset;
  }
}
