package io.chainlog.replication.dedup;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StoredEntry;
import java.util.List;

/**
 * Answers the lookups and the page requests of other replicas from committed entries only. It needs
 * no epoch and no role, because the requester checks each answer against its own history.
 */
final class RequestIdSource {
  /** Further requests are dropped, and their senders repeat them. */
  private static final int MAX_LOOKUP_COUNT = 4096;

  private static final int MAX_EXPORT_COUNT = 8;

  private final LogStore log;
  private final HolderDirectory holders;
  private int lookupCount;
  private int exportCount;

  RequestIdSource(LogStore log, HolderDirectory holders) {
    this.log = log;
    this.holders = holders;
  }

  void handleFetch(NodeIdentity requester, PeerMessage.FetchClientPage fetch) {
    if (exportCount == MAX_EXPORT_COUNT) {
      return;
    }
    exportCount++;
    log.exportClientPage(
        fetch.request(),
        page -> {
          exportCount--;
          holders.sendMessage(
              requester,
              new PeerMessage.ClientPageReply(
                  log.getLogId(), fetch.epoch(), fetch.fetchId(), fetch.request().exact(), page));
        });
  }

  void handleLookup(NodeIdentity requester, PeerMessage.Lookup lookup) {
    if (lookupCount == MAX_LOOKUP_COUNT
        || lookup.requestId() < 0
        || lookup.clientId().length > EntryFormat.MAX_CLIENT_ID_BYTES) {
      return;
    }
    lookupCount++;
    long commitOffset = log.getCommitOffset();
    log.findRequest(
        lookup.clientId(),
        lookup.requestId(),
        result -> {
          lookupCount--;
          holders.sendMessage(requester, createReply(lookup, commitOffset, result));
        });
  }

  private PeerMessage.LookupReply createReply(
      PeerMessage.Lookup lookup, long searchedEndOffset, LookupResult result) {
    LookupResult.Undetermined partial =
        switch (result) {
          case LookupResult.Undetermined undetermined -> undetermined;
          case LookupResult.Found _, LookupResult.Expired _ ->
              new LookupResult.Undetermined(
                  /* committed= */ true, List.of(), /* undecidable= */ false);
          case LookupResult.Absent _, LookupResult.Undecidable _ ->
              new LookupResult.Undetermined(
                  /* committed= */ false,
                  List.of(new OffsetRange(searchedEndOffset, Long.MAX_VALUE)),
                  result instanceof LookupResult.Undecidable);
        };
    return new PeerMessage.LookupReply(
        log.getLogId(),
        lookup.epoch(),
        lookup.lookupId(),
        log.getPositionAt(log.getCommitOffset()),
        result instanceof LookupResult.Found(StoredEntry entry)
            ? extractEntries(entry, lookup.comparedBytes())
            : null,
        partial.committed(),
        partial.possibleRanges(),
        partial.undecidable());
  }

  /** A group lies in one batch, so entries after the end of that batch are never needed. */
  private static RecordBatch extractEntries(StoredEntry first, int maxBytes) {
    RecordBatch batch = first.batch();
    int entryCount = 0;
    int byteCount = 0;
    int comparedBytes = 0;
    while (first.offset() + entryCount < batch.getEndOffset()) {
      int index = first.entryIndex() + byteCount;
      // A retry may lack the extension of the stored entry.
      comparedBytes += EntryFormat.getPayloadLimit(batch.getBytes(), index) - index;
      if (comparedBytes > maxBytes) {
        break;
      }
      entryCount++;
      byteCount += EntryFormat.getEntryLength(batch.getBytes(), index);
    }
    if (entryCount == 0) {
      return RecordBatch.createGap(1, batch.getEpoch(), first.offset(), batch.getTimestampMs());
    }
    var bytes = new byte[RecordBatch.HEADER_BYTES + byteCount];
    System.arraycopy(
        batch.getBytes(), first.entryIndex(), bytes, RecordBatch.HEADER_BYTES, byteCount);
    return RecordBatch.sealBatch(
        bytes, entryCount, batch.getEpoch(), first.offset(), batch.getTimestampMs());
  }
}
