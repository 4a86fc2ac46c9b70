package io.chainlog.simulator.invariant;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;

/**
 * P4: an answer describes the log at some instant between the request and the response. The lower
 * bound is the commit offset when the request was sent, which covers every acknowledged append.
 */
final class ReadsAreCurrentAndCommitted extends Invariant {
  ReadsAreCurrentAndCommitted() {
    super("P4");
  }

  @Override
  void checkResponse(Object node, SentRequest sent, Response response) {
    boolean valid =
        switch (response) {
          case Response.Entries entries -> areValidEntries(sent, entries);
          case Response.OffsetRange range ->
              isCurrentEnd(sent, range.latestOffset())
                  && range.startOffset() >= sent.log().getFirstOffset()
                  && range.startOffset() <= sent.log().getStartOffset();
          case Response.QueryResult result -> isValidResult(sent, result.value());
          case Response.Refused refused
              when refused.code() == ErrorCode.REQUEST_EXPIRED
                  && sent.request() instanceof Request.FindRequest query ->
              RequestOccupiesOneOffset.mayBeExpired(
                  sent.log(), new RequestKey(query.clientId(), query.requestId()));
          case Response.Refused refused
              when refused.code() == ErrorCode.REQUEST_UNDECIDABLE
                  && sent.request() instanceof Request.FindRequest query ->
              RequestOccupiesOneOffset.mayBeUndecidable(
                  sent.log(), new RequestKey(query.clientId(), query.requestId()));
          case Response.Refused refused ->
              refused.code() != ErrorCode.OFFSET_OUT_OF_RANGE || isPastEnd(sent);
          default -> true;
        };
    requireThat(
        valid,
        "%s answered %s with %s while the commit offset went from %d to %d",
        node,
        sent.request(),
        response,
        sent.committedAtSend(),
        sent.log().getCommitOffset());
  }

  private static boolean areValidEntries(SentRequest sent, Response.Entries entries) {
    if (entries.batches().isEmpty()) {
      return isCurrentEnd(sent, entries.latestOffset())
          && !(sent.request() instanceof Request.Read read
              && read.fromOffset() < sent.committedAtSend());
    }
    return entries.batches().getLast().getEndOffset() <= sent.log().getCommitOffset()
        && (entries.latestOffset() == -1 || isCurrentEnd(sent, entries.latestOffset()));
  }

  private static boolean isCurrentEnd(SentRequest sent, long endOffset) {
    return sent.committedAtSend() <= endOffset && endOffset <= sent.log().getCommitOffset();
  }

  private static boolean isPastEnd(SentRequest sent) {
    return switch (sent.request()) {
      case Request.Read read -> read.fromOffset() > sent.committedAtSend();
      case Request.Subscribe subscribe -> subscribe.fromOffset() > sent.committedAtSend();
      default -> false;
    };
  }

  private static boolean isValidResult(SentRequest sent, long value) {
    ReferenceLog log = sent.log();
    return switch (sent.request()) {
      case Request.GetHighestRequestId query ->
          log.findHighestRequestId(query.clientId(), sent.committedAtSend()) <= value
              && (value <= log.findHighestRequestId(query.clientId(), log.getCommitOffset())
                  || log.isInHiddenRange(new RequestKey(query.clientId(), value)));
      case Request.FindRequest query -> {
        CommittedEntry entry = log.findEntry(new RequestKey(query.clientId(), query.requestId()));
        yield value == -1
            ? entry == null || entry.offset() >= sent.committedAtSend()
            : entry != null && entry.offset() == value;
      }
      case Request.FindTimestamp query -> isFirstAtTimestamp(sent, query.timestampMs(), value);
      case Request.Read read ->
          read.isFingerprintRead() && isFingerprintAt(sent, read.fromOffset(), value);
      case Request.FindSizeBoundary _ ->
          value >= sent.log().getFirstOffset() && value <= sent.log().getCommitOffset();
      default -> false;
    };
  }

  private static boolean isFingerprintAt(SentRequest sent, long offset, long fingerprint) {
    if (fingerprint == EntryFingerprints.UNKNOWN) {
      return isCurrentEnd(sent, offset);
    }
    RecordBatch batch = sent.log().getEntry(offset).batch();
    return fingerprint == EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(offset));
  }

  private static boolean isFirstAtTimestamp(SentRequest sent, long timestampMs, long offset) {
    ReferenceLog log = sent.log();
    if (offset < 0 || offset > log.getCommitOffset()) {
      return false;
    }
    // The times of lost entries are unknown, and a read of such an offset fails.
    OffsetRange lost = log.findLostRange(offset);
    CommittedEntry previous = log.findEntryBefore(lost == null ? offset : lost.fromOffset());
    return (previous == null || previous.batch().getTimestampMs() < timestampMs)
        && (lost != null
            || offset >= sent.committedAtSend()
            || log.getEntry(offset).batch().getTimestampMs() >= timestampMs);
  }
}
