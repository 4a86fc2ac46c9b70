package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the selected entries of one log to a visitor, in order. It serves an object only after it
 * has checked the object's links to its neighbours, and reads only the blocks that can match.
 */
public final class ArchiveScanner {
  private static final int MAX_PENDING_FOOTERS = 16;
  private static final int MAX_PENDING_RUNS = 8;
  private static final long FIRST_LISTING_SPAN = 1 << 20;

  /** Receives a scan's results on the calling thread. */
  public interface Visitor {
    /** Returns false to end the scan. */
    boolean visitEntry(LogEntry entry);

    /** The offsets from {@code fromOffset} to {@code toOffset} (exclusive) have no entries. */
    void visitGap(long fromOffset, long toOffset);

    /** A search for a key has passed an object with {@code entryCount} entries that have none. */
    default void visitKeylessEntries(int entryCount) {}
  }

  private record Selection(ArchiveObject object, List<EntryBlock> blocks) {}

  private record Run(List<EntryBlock> blocks, List<List<RecordBatch>> batches) {}

  private final ArchivedLog log;
  private final ScanRange range;
  private final Visitor visitor;
  private final Executor executor;
  private long fromOffset;
  private long gapEndOffset;

  public ArchiveScanner(ArchivedLog log, ScanRange range, Visitor visitor, Executor executor) {
    this.log = log;
    this.range = range;
    this.visitor = visitor;
    this.executor = executor;
  }

  /**
   * Returns false if the visitor has ended the scan.
   *
   * @throws IllegalArgumentException if the first offset of the range is outside the archive
   */
  public boolean scanEntries() {
    ObjectName last = log.findLastName();
    if ((range.fromOffset() != ScanRange.OLDEST && isAtEnd(last)) || last == null) {
      return true;
    }
    fromOffset = Math.max(range.fromOffset(), log.getStartOffset());
    if (range.fromTimeMs() > 0) {
      fromOffset = Math.max(fromOffset, log.findOffsetByTime(range.fromTimeMs(), last));
    }
    var runs = new OrderedPrefetcher<>(new RunTasks(last), executor, MAX_PENDING_RUNS);
    while (runs.hasNext()) {
      Run run = runs.next();
      for (int index = 0; index < run.blocks().size(); index++) {
        if (!visitBlock(run.blocks().get(index), run.batches().get(index))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Checks that the first offset is inside the archive, and returns whether it is the end. */
  private boolean isAtEnd(@Nullable ObjectName last) {
    long offset = range.fromOffset();
    if (last != null && offset >= log.getStartOffset() && offset <= last.firstOffset()) {
      return false;
    }
    long endOffset =
        last == null
            ? log.getStartOffset()
            : ArchiveObject.openObject(log.getStore(), last).getEnd().offset();
    if (offset < log.getStartOffset() || offset > endOffset) {
      throw new IllegalArgumentException(
          "offset %d is not archived; the archive of log %s has the range %d to %d"
              .formatted(offset, log.getLocation(), log.getStartOffset(), endOffset));
    }
    return offset == endOffset;
  }

  private boolean visitBlock(EntryBlock block, List<RecordBatch> batches) {
    long firstOffset = Math.max(block.firstOffset(), fromOffset);
    if (block.isGap()) {
      visitGap(firstOffset, block.endOffset());
    }
    for (RecordBatch batch : batches) {
      if (batch.getTimestampMs() < range.fromTimeMs()
          || batch.getTimestampMs() >= range.toTimeMs()) {
        continue;
      }
      OffsetRange lost = log.findLostRange(batch.getEndOffset() - 1);
      if (lost != null) {
        if (batch.getEndOffset() > firstOffset) {
          visitGap(Math.max(fromOffset, lost.fromOffset()), lost.toOffset());
        }
        continue;
      }
      int entryIndex = RecordBatch.HEADER_BYTES;
      for (long offset = batch.getFirstOffset(); offset < batch.getEndOffset(); offset++) {
        var entry = new LogEntry(batch, entryIndex, offset);
        if (offset >= firstOffset
            && (range.key() == null || Arrays.equals(range.key(), entry.getKey()))
            && !visitor.visitEntry(entry)) {
          return false;
        }
        entryIndex += EntryFormat.getEntryLength(batch.getBytes(), entryIndex);
      }
    }
    return true;
  }

  /** A lost range can span many batches, and overlap a stored gap. */
  private void visitGap(long firstOffset, long endOffset) {
    if (endOffset > gapEndOffset) {
      visitor.visitGap(Math.max(firstOffset, gapEndOffset), endOffset);
      gapEndOffset = endOffset;
    }
  }

  private Selection selectBlocks(ObjectName name) {
    ArchiveObject object = ArchiveObject.openObject(log.getStore(), name);
    byte[] key = range.key();
    BitSet keyIndexes = key == null ? null : object.findBlockIndexes(key);
    var selected = new ArrayList<EntryBlock>();
    List<EntryBlock> blocks = object.getFooter().blocks();
    for (int index = 0; index < blocks.size(); index++) {
      EntryBlock block = blocks.get(index);
      if (block.endOffset() > fromOffset
          && (block.lastTimestampMs() >= range.fromTimeMs() || block.isGap())
          && (keyIndexes == null || keyIndexes.get(index) || block.isGap())) {
        selected.add(block);
      }
      if (block.lastTimestampMs() >= range.toTimeMs()) {
        break;
      }
    }
    return new Selection(object, selected);
  }

  /** Lists the names in growing spans of offsets, so that a short scan lists few of them. */
  private final class FooterTasks implements Iterator<Supplier<Selection>> {
    private final Deque<ObjectName> names = new ArrayDeque<>();
    private final long endOffset;
    private long listedOffset;
    private long span = FIRST_LISTING_SPAN;

    FooterTasks(long firstOffset, long endOffset) {
      this.listedOffset = firstOffset;
      this.endOffset = endOffset;
    }

    @Override
    public boolean hasNext() {
      while (names.isEmpty() && listedOffset < endOffset) {
        long offsetCount = Math.min(span, endOffset - listedOffset);
        names.addAll(log.listNames(listedOffset, listedOffset + offsetCount));
        listedOffset += offsetCount;
        span = Math.min(2 * span, Long.MAX_VALUE / 4);
      }
      return !names.isEmpty();
    }

    @Override
    public Supplier<Selection> next() {
      ObjectName name = names.remove();
      return () -> selectBlocks(name);
    }
  }

  /** Turns linked objects into reads. A failure is thrown after the reads of earlier objects. */
  private final class RunTasks implements Iterator<Supplier<Run>> {
    private final Deque<Supplier<Run>> tasks = new ArrayDeque<>();
    private final Iterator<Selection> selections;
    private final ObjectName last;
    private @Nullable Selection current;
    private @Nullable RuntimeException nextFailure;

    RunTasks(ObjectName last) {
      this.last = last;
      ArchiveObject first = log.getObject(fromOffset);
      long firstOffset = first.getName().firstOffset();
      if (firstOffset == last.firstOffset()) {
        log.checkPredecessor(first);
      }
      selections =
          new OrderedPrefetcher<>(
              new FooterTasks(firstOffset, last.firstOffset() + 1), executor, MAX_PENDING_FOOTERS);
      current = takeSelection(firstOffset);
    }

    @Override
    public boolean hasNext() {
      while (tasks.isEmpty() && current != null) {
        Selection selection = current;
        current = findSuccessor(selection.object());
        if (range.key() != null) {
          visitor.visitKeylessEntries(selection.object().getFooter().keylessCount());
        }
        for (List<EntryBlock> run : ArchiveObject.splitBlocks(selection.blocks())) {
          tasks.add(() -> new Run(run, selection.object().readBlocks(run)));
        }
      }
      if (tasks.isEmpty() && nextFailure != null) {
        throw nextFailure;
      }
      return !tasks.isEmpty();
    }

    @Override
    public Supplier<Run> next() {
      return tasks.remove();
    }

    /** Only a broken link withholds {@code object}, because either end of it may be foreign. */
    private @Nullable Selection findSuccessor(ArchiveObject object) {
      if (object.getName().equals(last)) {
        return null;
      }
      ChainEnd end = object.getEnd();
      boolean isNeeded = end.timestampMs() < range.toTimeMs();
      Selection next;
      try {
        next = takeSelection(end.offset());
      } catch (ArchiveIntegrityException e) {
        nextFailure = isNeeded ? e : null;
        return null;
      }
      log.checkLink(end, next.object());
      return isNeeded ? next : null;
    }

    private Selection takeSelection(long firstOffset) {
      Selection next = selections.hasNext() ? selections.next() : null;
      if (next == null || next.object().getName().firstOffset() > firstOffset) {
        throw log.createMissingFailure(firstOffset);
      }
      return next;
    }
  }
}
