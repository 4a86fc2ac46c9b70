package io.chainlog.archive.upload;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.IdSummary;
import io.chainlog.archive.format.OffsetKeys;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.ArchivedRequestIds;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.protocol.ExpiringClientIds;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes the {@link IdSummary} objects of one history. Any number of writers may run. */
public final class IdSummarizer {
  /**
   * Bounds the memory. With more clients, a restored log must read all ids before its first append.
   */
  private static final int MAX_CLIENT_COUNT = 200_000;

  /** The mean distance between summaries. */
  private static final int OBJECTS_PER_SUMMARY = 16;

  /** A log refuses an expired client id, but its clock may lag behind an entry's timestamp. */
  private static final long EXPIRY_MARGIN_MS = TimeUnit.DAYS.toMillis(1);

  private IdSummarizer() {}

  /** The digest decides, so that all archivers agree without keeping or reading any state. */
  static boolean isDue(ChainEnd end) {
    return HexFormat.fromHexDigits(end.digest(), 0, 4) % OBJECTS_PER_SUMMARY == 0;
  }

  /** Summarizes the objects from the last intact summary to {@code endOffset}, where one ends. */
  public static void summarizeIds(ArchivedLog log, long endOffset) {
    IdSummary previous = ArchivedRequestIds.findSummary(log, endOffset);
    long offset = previous == null ? log.getHistory().startOffset() : previous.getEndOffset();
    String directory = IdSummary.formatDirectory(log.getLocation(), log.getHistory().historyId());
    while (offset < endOffset) {
      var ids = new ArchivedRequestIds(log);
      ChainEnd end = null;
      do {
        ArchiveObject object = end == null ? log.getObject(offset) : log.getSuccessor(end);
        end = object.getEnd();
        ids.addObject(object, new OffsetRange(object.getName().firstOffset(), end.offset()));
      } while (end.offset() < endOffset && !ids.isFull());
      ArchivedIds exact = ids.createResult(new OffsetRange(offset, end.offset()));
      ArchivedIds earlier = previous == null ? exact : previous.highest();
      previous =
          new IdSummary(
              exact, earlier == null ? null : mergeHighestIds(earlier, exact, end.timestampMs()));
      offset = end.offset();
      previous.storeSummary(log.getStore(), OffsetKeys.formatKey(directory, offset));
    }
  }

  private static @Nullable ArchivedIds mergeHighestIds(
      ArchivedIds earlier, ArchivedIds later, long timeMs) {
    var clients = new LinkedHashMap<ByteBuffer, ArchivedIds.ClientIds>();
    for (ArchivedIds ids : List.of(earlier, later)) {
      for (ArchivedIds.ClientIds client : ids.clients()) {
        byte[] clientId = client.clientId();
        if (ExpiringClientIds.parseExpiryMs(clientId, 0, clientId.length)
            > timeMs - EXPIRY_MARGIN_MS) {
          clients.merge(
              ByteBuffer.wrap(clientId),
              new ArchivedIds.ClientIds(clientId, new long[] {0, client.getHighestId()}),
              BinaryOperator.maxBy(Comparator.comparingLong(ArchivedIds.ClientIds::getHighestId)));
        }
      }
    }
    return clients.size() > MAX_CLIENT_COUNT
        ? null
        : new ArchivedIds(
            new OffsetRange(earlier.range().fromOffset(), later.range().toOffset()),
            OffsetRanges.mergeRanges(earlier.gapRanges(), later.gapRanges()),
            List.of(),
            Collections.max(List.of(earlier.lastEntry(), later.lastEntry())),
            /* exact= */ false,
            List.copyOf(clients.values()));
  }
}
