package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.IdSummary;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.OffsetKeys;
import io.chainlog.archive.format.RequestIdSet;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchivedIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the request ids of one history, from its summaries and from the objects after them. */
public final class ArchivedRequestIds {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchivedRequestIds.class);

  /** Bounds the time of one read. */
  private static final int MAX_OBJECT_COUNT = 16;

  private final ArchivedLog log;
  private final RequestIdSet ids = new RequestIdSet();
  private List<OffsetRange> gapRanges = List.of();
  private List<OffsetRange> corruptRanges = List.of();
  private LogPosition lastEntry = LogPosition.ZERO;

  /** Starts an empty collection of ids. */
  public ArchivedRequestIds(ArchivedLog log) {
    this.log = log;
  }

  /**
   * See {@link ArchiveSource#readRequestIds}. The result's range is empty if the history starts at
   * or above the end of {@code range}.
   */
  public static ArchivedIds readIds(ArchivedLog log, OffsetRange range, boolean exact) {
    long startOffset = log.getHistory().startOffset();
    if (range.toOffset() <= startOffset) {
      return new ArchivedRequestIds(log)
          .createResult(new OffsetRange(range.toOffset(), range.toOffset()));
    }
    IdSummary summary = findSummary(log, range.toOffset());
    if (range.toOffset() < log.getStartOffset()
        && (summary == null || summary.getEndOffset() < range.toOffset())) {
      // The objects have expired, so only a summary that goes beyond the range has its ids.
      summary = findSummary(log, log.getStartOffset());
      while (summary != null && summary.exact().range().fromOffset() >= range.toOffset()) {
        summary = findSummary(log, summary.exact().range().fromOffset());
      }
    }
    if (summary == null || summary.getEndOffset() < range.toOffset()) {
      long fromOffset =
          Math.max(range.fromOffset(), summary == null ? startOffset : summary.getEndOffset());
      return new ArchivedRequestIds(log).readObjects(new OffsetRange(fromOffset, range.toOffset()));
    }
    return exact || summary.highest() == null ? summary.exact() : summary.highest();
  }

  /**
   * Returns the last intact summary that ends at or below {@code maxOffset}. That of another
   * history counts only where both histories have the same entries.
   */
  public static @Nullable IdSummary findSummary(ArchivedLog log, long maxOffset) {
    IdSummary summary = findInheritedSummary(log, maxOffset);
    long endOffset = summary == null ? log.getHistory().startOffset() : summary.getEndOffset();
    if (endOffset >= Math.min(maxOffset, log.getStartOffset())) {
      return summary;
    }
    // An expiry writes in the history of its time, which is no ancestor if it had no own object.
    for (long historyId : log.getLocation().listHistoryIds(log.getStore())) {
      try {
        ArchivedLog other = ArchivedLog.openHistory(log.getStore(), log.getLocation(), historyId);
        long commonOffset =
            Math.min(
                findCommonEnd(log, other),
                findFirstDifference(log.getHistory(), other.getHistory()));
        IdSummary shared = findOwnSummary(other, Math.min(maxOffset, commonOffset));
        if (shared != null && shared.getEndOffset() > endOffset) {
          summary = shared;
          endOffset = shared.getEndOffset();
        }
      } catch (ArchiveIntegrityException _) {
        // An archiver was killed before it had stored that history.
      }
    }
    return summary;
  }

  /** Returns the offset below which two histories have the same objects. */
  private static long findCommonEnd(ArchivedLog first, ArchivedLog second) {
    Map<Long, Long> secondEnds = listInheritedEnds(second);
    return listInheritedEnds(first).entrySet().stream()
        .mapToLong(end -> Math.min(end.getValue(), secondEnds.getOrDefault(end.getKey(), 0L)))
        .reduce(0, Math::max);
  }

  /**
   * Returns by history id, for {@code log} and each ancestor, up to where {@code log} equals it.
   */
  private static Map<Long, Long> listInheritedEnds(ArchivedLog log) {
    var endOffsets = new HashMap<Long, Long>();
    long offset = Long.MAX_VALUE;
    for (ArchivedLog owner = log; ; owner = owner.getParent()) {
      endOffsets.put(owner.getHistory().historyId(), offset);
      if (!owner.hasParent()) {
        return endOffsets;
      }
      offset = Math.min(offset, owner.getHistory().forkOffset());
    }
  }

  private static @Nullable IdSummary findInheritedSummary(ArchivedLog log, long maxOffset) {
    long offset = maxOffset;
    for (ArchivedLog owner = log; ; owner = owner.getParent()) {
      offset = Math.min(offset, findFirstDifference(log.getHistory(), owner.getHistory()));
      IdSummary summary = findOwnSummary(owner, offset);
      if (summary != null || !owner.hasParent()) {
        return summary;
      }
      offset = Math.min(offset, owner.getHistory().forkOffset());
    }
  }

  /** Checks the summaries that have the only request ids of the expired objects. */
  static Optional<String> findSummaryProblem(ArchivedLog log) {
    for (long endOffset = log.getStartOffset(); endOffset > log.getHistory().startOffset(); ) {
      IdSummary summary = findSummary(log, endOffset);
      if (summary == null || summary.getEndOffset() < endOffset) {
        return Optional.of(
            "object %s is missing or damaged: it has the request ids of expired entries below offset=%d"
                .formatted(log.getStore().formatUrl(findSummaryKey(log, endOffset)), endOffset));
      }
      endOffset = summary.exact().range().fromOffset();
    }
    return Optional.empty();
  }

  /** Returns the key in the nearest history that has it, or else in the oldest. */
  private static String findSummaryKey(ArchivedLog log, long endOffset) {
    String key =
        OffsetKeys.formatKey(
            IdSummary.formatDirectory(log.getLocation(), log.getHistory().historyId()), endOffset);
    return log.hasParent()
            && endOffset <= log.getHistory().forkOffset()
            && log.getStore().readSuffix(key, 1) == null
        ? findSummaryKey(log.getParent(), endOffset)
        : key;
  }

  /** Adds the ids of the entries of {@code object} in {@code range}. */
  public void addObject(ArchiveObject object, OffsetRange range) {
    List<OffsetRange> ranges =
        OffsetRanges.subtractRanges(List.of(range), log.getHistory().lostRanges());
    object.collectRequestIds(ranges, ids);
    for (EntryBlock block : object.getFooter().blocks()) {
      List<OffsetRange> parts =
          OffsetRanges.intersectRanges(
              ranges, OffsetRanges.createRanges(block.firstOffset(), block.endOffset()));
      if (block.isGap()) {
        gapRanges = OffsetRanges.mergeRanges(gapRanges, parts);
      } else if (!parts.isEmpty() && parts.getLast().toOffset() > lastEntry.offset()) {
        long endOffset = parts.getLast().toOffset();
        lastEntry = new LogPosition(object.getFooter().findEpoch(endOffset - 1), endOffset);
      }
    }
  }

  public boolean isFull() {
    return ids.isFull();
  }

  /** {@code range} is all that was added. */
  public ArchivedIds createResult(OffsetRange range) {
    return new ArchivedIds(
        range, gapRanges, corruptRanges, lastEntry, /* exact= */ true, ids.listClients());
  }

  private ArchivedIds readObjects(OffsetRange range) {
    long offset = range.toOffset();
    ArchiveObject successor = null;
    for (int count = 0;
        offset > range.fromOffset() && count < MAX_OBJECT_COUNT && !isFull();
        count++) {
      OffsetRange part;
      try {
        ArchiveObject object = log.getObject(offset - 1);
        part =
            new OffsetRange(Math.max(range.fromOffset(), object.getName().firstOffset()), offset);
        if (successor == null) {
          log.checkPredecessor(object);
        } else {
          log.checkLink(object.getEnd(), successor);
        }
        addObject(object, part);
        successor = object;
      } catch (ArchiveIntegrityException e) {
        LOGGER.warn("log {} lacks request ids: {}", log.getLocation(), e.getMessage());
        part = new OffsetRange(Math.max(range.fromOffset(), findDamageStart(offset)), offset);
        corruptRanges =
            OffsetRanges.mergeRanges(
                corruptRanges,
                OffsetRanges.subtractRanges(List.of(part), log.getHistory().lostRanges()));
        successor = null;
      }
      offset = part.fromOffset();
    }
    return createResult(new OffsetRange(offset, range.toOffset()));
  }

  /** Returns the start of the damaged or missing objects that end at {@code endOffset}. */
  private long findDamageStart(long endOffset) {
    ObjectName name = log.findName(endOffset - 1);
    if (name == null) {
      return 0;
    }
    try {
      long offset = ArchiveObject.openObject(log.getStore(), name).getEnd().offset();
      return offset < endOffset ? offset : name.firstOffset();
    } catch (ArchiveIntegrityException _) {
      return name.firstOffset();
    }
  }

  private static @Nullable IdSummary findOwnSummary(ArchivedLog owner, long maxOffset) {
    String directory =
        IdSummary.formatDirectory(owner.getLocation(), owner.getHistory().historyId());
    for (long offset = maxOffset; ; offset--) {
      List<Long> offsets = OffsetKeys.listOffsets(owner.getStore(), directory, offset, 1);
      if (offsets.isEmpty()) {
        return null;
      }
      offset = offsets.getFirst();
      try {
        return IdSummary.readSummary(owner.getStore(), OffsetKeys.formatKey(directory, offset));
      } catch (ArchiveIntegrityException _) {
        // The objects have the same ids until they expire, and an expiry first replaces this
        // summary.
      }
    }
  }

  private static long findFirstDifference(StoredHistory history, StoredHistory ancestor) {
    List<OffsetRange> differences =
        OffsetRanges.intersectRanges(
            OffsetRanges.mergeRanges(
                OffsetRanges.subtractRanges(history.lostRanges(), ancestor.lostRanges()),
                OffsetRanges.subtractRanges(ancestor.lostRanges(), history.lostRanges())),
            OffsetRanges.createRanges(history.startOffset(), Long.MAX_VALUE));
    return differences.isEmpty() ? Long.MAX_VALUE : differences.getFirst().fromOffset();
  }
}
