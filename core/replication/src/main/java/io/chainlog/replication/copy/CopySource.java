package io.chainlog.replication.copy;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.NodeContext;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.storage.LogStore;
import java.util.List;

/**
 * Serves copies to other replicas. It needs no epoch and no role, because the requester checks each
 * batch against its own epoch history.
 */
public final class CopySource {
  private final NodeContext node;
  private final LogStore log;

  /** Kept between the requests for its pages. */
  private List<byte[]> trimState = List.of();

  private long trimStateOffset = -1;

  public CopySource(ReplicaContext replica) {
    this.node = replica.getNode();
    this.log = replica.getLog();
  }

  public void handleFetch(NodeIdentity requester, PeerMessage.Fetch fetch) {
    long toOffset = Math.min(fetch.toOffset(), log.getEndOffset());
    if (fetch.fromOffset() < log.getStartOffset() || fetch.fromOffset() >= toOffset) {
      sendBatches(requester, fetch, List.of());
      return;
    }
    node.getBulkPacer().recordServedCopy();
    log.readBatches(
        fetch.fromOffset(),
        toOffset,
        Math.min(fetch.maxBytes(), BulkPacer.CHUNK_BYTES),
        batches -> sendBatches(requester, fetch, batches));
  }

  public void handleFetchTrimState(NodeIdentity requester, PeerMessage.FetchTrimState fetch) {
    if (trimStateOffset < 0
        || (fetch.pageIndex() == 0 && trimStateOffset != log.getStartOffset())) {
      trimState = log.exportTrimState();
      trimStateOffset = log.getStartOffset();
    }
    if (fetch.pageIndex() >= 0 && fetch.pageIndex() < trimState.size()) {
      node.sendMessage(
          requester,
          new PeerMessage.TrimStatePage(
              log.getLogId(),
              fetch.epoch(),
              fetch.fetchId(),
              trimStateOffset,
              trimState.size(),
              trimState.get(fetch.pageIndex())));
    }
    if (fetch.pageIndex() >= trimState.size() - 1) {
      trimState = List.of();
      trimStateOffset = -1;
    }
  }

  private void sendBatches(
      NodeIdentity requester, PeerMessage.Fetch fetch, List<RecordBatch> batches) {
    node.sendMessage(
        requester,
        new PeerMessage.FetchReply(
            log.getLogId(),
            fetch.epoch(),
            fetch.fetchId(),
            log.getStartOffset(),
            node.getBulkPacer().isCongested(),
            batches));
  }
}
