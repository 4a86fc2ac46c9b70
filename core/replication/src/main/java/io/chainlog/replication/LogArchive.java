package io.chainlog.replication;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.cluster.archive.ArchiveSource;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.cluster.archive.EndQuery;
import io.chainlog.cluster.archive.TimeSearchKey;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StoredEntry;
import java.util.List;
import java.util.function.Consumer;

/**
 * One replica's access to the archive of its log. Callbacks run as those of {@link ArchiveSource}.
 */
public final class LogArchive {
  private final ChainTable table;
  private final LogStore log;
  private final LogBounds bounds;
  private final ArchiveSource source;

  public LogArchive(ChainTable table, LogStore log, ArchiveSource source) {
    this.table = table;
    this.log = log;
    this.bounds = new LogBounds(table, log);
    this.source = source;
  }

  /** Returns the offsets that the archive has or will have, which are none without an archive. */
  public List<OffsetRange> listArchiveRanges() {
    return OffsetRanges.createRanges(bounds.getArchiveStartOffset(), Long.MAX_VALUE);
  }

  /** Like {@link #listArchiveRanges}, with the offsets of which it has only the request ids. */
  public List<OffsetRange> listIdRanges() {
    return listArchiveRanges().isEmpty()
        ? List.of()
        : OffsetRanges.createRanges(bounds.getFirstOffset(), Long.MAX_VALUE);
  }

  /** Returns the offsets that were trimmed before the archive began, or none without an archive. */
  public List<OffsetRange> listEarlierRanges() {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    return topic == null || !topic.archive().isEnabled()
        ? List.of()
        : OffsetRanges.createRanges(
            bounds.getFirstOffset(),
            topic.archive().startOffsets().get(topic.findLogIndex(log.getLogId())));
  }

  /** Returns whether the log was restored from its archive, and does not continue it yet. */
  public boolean isReadOnly() {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    return topic != null && topic.archive().readOnly();
  }

  public void readRequestIds(
      OffsetRange range, boolean exact, Consumer<ArchiveResult<ArchivedIds>> callback) {
    callSource(callback, reference -> source.readRequestIds(reference, range, exact, callback));
  }

  public void readEarlierIds(
      boolean exact, byte[] resumeKey, Consumer<ArchiveResult<ClientPage>> callback) {
    callSource(callback, reference -> source.readEarlierIds(reference, exact, resumeKey, callback));
  }

  public boolean isServed() {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    return topic != null && ArchiveReference.isServed(topic);
  }

  public void readBatches(
      OffsetRange range, int maxBytes, Consumer<ArchiveResult<List<RecordBatch>>> callback) {
    callSource(callback, reference -> source.readBatches(reference, range, maxBytes, callback));
  }

  /** Reads from a trimmed {@code offset} up to at most the start of the replica. */
  public void readTrimmedBatches(
      long offset, int maxBytes, Consumer<ArchiveResult<List<RecordBatch>>> callback) {
    readBatches(new OffsetRange(offset, log.getStartOffset()), maxBytes, callback);
  }

  /** The result is -1 if no trimmed entry is that late. */
  public void findTrimmedTimestamp(TimeSearchKey key, Consumer<ArchiveResult<Long>> callback) {
    OffsetRange range = getTrimmedRange();
    callSource(
        callback,
        reference ->
            source.findTimestamp(
                reference,
                range,
                key,
                result ->
                    callback.accept(
                        result.mapValue(offset -> offset < range.toOffset() ? offset : -1))));
  }

  /** Returns whether {@code offset} is the last one that has expired. */
  public boolean isLastExpiredOffset(long offset) {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    return topic != null
        && ArchiveReference.isServed(topic)
        && offset >= 0
        && offset + 1 == topic.archive().getExpiredOffset(topic.findLogIndex(log.getLogId()));
  }

  public void readExpiredFingerprint(Consumer<ArchiveResult<Long>> callback) {
    callSource(callback, reference -> source.readExpiredFingerprint(reference, callback));
  }

  public void findEnd(EndQuery query, Consumer<ArchiveResult<ArchiveEnd>> callback) {
    callSource(callback, reference -> source.findEnd(reference, query, callback));
  }

  public void findObjectStart(OffsetRange range, Consumer<ArchiveResult<Long>> callback) {
    callSource(callback, reference -> source.findObjectStart(reference, range, callback));
  }

  public void listEpochs(OffsetRange range, Consumer<ArchiveResult<List<LogPosition>>> callback) {
    callSource(callback, reference -> source.listEpochs(reference, range, callback));
  }

  /**
   * Looks for the entry of a request that the replica's index knows as committed and removed. The
   * result is {@code Found} or {@code Expired}, unless the store or an object cannot be read. That
   * failure is never final.
   */
  public void findExpiredRequest(
      byte[] clientId, long requestId, Consumer<ArchiveResult<LookupResult>> callback) {
    List<OffsetRange> missingRanges = log.getMissingRanges();
    ChainConfiguration chain = table.findChain(log.getLogId());
    // The holders may have trimmed offsets that this replica has yet to trim, or has never copied.
    long endOffset =
        Math.max(
            Math.max(log.getStartOffset(), chain == null ? 0 : chain.trimOffset()),
            missingRanges.isEmpty() ? 0 : missingRanges.getLast().toOffset());
    // The object of an accepted loss may never be repaired.
    List<OffsetRange> ranges =
        OffsetRanges.subtractRanges(
            OffsetRanges.createRanges(bounds.getArchiveStartOffset(), endOffset),
            bounds.listAcceptedLosses());
    var expired = new ArchiveResult.Success<LookupResult>(new LookupResult.Expired());
    if (!isServed() || ranges.isEmpty()) {
      callback.accept(expired);
      return;
    }
    Consumer<ArchiveResult<LookupResult>> completion =
        result ->
            callback.accept(
                result instanceof ArchiveResult.Failure<LookupResult> failure
                    ? new ArchiveResult.Failure<>(failure.message(), /* isCorrupt= */ false)
                    : result);
    Consumer<ArchiveResult<Long>> entryReader =
        result -> {
          if (result instanceof ArchiveResult.Success<Long>(Long offset) && offset >= 0) {
            readBatches(
                new OffsetRange(offset, offset + 1),
                1,
                batches ->
                    completion.accept(
                        batches.mapValue(found -> createResult(found.getFirst(), offset))));
          } else {
            completion.accept(result.mapValue(_ -> expired.value()));
          }
        };
    callSource(
        callback,
        reference -> source.findRequest(reference, ranges, clientId, requestId, entryReader));
  }

  private LookupResult createResult(RecordBatch batch, long offset) {
    return batch.isGap() || OffsetRanges.findRange(bounds.listAcceptedLosses(), offset) != null
        ? new LookupResult.Expired()
        : new LookupResult.Found(new StoredEntry(offset, batch, batch.findEntryIndex(offset)));
  }

  private OffsetRange getTrimmedRange() {
    return new OffsetRange(bounds.getStartOffset(), log.getStartOffset());
  }

  private <T> void callSource(
      Consumer<ArchiveResult<T>> callback, Consumer<ArchiveReference> call) {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    ChainConfiguration chain = table.findChain(log.getLogId());
    if (topic == null || chain == null || !topic.archive().isEnabled()) {
      callback.accept(
          new ArchiveResult.Failure<>("logId=%d has no archive".formatted(log.getLogId()), false));
      return;
    }
    call.accept(
        new ArchiveReference(
            topic.archive().url(),
            topic.name(),
            topic.topicId(),
            topic.findLogIndex(log.getLogId()),
            chain.repairs().archiveHistoryId(),
            topic.archive().getExpiredOffset(topic.findLogIndex(log.getLogId()))));
  }
}
