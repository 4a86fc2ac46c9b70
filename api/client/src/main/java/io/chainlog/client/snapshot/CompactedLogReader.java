package io.chainlog.client.snapshot;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadResult;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostRangeMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Answers the queries that a log refers to its snapshot. Confined to the client's thread.
 *
 * <p>Each query takes the newest valid snapshot, because the retention of tombstones assumes that
 * no reader uses an older one. A compaction never removes the entry at the end offset of its
 * snapshot, so a read below the end of the log always finds an entry or a loss.
 */
public final class CompactedLogReader {
  private static final int MAX_CACHED_LOGS = 256;
  private static final int MAX_RETRY_COUNT = 5;

  private final LogSource source;
  private final Map<LogName, SnapshotSearch> searches =
      new LinkedHashMap<>(4, 0.75f, /* accessOrder= */ true);

  /** {@code source} returns only what a log itself holds. */
  public CompactedLogReader(LogSource source) {
    this.source = source;
  }

  /** Reads any log. The entries of a compacted one may start later, and skip offsets. */
  public CompletableFuture<ReadResult> readEntries(LogName log, long fromOffset, int maxEntries) {
    return source
        .read(log, fromOffset, maxEntries)
        .exceptionallyCompose(
            failure -> {
              CompactedOffsetMessage referral = CompactedOffsetMessage.findMessage(failure);
              return referral == null
                  ? CompletableFuture.failedFuture(failure)
                  : readSnapshot(log, referral, maxEntries);
            });
  }

  /** Reads from the offset of {@code referral} on. */
  public CompletableFuture<ReadResult> readSnapshot(
      LogName log, CompactedOffsetMessage referral, int maxEntries) {
    return querySnapshot(
            log,
            referral,
            search ->
                search
                    .readRecords(referral.offset(), maxEntries)
                    .thenApply(records -> Map.entry(records, search.getManifest().endOffset())))
        .thenCompose(
            found ->
                found.getKey().isEmpty()
                    ? readEntries(log, found.getValue(), maxEntries)
                    : CompletableFuture.completedFuture(convertRecords(found.getKey())));
  }

  /** As in a log, a read stops before a lost range, and fails if that is the first record. */
  private static ReadResult convertRecords(List<SnapshotRecord> records) {
    if (records.get(0) instanceof SnapshotRecord.Loss loss) {
      throw loss.createFailure();
    }
    return new ReadResult(
        records.stream()
            .takeWhile(SnapshotRecord.Kept.class::isInstance)
            .map(record -> ((SnapshotRecord.Kept) record).entry())
            .toList(),
        -1);
  }

  /** Continues a search by time that ended with {@code failure}, if that refers to the snapshot. */
  public CompletableFuture<Long> continueSearch(
      LogName log, Throwable failure, Predicate<SnapshotPage.Bounds> isReached) {
    CompactedOffsetMessage referral = CompactedOffsetMessage.findMessage(failure);
    if (referral == null) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<List<SnapshotRecord>> first =
        querySnapshot(log, referral, search -> search.findRecord(isReached));
    return first.thenApply(
        records ->
            records.stream()
                .mapToLong(SnapshotRecord::fromOffset)
                .reduce(referral.offset(), Math::min));
  }

  private <T> CompletableFuture<T> querySnapshot(
      LogName log,
      CompactedOffsetMessage referral,
      Function<SnapshotSearch, CompletableFuture<T>> query) {
    return queryIfIntact(log, referral.compactedOffset(), query, MAX_RETRY_COUNT)
        .thenApply(result -> result.orElseThrow(() -> createLossFailure(referral)));
  }

  private <T> CompletableFuture<Optional<T>> queryIfIntact(
      LogName log,
      long compactedOffset,
      Function<SnapshotSearch, CompletableFuture<T>> query,
      int retryCount) {
    return SnapshotLog.fetchValidState(source, log, compactedOffset)
        .thenCompose(
            state ->
                state.coversOffset(compactedOffset)
                    ? query.apply(getSearch(state)).thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.<T>empty()))
        .exceptionallyCompose(
            failure -> {
              // These codes describe offsets of the snapshot log, so the caller must not get them.
              ErrorCode code = ChainlogException.findErrorCode(failure);
              if (code == null || !code.isEntryRemoved()) {
                return CompletableFuture.failedFuture(failure);
              }
              if (retryCount == 0) {
                throw new ChainlogException(
                    ErrorCode.UNAVAILABLE,
                    "the snapshot of log %s was replaced during each read".formatted(log));
              }
              return queryIfIntact(log, compactedOffset, query, retryCount - 1);
            });
  }

  private static ChainlogException createLossFailure(CompactedOffsetMessage referral) {
    return new ChainlogException(
        ErrorCode.OFFSET_LOST,
        "until the next compaction has recovered the rest of the snapshot, "
            + LostRangeMessage.formatMessage(
                Math.min(referral.offset(), referral.compactedOffset() - 1),
                referral.compactedOffset()));
  }

  private SnapshotSearch getSearch(SnapshotLog state) {
    SnapshotSearch search = searches.get(state.name());
    if (search == null || !search.getManifest().equals(state.manifest())) {
      search = new SnapshotSearch(source, state);
      searches.put(state.name(), search);
    }
    if (searches.size() > MAX_CACHED_LOGS) {
      searches.remove(searches.keySet().iterator().next());
    }
    return search;
  }
}
