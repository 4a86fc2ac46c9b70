package io.chainlog.compaction;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One compacted log and its snapshot log, which answer at once. */
final class MemoryCluster implements CompactionClient {
  static final class MemoryLog {
    final TreeMap<Long, LogEntry> entries = new TreeMap<>();
    final List<LogGap> gaps = new ArrayList<>();
    long startOffset;
    long endOffset;

    void loseRange(long fromOffset, long toOffset) {
      entries.subMap(fromOffset, toOffset).clear();
      gaps.add(new LogGap(fromOffset, toOffset, LogGap.Kind.ENTRIES));
    }

    void trimLog(long offset) {
      startOffset = Math.max(startOffset, offset);
      entries.headMap(offset).clear();
      gaps.removeIf(gap -> gap.toOffset() <= offset);
    }
  }

  final MemoryLog log = new MemoryLog();
  final MemoryLog snapshots = new MemoryLog();
  TopicDescriptor topic;
  long timeMs = 1_000_000_000;

  MemoryCluster(TopicDescriptor topic) {
    this.topic = topic;
  }

  @Override
  public CompletableFuture<ReadResult> read(LogName name, long fromOffset, int maxEntries) {
    MemoryLog source = selectLog(name);
    if (fromOffset < source.startOffset) {
      String referral = new CompactedOffsetMessage(fromOffset, source.startOffset).formatMessage();
      return CompletableFuture.failedFuture(
          new ChainlogException(ErrorCode.OFFSET_TRIMMED, source == log ? referral : "trimmed"));
    }
    var entries = new ArrayList<LogEntry>();
    while (entries.size() < maxEntries && source.entries.containsKey(fromOffset + entries.size())) {
      entries.add(source.entries.get(fromOffset + entries.size()));
    }
    return entries.isEmpty() && fromOffset < source.endOffset
        ? CompletableFuture.failedFuture(new ChainlogException(ErrorCode.OFFSET_LOST, "lost"))
        : CompletableFuture.completedFuture(new ReadResult(entries, source.endOffset));
  }

  @Override
  public CompletableFuture<LogRange> getOffsetRange(LogName name) {
    MemoryLog source = selectLog(name);
    var gaps = new ArrayList<>(source.gaps);
    if (source == log && log.startOffset > 0) {
      gaps.addFirst(new LogGap(0, log.startOffset, LogGap.Kind.COMPACTED));
    }
    return CompletableFuture.completedFuture(
        new LogRange(source == log ? 0 : source.startOffset, source.endOffset, gaps));
  }

  @Override
  public CompletableFuture<LogRoute> connectToHead(LogName name) {
    return CompletableFuture.completedFuture(new LogRoute(0, 1, List.of("member")));
  }

  @Override
  public CompletableFuture<LogRange> getOffsetRangeFromMember(String address, LogName name) {
    return getOffsetRange(name);
  }

  @Override
  public CompletableFuture<Long> findOffsetByTime(LogName name, long timestampMs) {
    return CompletableFuture.completedFuture(
        log.entries.values().stream()
            .filter(entry -> entry.getTimestampMs() >= timestampMs)
            .mapToLong(LogEntry::getOffset)
            .findFirst()
            .orElse(log.endOffset));
  }

  @Override
  public CompletableFuture<Long> findOffsetBySize(LogName name, long byteCount) {
    long remainingBytes = byteCount;
    for (LogEntry entry : log.entries.descendingMap().values()) {
      remainingBytes -= entry.getPayloadLength();
      if (remainingBytes < 0) {
        return CompletableFuture.completedFuture(entry.getOffset() + 1);
      }
    }
    return CompletableFuture.completedFuture(log.startOffset);
  }

  @Override
  public CompletableFuture<Long> appendGroup(LogName name, byte[] group) {
    MemoryLog target = selectLog(name);
    var bytes = new byte[RecordBatch.HEADER_BYTES + group.length];
    System.arraycopy(group, 0, bytes, RecordBatch.HEADER_BYTES, group.length);
    int entryCount = (int) EntryGroups.streamEntryIndexes(group).count();
    RecordBatch batch = RecordBatch.sealBatch(bytes, entryCount, 1, target.endOffset, timeMs);
    new LogEntry(batch, RecordBatch.HEADER_BYTES, target.endOffset)
        .listBatchEntries()
        .forEach(entry -> target.entries.put(target.endOffset++, entry));
    return CompletableFuture.completedFuture(batch.getFirstOffset());
  }

  @Override
  public CompletableFuture<String> sendAdminRequest(String json) {
    AdminResponse response =
        switch (AdminJson.decodeRequest(json)) {
          case AdminRequest.TrimCompactedLog trim -> {
            log.trimLog(trim.endOffset());
            snapshots.trimLog(trim.pageOffset());
            yield new AdminResponse.Result(true, List.of());
          }
          case AdminRequest.ListTopics _ -> new AdminResponse.Topics(List.of(topic));
          default -> new AdminResponse.Revision(1, timeMs);
        };
    return CompletableFuture.completedFuture(AdminJson.encodeJson(response));
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) {
    if (future.isCompletedExceptionally()) {
      throw (RuntimeException) future.exceptionNow();
    }
    return future.resultNow();
  }

  private MemoryLog selectLog(LogName name) {
    return TopicNames.isSnapshotTopic(name.topic()) ? snapshots : log;
  }
}
