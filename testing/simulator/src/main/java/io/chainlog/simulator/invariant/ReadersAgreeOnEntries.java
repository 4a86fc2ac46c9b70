package io.chainlog.simulator.invariant;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.storage.LogStore;

/** P3: offsets have no gaps, and every replica and reader has the same entry at each offset. */
final class ReadersAgreeOnEntries extends Invariant {
  ReadersAgreeOnEntries() {
    super("P3");
  }

  @Override
  void checkReplicaCommit(
      ObservedNode node, LogStore replica, ReferenceLog log, CommittedEntry entry) {
    long epoch = replica.getEpochHistory().getEpochAt(entry.offset());
    requireThat(
        log.isInHistory(entry, replica.getEpochHistory()),
        "%s committed an entry of epoch=%d in place of %s",
        node,
        epoch,
        entry);
  }

  @Override
  void checkResponse(Object node, SentRequest sent, Response response) {
    long fromOffset =
        switch (sent.request()) {
          case Request.Read read -> read.fromOffset();
          case Request.Subscribe subscribe -> subscribe.fromOffset();
          default -> -1;
        };
    if (response instanceof Response.Refused refused
        && refused.code() == ErrorCode.OFFSET_TRIMMED) {
      requireThat(
          fromOffset < sent.log().getStartOffset(),
          "%s refused %s as trimmed with trimOffset=%d",
          node,
          sent.request(),
          sent.log().getTrimOffset());
    }
    if (!(response instanceof Response.Entries entries) || entries.batches().isEmpty()) {
      return;
    }
    RecordBatch first = entries.batches().getFirst();
    requireThat(
        sent.request() instanceof Request.Subscribe
            || (first.getFirstOffset() <= fromOffset && fromOffset < first.getEndOffset()),
        "%s answered %s with %s",
        node,
        sent.request(),
        first);
    long nextOffset = first.getFirstOffset();
    for (RecordBatch batch : entries.batches()) {
      requireThat(
          batch.getFirstOffset() == nextOffset
              && (batch.getEndOffset() > sent.log().getCommitOffset()
                  || sent.log().containsBatch(batch)),
          "%s returned %s, which is not the committed batch at offset=%d",
          node,
          batch,
          nextOffset);
      nextOffset = batch.getEndOffset();
    }
  }
}
