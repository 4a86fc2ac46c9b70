package io.chainlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.read.ArchiveScanner;
import io.chainlog.archive.read.ArchiveVerifier;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.OffsetRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A log and a store, with the reader's view of the store. */
abstract class ArchiveFixture {
  final MemoryObjectStore store = new MemoryObjectStore();
  final ModelLog log = new ModelLog();

  /** What the last scan has served, also if it failed. */
  final List<String> served = new ArrayList<>();

  final List<OffsetRange> gaps = new ArrayList<>();

  static List<String> formatEntries(List<LogEntry> entries) {
    return entries.stream().map(ArchiveFixture::formatEntry).toList();
  }

  ArchivedLog openLog(Long... historyIds) {
    return HistorySelector.selectHistory(store, ModelLog.LOCATION, Set.of(historyIds));
  }

  List<String> scanLog(ScanRange range, Long... historyIds) {
    served.clear();
    gaps.clear();
    var visitor =
        new ArchiveScanner.Visitor() {
          @Override
          public boolean visitEntry(LogEntry entry) {
            return served.add(formatEntry(entry));
          }

          @Override
          public void visitGap(long fromOffset, long toOffset) {
            gaps.add(new OffsetRange(fromOffset, toOffset));
          }
        };
    new ArchiveScanner(openLog(historyIds), range, visitor, Runnable::run).scanEntries();
    return List.copyOf(served);
  }

  void assertArchiveEquals(ModelLog expected, Long... historyIds) {
    assertThat(scanLog(ScanRange.ALL, historyIds)).isEqualTo(formatEntries(expected.listEntries()));
    assertThat(listProblems(historyIds)).isEmpty();
  }

  List<String> listProblems(Long... historyIds) {
    return ArchiveVerifier.verifyLog(openLog(historyIds), 0, Runnable::run).problems();
  }

  List<ObjectName> listNames(long historyId) {
    return new ObjectName(ModelLog.LOCATION, historyId, Long.MAX_VALUE)
        .listDescending(store, Integer.MAX_VALUE)
        .reversed();
  }

  void replaceObject(String key, UnaryOperator<byte[]> change) {
    store.createObject(key, List.of(change.apply(store.deleteObject(key))));
  }

  static byte[] flipBit(byte[] bytes, int index) {
    byte[] changed = bytes.clone();
    changed[index] ^= 1;
    return changed;
  }

  private static String formatEntry(LogEntry entry) {
    return "%s epoch=%d timestamp=%d hash=%d"
        .formatted(
            entry,
            entry.getEpoch(),
            entry.getTimestampMs(),
            Arrays.hashCode(entry.copyEncodedEntry()));
  }
}
