package io.chainlog.archive.serve;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.ObjectFooter;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.archive.ArchiveSource;
import io.chainlog.cluster.archive.TimeSearchKey;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Blocking binary searches over the footers of a range that the archive has. */
final class IndexSearches {
  private IndexSearches() {}

  /** See {@link ArchiveSource#findTimestamp}. */
  static long findTimestamp(ArchivedLog log, OffsetRange range, TimeSearchKey key) {
    Predicate<EntryBlock> isOlder =
        block -> block.getMaxTimestampMs(key.includesProducerTimestamps()) < key.timestampMs();
    ArchiveObject last = log.getObject(range.toOffset() - 1);
    EntryBlock lastBlock = last.getFooter().findBlock(range.toOffset() - 1);
    if (!lastBlock.isGap() && isOlder.test(lastBlock)) {
      return range.toOffset();
    }
    long offset = Math.max(range.fromOffset(), log.findFirstOffset(isOlder, last.getName()));
    // The end of the last entry that is older. It is the start of a gap that follows that entry.
    long olderEndOffset = offset;
    while (offset < range.toOffset()) {
      ArchiveObject object = log.getObject(offset);
      for (EntryBlock block : object.getFooter().blocks()) {
        if (block.isGap() || block.endOffset() <= offset) {
          continue;
        }
        if (!isOlder.test(block)) {
          for (RecordBatch batch : object.readBlocks(List.of(block)).getFirst()) {
            if (reachesTime(batch, key)) {
              break;
            }
            olderEndOffset = Math.max(olderEndOffset, batch.getEndOffset());
          }
          return Math.min(olderEndOffset, range.toOffset());
        }
        olderEndOffset = block.endOffset();
      }
      offset = object.getEnd().offset();
    }
    return Math.min(olderEndOffset, range.toOffset());
  }

  private static boolean reachesTime(RecordBatch batch, TimeSearchKey key) {
    byte[] bytes = batch.getBytes();
    long timestampMs = batch.getTimestampMs();
    for (int index = RecordBatch.HEADER_BYTES;
        key.includesProducerTimestamps() && index < bytes.length;
        index += EntryFormat.getEntryLength(bytes, index)) {
      timestampMs = Math.max(timestampMs, EntryFormat.getProducerTimestampMs(bytes, index));
    }
    return timestampMs >= key.timestampMs();
  }

  /** See {@link ArchiveSource#listEpochs}. */
  static List<LogPosition> listEpochs(ArchivedLog log, OffsetRange range) {
    var offsetsByEpoch = new TreeMap<Long, Long>();
    var unexpired =
        new OffsetRange(Math.max(range.fromOffset(), log.getStartOffset()), range.toOffset());
    collectEpochs(log, unexpired, 0, Long.MAX_VALUE, offsetsByEpoch);
    var epochsByOffset = new TreeMap<Long, LogPosition>();
    offsetsByEpoch.forEach(
        (epoch, offset) -> {
          long firstOffset = Math.max(offset, range.fromOffset());
          epochsByOffset.put(firstOffset, new LogPosition(epoch, firstOffset));
        });
    return List.copyOf(epochsByOffset.headMap(range.toOffset()).values());
  }

  /** See {@link ArchiveSource#findObjectStart}. */
  static long findObjectStart(ArchivedLog log, OffsetRange range) {
    return log.listNames(range.fromOffset(), range.toOffset()).stream()
        .map(ObjectName::firstOffset)
        .findFirst()
        .orElse(range.toOffset());
  }

  /** Returns the end of an intact object, and the start of a damaged one. */
  private static long findIntactEnd(ArchivedLog log, ObjectName name) {
    try {
      return ArchiveObject.openObject(log.getStore(), name).getEnd().offset();
    } catch (ArchiveIntegrityException _) {
      return name.firstOffset();
    }
  }

  /** Epochs never decrease, so no epoch begins between two entries of the same one. */
  private static void collectEpochs(
      ArchivedLog log,
      OffsetRange range,
      long previousEpoch,
      long nextEpoch,
      Map<Long, Long> offsetsByEpoch) {
    if (range.countEntries() <= 0 || previousEpoch == nextEpoch) {
      return;
    }
    long offset = range.fromOffset() + range.countEntries() / 2;
    List<LogPosition> epochs = List.of();
    OffsetRange object;
    try {
      ObjectFooter footer = log.getObject(offset).getFooter();
      epochs = footer.epochs();
      object = new OffsetRange(footer.getFirstOffset(), footer.getEndOffset());
    } catch (ArchiveIntegrityException _) {
      // Its entries cannot be copied either, so their epochs do not matter.
      ObjectName name = log.findName(offset);
      long firstOffset = name == null ? range.fromOffset() : findIntactEnd(log, name);
      object =
          new OffsetRange(
              Math.min(firstOffset, offset),
              findObjectStart(log, new OffsetRange(offset + 1, range.toOffset())));
    }
    epochs.forEach(start -> offsetsByEpoch.merge(start.epoch(), start.offset(), Math::min));
    collectEpochs(
        log,
        new OffsetRange(range.fromOffset(), object.fromOffset()),
        previousEpoch,
        epochs.isEmpty() ? nextEpoch : epochs.getFirst().epoch(),
        offsetsByEpoch);
    collectEpochs(
        log,
        new OffsetRange(object.toOffset(), range.toOffset()),
        epochs.isEmpty() ? previousEpoch : epochs.getLast().epoch(),
        nextEpoch,
        offsetsByEpoch);
  }
}
