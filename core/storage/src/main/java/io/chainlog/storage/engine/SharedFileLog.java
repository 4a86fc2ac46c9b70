package io.chainlog.storage.engine;

import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.ClientPageRequest;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TrimBoundary;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.dedup.ClientQuery;
import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.index.DataFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One log of a {@link SharedFileStore}. Each change is checked, queued as a record and applied. */
final class SharedFileLog implements LogStore {
  final LogState state;
  private final LogServices services;
  private final LogReader reader;
  private final LogSweeper sweeper;
  private final ClientImporter clientImporter;
  private LogPosition durablePosition;

  /** What the running round makes durable. A truncation lowers it. */
  private LogPosition syncingPosition;

  private boolean inQueuedRound;

  /** The commit offset in the last queued record. */
  private long recordedCommitOffset;

  /** The checkpoint that makes the last fill of an uncovered range durable. */
  private long fillCheckpointSequence;

  /** The lowest filled offset that each pending checkpoint makes durable, by sequence number. */
  private final TreeMap<Long, Long> pendingFillOffsets = new TreeMap<>();

  private long historyCheckpointSequence;
  private long retainedOffset = Long.MAX_VALUE;
  private boolean deleted;

  SharedFileLog(LogServices services, LogState state) {
    this.services = services;
    this.state = state;
    this.durablePosition = state.getEndPosition();
    this.syncingPosition = durablePosition;
    this.recordedCommitOffset = state.commitOffset;
    this.reader = new LogReader(services.runtime(), services.compactor(), this, state);
    this.sweeper = new LogSweeper(services.runtime(), services.checkpoints(), this, state);
    this.clientImporter =
        new ClientImporter(
            services.runtime(),
            services.storeState(),
            services.checkpoints(),
            services.space(),
            services.clientMerger(),
            this,
            state);
  }

  @Override
  public int getLogId() {
    return state.logId;
  }

  @Override
  public long getStartOffset() {
    return state.startOffset;
  }

  @Override
  public long getCommitOffset() {
    return state.commitOffset;
  }

  @Override
  public long getEndOffset() {
    return state.endOffset;
  }

  @Override
  public EpochHistory getEpochHistory() {
    return state.history;
  }

  @Override
  public LogPosition getDurablePosition() {
    return durablePosition;
  }

  @Override
  public long getStoredBytes() {
    return state.segments.getByteCount();
  }

  @Override
  public long estimateMeanEntryBytes(List<OffsetRange> ranges) {
    return state.segments.estimateMeanEntryBytes(ranges, getGapRanges());
  }

  @Override
  public long getUncommittedBytes() {
    return state.uncommittedBytes;
  }

  @Override
  public void appendBatch(RecordBatch batch) {
    long lastEpoch = state.history.getLastEpoch();
    boolean hasValidEpoch =
        batch.isMarker() ? batch.getEpoch() > lastEpoch : batch.getEpoch() == lastEpoch;
    checkChange(hasValidEpoch && batch.getFirstOffset() == state.endOffset, "append", batch);
    if (batch.isMarker()) {
      appendMarker(
          new EpochHistory.Marker(
              new LogPosition(batch.getEpoch(), batch.getFirstOffset()),
              /* continuesTerm= */ false));
    } else {
      int position = services.stream().appendBatch(state.logId, batch, state.commitOffset);
      recordedCommitOffset = state.commitOffset;
      state.appendBatch(batch, services.stream().getDataFile(), position);
      joinQueuedRound();
    }
  }

  @Override
  public void continueTerm(long epoch) {
    long lastEpoch = state.history.getLastEpoch();
    checkChange(lastEpoch > 0 && epoch > lastEpoch, "continue the term with epoch", epoch);
    appendMarker(
        new EpochHistory.Marker(
            new LogPosition(epoch, state.endOffset), /* continuesTerm= */ true));
  }

  @Override
  public void truncateAfter(LogPosition position) {
    if (position.equals(state.getEndPosition())) {
      return;
    }
    EpochHistory kept = state.history.truncateAfter(position.epoch());
    EpochHistory.Marker nextMarker = state.history.findMarkerAfter(position.epoch());
    long lowestOffset = kept.getLastMarkerPosition().offset();
    checkChange(
        kept.getLastEpoch() == position.epoch()
            && position.offset() >= Math.max(state.commitOffset, lowestOffset)
            && position.offset()
                <= (nextMarker == null ? state.endOffset : nextMarker.position().offset()),
        "truncate after",
        position);
    queueRepeatedRecord(RecordType.TRUNCATE, position.epoch(), position.offset());
    state.truncateAfter(position);
    durablePosition = position.isBefore(durablePosition) ? position : durablePosition;
    syncingPosition = position.isBefore(syncingPosition) ? position : syncingPosition;
  }

  @Override
  public void skipTo(EpochHistory history, long joinOffset) {
    checkChange(
        history
            .truncateAfter(state.history.getLastEpoch())
            .getLastMarkerPosition()
            .equals(state.history.getLastMarkerPosition()),
        "skip to",
        history);
    // Each step leaves a valid log, because a crash may keep only the first few.
    for (EpochHistory.Marker marker : history.listMarkersAfter(state.history.getLastEpoch())) {
      skipToMarker(marker);
    }
    skipEntries(joinOffset);
  }

  @Override
  public void commitTo(long commitOffset) {
    if (commitOffset > state.commitOffset) {
      checkChange(commitOffset <= state.endOffset, "commit to", commitOffset);
      raiseCommitOffset(commitOffset);
    }
  }

  @Override
  public @Nullable RecordBatch findCachedBatch(long offset) {
    RecordBatch batch = state.batches.findNextBatch(offset);
    return batch != null && batch.getFirstOffset() <= offset && offset >= state.startOffset
        ? batch
        : null;
  }

  @Override
  public void retainCachedBatches(long offset) {
    retainedOffset = offset;
  }

  @Override
  public void readBatches(
      long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback) {
    reader.readBatches(fromOffset, toOffset, maxBytes, /* skipsPartialBatch= */ false, callback);
  }

  @Override
  public void readFollowingBatches(
      long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback) {
    reader.readBatches(fromOffset, toOffset, maxBytes, /* skipsPartialBatch= */ true, callback);
  }

  @Override
  public long getContiguousOffset() {
    long offset = Math.min(state.commitOffset, durablePosition.offset());
    List<OffsetRange> missingRanges = getMissingRanges();
    if (!missingRanges.isEmpty()) {
      offset = Math.min(offset, missingRanges.getFirst().fromOffset());
    }
    pendingFillOffsets.keySet().removeIf(services.checkpoints()::isDurable);
    for (long fillOffset : pendingFillOffsets.values()) {
      offset = Math.min(offset, fillOffset);
    }
    return Math.max(offset, state.startOffset);
  }

  @Override
  public void discardRange(OffsetRange range) {
    checkChange(range.toOffset() <= state.commitOffset, "discard", range);
    if (range.countEntries() > 0) {
      state.segments.removeRange(range.fromOffset(), range.toOffset());
      state.suspectRanges.removeRange(range.fromOffset(), range.toOffset());
      services.checkpoints().requestCheckpoint(Priority.SOON);
    }
  }

  @Override
  public List<OffsetRange> getMissingRanges() {
    return state.listMissingRanges();
  }

  @Override
  public List<OffsetRange> getGapRanges() {
    return state.gapOffsets.listRanges();
  }

  @Override
  public void fillBatches(List<RecordBatch> batches, Runnable callback) {
    services.copyWriter().storeBatches(this, batches, null, () -> runUnlessDeleted(callback));
  }

  @Override
  public boolean hasDeduplicationState() {
    return state.decidesAllRequests() && services.checkpoints().isDurable(fillCheckpointSequence);
  }

  @Override
  public boolean hasDamagedSuffix() {
    return state.damagedSuffix;
  }

  @Override
  public boolean hasTornSuffix() {
    return state.tornSuffix;
  }

  @Override
  public boolean isRebuilt() {
    return state.rebuilt;
  }

  @Override
  public void replaceEpochHistory(EpochHistory history) {
    checkChange(
        history.getLastEpoch() == state.history.getLastEpoch(),
        "replace the epoch history with",
        history);
    if (!history.equals(state.history)) {
      state.history = history;
      historyCheckpointSequence = services.checkpoints().getNextSequence();
      services.checkpoints().requestCheckpoint(Priority.NOW);
    }
  }

  @Override
  public boolean isEpochHistoryDurable() {
    return services.checkpoints().isDurable(historyCheckpointSequence);
  }

  @Override
  public boolean hasSuspectFiles() {
    return state.suspectRanges.overlapsAnyRange(getMissingRanges());
  }

  @Override
  public boolean hasSuspectSuffix() {
    return state.suspectRanges.overlapsAnyRange(
        List.of(new OffsetRange(state.endOffset, Long.MAX_VALUE)));
  }

  @Override
  public void releaseSuspectSuffix() {
    state.suspectRanges.removeRange(state.commitOffset, Long.MAX_VALUE);
    services.checkpoints().requestCheckpoint(CheckpointRequests.Priority.SOON);
  }

  @Override
  public void clearDamagedSuffix() {
    if (state.damagedSuffix || state.tornSuffix) {
      queueRecord(RecordType.REPAIRED, 0, 0);
      state.clearSuffixFlags();
    }
  }

  @Override
  public boolean hasHighestRequestIds() {
    return state.clients.highestIds.isComplete();
  }

  @Override
  public boolean isNewRequest(
      byte[] buffer, int clientIdIndex, int clientIdLength, long requestId) {
    return services
        .storeState()
        .clients
        .isNewId(state.clients, buffer, clientIdIndex, clientIdLength, requestId);
  }

  @Override
  public boolean isLatestRequest(
      byte[] buffer, int clientIdIndex, int clientIdLength, long requestId) {
    return services
        .storeState()
        .clients
        .isLatestId(state.clients, buffer, clientIdIndex, clientIdLength, requestId);
  }

  @Override
  public boolean hasRecentHint(
      byte[] buffer, int clientIdIndex, int clientIdLength, long requestId, long minOffset) {
    StoreState storeState = services.storeState();
    long clientHash = storeState.clients.hashClientId(buffer, clientIdIndex, clientIdLength);
    var offsets = new ArrayList<Long>(1);
    storeState.hints.findRecentOffsets(
        HintIndex.computeKey(getLogId(), clientHash, requestId), offsets);
    return !offsets.isEmpty() && Collections.max(offsets) >= minOffset;
  }

  @Override
  public boolean hasNoRequestAbove(byte[] clientId, long requestId) {
    return services.storeState().clients.hasNoIdAbove(state.clients, clientId, requestId);
  }

  @Override
  public void findHighestRequestId(byte[] clientId, Consumer<OptionalLong> callback) {
    var query = new ClientQuery(state.clients, clientId, Long.MAX_VALUE);
    Runnable answer =
        () ->
            callback.accept(
                query.hasHighestId()
                    ? OptionalLong.of(query.getHighestId())
                    : OptionalLong.empty());
    services.clientFinder().submitQuery(query, () -> runUnlessDeleted(answer));
  }

  @Override
  public List<OffsetRange> listRangesWithoutIds() {
    return state.clients.exactIds.listUncoveredRanges();
  }

  @Override
  public List<OffsetRange> listRangesWithoutHighestIds() {
    return state.clients.highestIds.listUncoveredRanges();
  }

  @Override
  public void importArchivedIds(
      ArchivedIds ids, List<OffsetRange> ranges, Consumer<Boolean> callback) {
    clientImporter.importArchivedIds(ids, ranges, callback);
  }

  @Override
  public @Nullable ClientImport startClientImport(boolean exact) {
    return clientImporter.startImport(exact);
  }

  @Override
  public void exportClientPage(ClientPageRequest request, Consumer<ClientPage> callback) {
    services.clientExporter().exportPage(this, request, callback);
  }

  @Override
  public void abandonRequestIds(long fromOffset, long toOffset) {
    clientImporter.abandonIds(new OffsetRange(fromOffset, toOffset));
  }

  @Override
  public void coverSkippedRange(OffsetRange range) {
    if (!state.clients.exactIds.coversRange(range.fromOffset(), range.toOffset())) {
      state.clients.coverRange(range.fromOffset(), range.toOffset());
      recordCoverageChange();
      services.checkpoints().requestCheckpoint(Priority.SOON);
    }
  }

  @Override
  public void findRequest(byte[] clientId, long requestId, Consumer<LookupResult> callback) {
    services.requestFinder().findRequest(this, clientId, requestId, callback);
  }

  @Override
  public void findTimestamp(long timestampMs, LongConsumer callback) {
    deferTask(() -> reader.findTimestamp(timestampMs, 0, callback));
  }

  @Override
  public void findProducerTimestamp(long timestampMs, LongConsumer callback) {
    deferTask(() -> reader.findProducerTimestamp(timestampMs, callback));
  }

  @Override
  public long getLastTimestampMs() {
    return state.lastTimestampMs;
  }

  @Override
  public TrimBoundary getTrimBoundary() {
    return state.trimBoundary.limitTimestamp(state.findTimestampBound(state.startOffset));
  }

  @Override
  public boolean isTrimBoundaryPending() {
    return sweeper.isBoundaryPending();
  }

  @Override
  public void importTrimBoundary(TrimBoundary boundary) {
    sweeper.recordBoundary(boundary);
  }

  @Override
  public void raiseLastTimestamp(long timestampMs) {
    if (timestampMs > state.lastTimestampMs) {
      queueRecord(RecordType.TIMESTAMP, timestampMs, 0);
      state.lastTimestampMs = timestampMs;
    }
  }

  @Override
  public void findSizeBoundary(long byteCount, LongConsumer callback) {
    deferTask(() -> reader.findSizeBoundary(byteCount, callback));
  }

  @Override
  public void trimTo(long trimOffset) {
    long offset = Math.min(trimOffset, state.commitOffset);
    if (offset > state.trimOffset
        && services.storeState().clusterVersion >= ClusterVersion.RELEASE_1_3) {
      state.trimOffset = offset;
      queueRecord(RecordType.TRIM, 0, offset);
    }
    sweeper.trimTo(trimOffset);
  }

  @Override
  public long getTrimOffset() {
    return state.trimOffset;
  }

  @Override
  public void importStartOffset(long startOffset) {
    if (startOffset <= state.commitOffset) {
      sweeper.trimToBoundary(startOffset);
    }
  }

  /** Records that the deduplication state covers more offsets, which is not durable yet. */
  void recordCoverageChange() {
    fillCheckpointSequence = services.checkpoints().getNextSequence();
  }

  /** Points the log at a copy of a batch that is missing or that moves out of another file. */
  void addCopiedBatch(RecordBatch batch, DataFile dataFile, int position) {
    if (!state.segments.overlapsRange(batch.getFirstOffset(), batch.getEndOffset())) {
      pendingFillOffsets.merge(
          services.checkpoints().getNextSequence(), batch.getFirstOffset(), Math::min);
    }
    boolean wasIncomplete = !state.decidesAllRequests();
    if (state.addCopiedBatch(batch, dataFile, position) && wasIncomplete) {
      recordCoverageChange();
    }
  }

  /** Adds the request ids of {@code batch} if it is this log's own and trimmed. */
  void coverTrimmedBatch(RecordBatch batch) {
    if (!isDeleted()
        && !batch.isGap()
        && batch.getEndOffset() <= state.startOffset
        && state.isOwnBatch(batch)
        && state.coverBatch(batch)) {
      recordCoverageChange();
    }
  }

  /** Queues the commit offset unless a batch has carried it. */
  void recordCommitOffset() {
    if (state.commitOffset > recordedCommitOffset) {
      queueRecord(RecordType.COMMIT, state.history.getLastEpoch(), state.commitOffset);
      recordedCommitOffset = state.commitOffset;
    }
  }

  /**
   * Queues the last marker again if nothing else shows a rebuild that batches were truncated. A
   * checkpoint may have made the file of the original obsolete.
   */
  void repeatLastMarker() {
    LogPosition marker = state.history.getLastMarkerPosition();
    if (state.endsAtTruncation && marker.epoch() > 0 && marker.offset() == state.endOffset) {
      long previousEpoch = state.history.truncateAfter(marker.epoch() - 1).getLastEpoch();
      queueRecord(RecordType.PREVIOUS_EPOCH, previousEpoch, state.commitOffset);
      queueRecord(RecordType.LAST_MARKER, marker.epoch(), marker.offset());
    }
  }

  long getRetainedOffset() {
    return retainedOffset;
  }

  void continueRebuild() {
    sweeper.continueRebuild();
  }

  void startMeasurement() {
    reader.startMeasurement();
  }

  void handleRoundStart() {
    inQueuedRound = false;
    syncingPosition = state.getEndPosition();
  }

  void handleRoundSync() {
    durablePosition = syncingPosition;
  }

  void markDeleted() {
    deleted = true;
  }

  boolean isDeleted() {
    return deleted;
  }

  void runUnlessDeleted(Runnable task) {
    if (!deleted) {
      task.run();
    }
  }

  void deferTask(Runnable task) {
    services.runtime().scheduler().schedule(0, () -> runUnlessDeleted(task));
  }

  /**
   * The entries before a continuing marker may belong to epochs whose markers the history has
   * dropped. Only {@code marker} makes them part of this log, so one record holds both changes.
   */
  private void skipToMarker(EpochHistory.Marker marker) {
    long offset = marker.position().offset();
    if (marker.continuesTerm() && offset > state.endOffset) {
      queueMarker(RecordType.SKIPPING_MARKER, marker.position());
      recordedCommitOffset = offset;
      raiseCommitOffset(offset);
      state.appendMarker(marker);
    } else {
      skipEntries(offset);
      appendMarker(marker);
    }
  }

  private void appendMarker(EpochHistory.Marker marker) {
    queueMarker(
        marker.continuesTerm() ? RecordType.CONTINUING_MARKER : RecordType.MARKER,
        marker.position());
    state.appendMarker(marker);
  }

  private void queueMarker(RecordType type, LogPosition position) {
    // The commit record names the previous epoch, which attaches the marker after lost records.
    queueRepeatedRecord(RecordType.COMMIT, state.history.getLastEpoch(), state.commitOffset);
    queueRepeatedRecord(type, position.epoch(), position.offset());
  }

  private void skipEntries(long offset) {
    checkChange(offset >= state.endOffset, "skip to", offset);
    if (offset > state.commitOffset) {
      queueRecord(RecordType.SKIP, state.history.getLastEpoch(), offset);
      recordedCommitOffset = offset;
      raiseCommitOffset(offset);
    }
  }

  private void raiseCommitOffset(long offset) {
    long oldBytes = state.uncommittedBytes;
    int batchCount = state.batches.findIndex(offset) - state.batches.findIndex(state.commitOffset);
    state.commitTo(offset);
    services.cache().addBatches(this, batchCount, oldBytes - state.uncommittedBytes);
  }

  private void queueRecord(RecordType type, long argument, long offset) {
    services.stream().appendRecord(type, state.logId, argument, offset);
    joinQueuedRound();
  }

  private void queueRepeatedRecord(RecordType type, long argument, long offset) {
    services.stream().appendRepeatedRecord(type, state.logId, argument, offset);
    joinQueuedRound();
  }

  private void joinQueuedRound() {
    if (!inQueuedRound) {
      inQueuedRound = true;
      services.stream().addRoundLog(this);
    }
  }

  private void checkChange(boolean isValid, String action, Object argument) {
    if (!isValid || deleted) {
      throw new InvariantViolationError(
          "logId=%d: cannot %s %s at endPosition=%s commitOffset=%d deleted=%b"
              .formatted(
                  state.logId, action, argument, getEndPosition(), state.commitOffset, deleted));
    }
  }
}
