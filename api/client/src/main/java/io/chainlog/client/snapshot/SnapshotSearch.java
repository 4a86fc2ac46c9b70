package io.chainlog.client.snapshot;

import io.chainlog.client.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Finds the records of one intact snapshot. Confined to the client's thread. */
final class SnapshotSearch {
  private static final int MAX_INDEXED_PAGES = 1024;
  private static final int MAX_PAGES_PER_READ = 16;

  private final LogSource source;
  private final SnapshotLog log;

  /** By the highest offset of a record that starts in it, a page that has been read. */
  private final NavigableMap<Long, Long> pageOffsets = new TreeMap<>();

  SnapshotSearch(LogSource source, SnapshotLog log) {
    this.source = source;
    this.log = log;
  }

  SnapshotManifest getManifest() {
    return log.manifest();
  }

  /** Returns the next records from {@code fromOffset} on, and none only if there are none. */
  CompletableFuture<List<SnapshotRecord>> readRecords(long fromOffset, int maxRecords) {
    Map.Entry<Long, Long> before = pageOffsets.lowerEntry(fromOffset);
    Map.Entry<Long, Long> after = pageOffsets.ceilingEntry(fromOffset);
    long lowPage = before == null ? getManifest().firstPageOffset() : before.getValue() + 1;
    long highPage = after == null ? getManifest().endPageOffset() : after.getValue();
    Predicate<SnapshotPage.Bounds> isReached = bounds -> bounds.offset() >= fromOffset;
    // Most reads continue the previous one or start at the first page.
    return findPage(isReached, lowPage, highPage, lowPage)
        .thenCompose(page -> collectRecords(new RecordAssembler(), page, isReached, maxRecords));
  }

  /** Returns whether the snapshot has kept an entry of {@code [fromOffset, toOffset)}. */
  CompletableFuture<Boolean> hasEntry(long fromOffset, long toOffset) {
    return readRecords(fromOffset, 1)
        .thenCompose(
            records -> {
              if (records.isEmpty() || records.get(0).fromOffset() >= toOffset) {
                return CompletableFuture.completedFuture(false);
              }
              return records.get(0) instanceof SnapshotRecord.Loss loss
                  ? hasEntry(loss.toOffset(), toOffset)
                  : CompletableFuture.completedFuture(true);
            });
  }

  /** Returns the first record that {@code isReached} accepts, if there is one. */
  CompletableFuture<List<SnapshotRecord>> findRecord(Predicate<SnapshotPage.Bounds> isReached) {
    long firstPage = getManifest().firstPageOffset();
    return findPage(isReached, firstPage, getManifest().endPageOffset(), firstPage)
        .thenCompose(page -> collectRecords(new RecordAssembler(), page, isReached, 1));
  }

  /** Returns the first page below {@code highPage} that {@code isReached} accepts, else that. */
  private CompletableFuture<Long> findPage(
      Predicate<SnapshotPage.Bounds> isReached, long lowPage, long highPage, long probedPage) {
    if (lowPage >= highPage) {
      return CompletableFuture.completedFuture(highPage);
    }
    return source
        .read(log.name(), probedPage, 1)
        .thenCompose(
            result -> {
              boolean isAccepted = isReached.test(indexPage(result.entries().get(0)));
              long nextLow = isAccepted ? lowPage : probedPage + 1;
              long nextHigh = isAccepted ? probedPage : highPage;
              return findPage(isReached, nextLow, nextHigh, (nextLow + nextHigh) >>> 1);
            });
  }

  private CompletableFuture<List<SnapshotRecord>> collectRecords(
      RecordAssembler assembler,
      long firstPage,
      Predicate<SnapshotPage.Bounds> isReached,
      int maxRecords) {
    long pageCount =
        Math.min(
            getManifest().endPageOffset() - firstPage,
            Math.min(maxRecords, MAX_PAGES_PER_READ - 1) + 1);
    if (pageCount <= 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    return source
        .read(log.name(), firstPage, (int) pageCount)
        .thenCompose(
            result -> {
              var records = new ArrayList<SnapshotRecord>();
              for (LogEntry page : result.entries()) {
                indexPage(page);
                assembler.addPage(page).stream()
                    .filter(getManifest()::includesRecord)
                    .filter(record -> isReached.test(record.getBounds()))
                    .limit(maxRecords - records.size())
                    .forEach(records::add);
              }
              return records.isEmpty()
                  ? collectRecords(
                      assembler, firstPage + result.entries().size(), isReached, maxRecords)
                  : CompletableFuture.completedFuture(records);
            });
  }

  private SnapshotPage.Bounds indexPage(LogEntry entry) {
    SnapshotPage page = Objects.requireNonNull(SnapshotPage.decodePage(entry));
    if (pageOffsets.size() == MAX_INDEXED_PAGES) {
      pageOffsets.clear();
    }
    if (page.firstRecordIndex() != SnapshotPage.NO_RECORD) {
      pageOffsets.put(page.bounds().offset(), entry.getOffset());
    }
    return page.bounds();
  }
}
