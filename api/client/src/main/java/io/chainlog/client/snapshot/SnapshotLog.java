package io.chainlog.client.snapshot;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.TopicNames;
import java.util.concurrent.CompletableFuture;

/** The state of the log that holds the snapshots of a compacted log. */
public record SnapshotLog(LogName name, LogRange range, SnapshotManifest manifest) {
  /** How far the timestamp of an entry can be ahead of the cluster time. */
  private static final long MAX_CLOCK_SKEW_MS = 1000;

  /** The result has every snapshot that was complete before the call. */
  public static CompletableFuture<SnapshotLog> fetchState(LogSource source, LogName compactedLog) {
    var name =
        new LogName(TopicNames.formatSnapshotTopic(compactedLog.topic()), compactedLog.index());
    return source
        .getOffsetRange(name)
        .thenCompose(
            range ->
                findManifest(source, name, range, range.latestOffset() - 1)
                    .thenApply(manifest -> new SnapshotLog(name, range, manifest)));
  }

  /**
   * Like {@link #fetchState(LogSource, LogName)}, but returns to the previous snapshot if the
   * newest one still awaits its trim and was made from entries that the log has since given up. It
   * would serve those entries, and lack the values that they replaced. A later lost end of the
   * snapshot log alone counts too: the archive may have returned pages to a cluster that was rolled
   * back, and whose log has assigned their offsets again.
   *
   * @param compactedOffset what the log reported before this call
   */
  public static CompletableFuture<SnapshotLog> fetchValidState(
      LogSource source, LogName compactedLog, long compactedOffset) {
    return fetchState(source, compactedLog)
        .thenCompose(
            state ->
                state.isAheadOf(compactedOffset)
                    ? source
                        .getOffsetRange(compactedLog)
                        .thenCompose(
                            logRange -> state.selectValidState(source, compactedLog, logRange))
                    : CompletableFuture.completedFuture(state));
  }

  /**
   * Returns whether the manifest's snapshot is whole and reaches {@code compactedOffset}. Only an
   * accepted data loss makes this false.
   */
  public boolean coversOffset(long compactedOffset) {
    return manifest.endOffset() >= compactedOffset
        && (manifest.firstPageOffset() == manifest.endPageOffset()
            || (manifest.firstPageOffset() >= range.startOffset()
                && range.gaps().stream().noneMatch(this::overlapsSnapshot)));
  }

  private boolean isAheadOf(long compactedOffset) {
    return manifest.endOffset() > compactedOffset && coversOffset(compactedOffset);
  }

  private CompletableFuture<SnapshotLog> selectValidState(
      LogSource source, LogName compactedLog, LogRange logRange) {
    if (!isAheadOf(logRange.getCompactedOffset())) {
      return CompletableFuture.completedFuture(this);
    }
    var search = new SnapshotSearch(source, this);
    CompletableFuture<Boolean> usesLostEntry = CompletableFuture.completedFuture(false);
    for (LogGap gap : logRange.gaps()) {
      if (gap.kind() != LogGap.Kind.COMPACTED && gap.fromOffset() <= manifest.endOffset()) {
        usesLostEntry =
            usesLostEntry.thenCompose(
                isFound ->
                    // The entry at the end offset has replaced values too.
                    isFound || gap.toOffset() > manifest.endOffset()
                        ? CompletableFuture.completedFuture(true)
                        : search.hasEntry(gap.fromOffset(), gap.toOffset()));
      }
    }
    return usesLostEntry.thenCompose(
        isUsed ->
            (isUsed
                    ? CompletableFuture.completedFuture(true)
                    : isRecoveredWithoutItsLog(source, compactedLog, logRange))
                .thenCompose(
                    isInvalid ->
                        isInvalid
                            ? selectPreviousState(
                                source, compactedLog, logRange, /* requiresCoverage= */ !isUsed)
                            : CompletableFuture.completedFuture(this)));
  }

  /**
   * Keeps this snapshot if it is applied, or if only it has the compacted keys and that suffices.
   */
  private CompletableFuture<SnapshotLog> selectPreviousState(
      LogSource source, LogName compactedLog, LogRange logRange, boolean requiresCoverage) {
    long compactedOffset =
        logRange.getCompactedOffset() > logRange.startOffset() ? logRange.getCompactedOffset() : 0;
    return awaitsTrim(source)
        .thenCompose(
            isPending ->
                isPending
                    ? findManifest(source, name, range, manifest.firstPageOffset() - 1)
                        .thenApply(previous -> new SnapshotLog(name, range, previous))
                        .thenCompose(
                            previous -> previous.selectValidState(source, compactedLog, logRange))
                    : CompletableFuture.completedFuture(this))
        .thenApply(
            selected ->
                requiresCoverage && !selected.coversOffset(compactedOffset) ? this : selected);
  }

  /**
   * A restore gives the compacted log a later lost end too, and assigns no offset again. The entry
   * at the end offset then precedes the compaction, which tells it from a rollback and a later
   * loss.
   */
  private CompletableFuture<Boolean> isRecoveredWithoutItsLog(
      LogSource source, LogName compactedLog, LogRange logRange) {
    boolean hasLostEnd = hasLostEndFrom(range, manifest.endPageOffset());
    if (!hasLostEnd || !hasLostEndFrom(logRange, manifest.endOffset() + 1)) {
      return CompletableFuture.completedFuture(hasLostEnd);
    }
    return source
        .read(compactedLog, manifest.endOffset(), 1)
        .thenApply(
            result ->
                result.entries().get(0).getTimestampMs() > manifest.timeMs() + MAX_CLOCK_SKEW_MS);
  }

  private static boolean hasLostEndFrom(LogRange range, long offset) {
    return range.gaps().stream()
        .anyMatch(gap -> gap.kind() == LogGap.Kind.END && gap.fromOffset() >= offset);
  }

  /**
   * Returns false if the previous snapshot has been trimmed. An adoption can lower the log's
   * compacted offset after that. The first page has the previous manifest, or else is the last one.
   */
  private CompletableFuture<Boolean> awaitsTrim(LogSource source) {
    return range.startOffset() < manifest.firstPageOffset()
            || manifest.firstPageOffset() == manifest.endPageOffset()
        ? CompletableFuture.completedFuture(true)
        : findManifest(source, name, range, manifest.firstPageOffset())
            .thenApply(SnapshotManifest.NONE::equals);
  }

  private boolean overlapsSnapshot(LogGap gap) {
    return gap.fromOffset() < manifest.endPageOffset()
        && gap.toOffset() > manifest.firstPageOffset();
  }

  /** Returns the manifest of the last page at or before {@code offset}. */
  private static CompletableFuture<SnapshotManifest> findManifest(
      LogSource source, LogName name, LogRange range, long offset) {
    if (offset < range.startOffset()) {
      return CompletableFuture.completedFuture(SnapshotManifest.NONE);
    }
    for (LogGap gap : range.gaps()) {
      if (gap.fromOffset() <= offset && offset < gap.toOffset()) {
        return findManifest(source, name, range, gap.fromOffset() - 1);
      }
    }
    return source
        .read(name, offset, 1)
        .thenCompose(
            result -> {
              SnapshotPage page = SnapshotPage.decodePage(result.entries().get(0));
              return page == null
                  ? findManifest(source, name, range, offset - 1)
                  : CompletableFuture.completedFuture(page.manifest());
            });
  }
}
