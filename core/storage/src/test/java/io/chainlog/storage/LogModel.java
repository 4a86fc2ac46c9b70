package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.TestBatches.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** What one log must hold: every marker and batch, including those trimmed or not yet copied. */
record LogModel(List<RecordBatch> records) {
  static final LogModel EMPTY = new LogModel(List.of());

  LogModel addRecord(RecordBatch record) {
    var extended = new ArrayList<>(records);
    extended.add(record);
    return new LogModel(extended);
  }

  LogModel truncateAfter(LogPosition position) {
    return new LogModel(
        records.stream().filter(record -> !position.isBefore(getPositionAfter(record))).toList());
  }

  LogPosition getEndPosition() {
    return records.isEmpty() ? LogPosition.ZERO : getPositionAfter(records.getLast());
  }

  EpochHistory getHistory() {
    return EpochHistory.createHistory(
        records.stream().filter(RecordBatch::isMarker).map(LogModel::getPositionAfter).toList());
  }

  List<RecordBatch> listBatches(long fromOffset, long toOffset) {
    return records.stream()
        .filter(record -> !record.isMarker())
        .filter(batch -> batch.getEndOffset() > fromOffset && batch.getFirstOffset() < toOffset)
        .toList();
  }

  boolean matchesLog(LogStore log) {
    return getEndPosition().equals(log.getEndPosition())
        && getHistory().equals(log.getEpochHistory());
  }

  /** Imports the request ids that {@code log} lacks from a peer that holds this model. */
  void importRequestIds(StoreFixture fixture, LogStore log, boolean exact) {
    if (log.startClientImport(exact) != null) {
      var peer = new StoreFixture(fixture.random.nextLong(), fixture.options);
      LogStore peerLog = peer.store.openLog(log.getLogId());
      records.forEach(peerLog::appendBatch);
      peerLog.commitTo(log.getCommitOffset());
      fixture.importRequestIds(log, exact, peer, peerLog);
    }
  }

  /** Checks every answer of a complete log that is not changing. */
  void verifyCompleteLog(StoreFixture fixture, LogStore log) {
    long startOffset = log.getStartOffset();
    List<RecordBatch> held = listBatches(startOffset, Long.MAX_VALUE);
    assertThat(fixture.readFrom(log, startOffset)).isEqualTo(held);
    assertThat(log.getUncommittedBytes())
        .isEqualTo(sumBytes(listBatches(log.getCommitOffset(), Long.MAX_VALUE)));
    findHighestIds(log.getCommitOffset())
        .forEach(
            (clientId, requestId) ->
                assertThat(fixture.findHighestRequestId(log, clientId)).hasValue(requestId));
    for (RecordBatch batch : listBatches(0, Long.MAX_VALUE)) {
      long offset = batch.getFirstOffset();
      for (Entry entry : TestBatches.listEntries(batch)) {
        LookupResult result = fixture.findRequest(log, entry.clientId(), entry.requestId());
        if (offset >= startOffset && offset < log.getCommitOffset()) {
          var expected = new StoredEntry(offset, batch, batch.findEntryIndex(offset));
          assertThat(result).isEqualTo(new LookupResult.Found(expected));
        } else if (offset < startOffset) {
          assertThat(result).isEqualTo(new LookupResult.Expired());
        } else {
          assertThat(result).isEqualTo(new LookupResult.Absent());
        }
        byte[] id = entry.getClientIdBytes();
        assertThat(
                offset < log.getCommitOffset()
                    && log.isNewRequest(id, 0, id.length, entry.requestId()))
            .isFalse();
        // No two clients share a request id.
        String otherClientId = entry.clientId().equals("client-0") ? "client-1" : "client-0";
        assertThat(fixture.findRequest(log, otherClientId, entry.requestId()))
            .isEqualTo(new LookupResult.Absent());
        offset++;
      }
    }
    for (RecordBatch batch : held) {
      long timestampMs = batch.getTimestampMs() - fixture.random.nextInt(2);
      assertThat(fixture.<Long>awaitResult(done -> log.findTimestamp(timestampMs, done::accept)))
          .isEqualTo(Math.min(batch.getFirstOffset(), log.getCommitOffset()));
    }
  }

  /** Checks that the batches around the missing ranges are held. */
  void verifyMissingRanges(LogStore log) {
    long previousEnd = log.getStartOffset() - 1;
    for (OffsetRange range : log.getMissingRanges()) {
      List<RecordBatch> batches = listBatches(range.fromOffset(), range.toOffset());
      assertThat(range.fromOffset())
          .isGreaterThan(previousEnd)
          .isEqualTo(batches.getFirst().getFirstOffset());
      assertThat(range.toOffset())
          .isLessThanOrEqualTo(log.getCommitOffset())
          .isEqualTo(batches.getLast().getEndOffset());
      previousEnd = range.toOffset();
    }
  }

  static long sumBytes(List<RecordBatch> batches) {
    return batches.stream().mapToLong(RecordBatch::getByteCount).sum();
  }

  static LogPosition getPositionAfter(RecordBatch record) {
    return new LogPosition(record.getEpoch(), record.getEndOffset());
  }

  private TreeMap<String, Long> findHighestIds(long toOffset) {
    var highestIds = new TreeMap<String, Long>();
    for (RecordBatch batch : listBatches(0, toOffset)) {
      for (Entry entry : TestBatches.listEntries(batch)) {
        highestIds.merge(entry.clientId(), entry.requestId(), Math::max);
      }
    }
    return highestIds;
  }
}
