package io.chainlog.replication.copy;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.chain.EpochRole;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves copies to other replicas. It needs no epoch and no role, because the requester checks each
 * batch against its own epoch history.
 */
public final class CopySource {
  private static final int RETRY_DELAY_MS = 4;

  private final PeerMessenger messenger;
  private final Scheduler scheduler;
  private final WorkScheduler workScheduler;
  private final BulkPacer bulkPacer;
  private final LogStore log;

  public CopySource(
      LogStore log,
      PeerMessenger messenger,
      Scheduler scheduler,
      WorkScheduler workScheduler,
      BulkPacer bulkPacer) {
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.workScheduler = workScheduler;
    this.bulkPacer = bulkPacer;
    this.log = log;
  }

  public void handleRangeQuery(
      NodeIdentity requester, PeerMessage.RangeQuery query, long epoch, @Nullable EpochRole role) {
    boolean isActive = role != null && role.getStatus() == ReplicaReport.Status.ACTIVE;
    long contiguousOffset = log.hasDeduplicationState() ? log.getContiguousOffset() : 0;
    messenger.sendMessage(
        requester,
        new PeerMessage.RangeReport(
            log.getLogId(),
            epoch,
            query.queryId(),
            log.findCommonOffset(query.commitPosition()),
            log.getStartOffset(),
            log.getPositionAt(log.getCommitOffset()),
            log.getPositionAt(log.getEndOffset()),
            log.getEndPosition().epoch(),
            log.getMissingRanges(),
            log.getGapRanges(),
            role != null,
            isActive ? contiguousOffset : PeerMessage.NO_OFFSET,
            log.getTrimBoundary(),
            listEpochEnds(),
            log.estimateMeanEntryBytes(query.missingRanges())));
  }

  private List<LogPosition> listEpochEnds() {
    long commitOffset = log.getCommitOffset();
    return log.getEpochHistory().listMarkersAfter(log.getPositionAt(commitOffset).epoch()).stream()
        .map(marker -> marker.position().offset())
        .filter(offset -> offset > commitOffset)
        .distinct()
        .map(log::getPositionAt)
        .toList();
  }

  /** Waits while a chain link has a backlog, because TCP would give the copy an equal share. */
  public void handleFetch(NodeIdentity requester, PeerMessage.Fetch fetch) {
    serveFetch(requester, fetch, 0);
  }

  private void serveFetch(NodeIdentity requester, PeerMessage.Fetch fetch, int delayMs) {
    if (delayMs + RETRY_DELAY_MS <= fetch.maxDelayMs() && workScheduler.isChainCongested()) {
      scheduler.schedule(
          TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS),
          () -> serveFetch(requester, fetch, delayMs + RETRY_DELAY_MS));
      return;
    }
    long toOffset = Math.min(fetch.toOffset(), log.getEndOffset());
    if (fetch.fromOffset() < log.getStartOffset() || fetch.fromOffset() >= toOffset) {
      sendBatches(requester, fetch, delayMs > 0, List.of());
      return;
    }
    bulkPacer.recordServedCopy();
    log.readBatches(
        fetch.fromOffset(),
        toOffset,
        Math.min(fetch.maxBytes(), BulkPacer.CHUNK_BYTES),
        batches -> sendBatches(requester, fetch, delayMs > 0, batches));
  }

  private void sendBatches(
      NodeIdentity requester,
      PeerMessage.Fetch fetch,
      boolean wasDelayed,
      List<RecordBatch> batches) {
    messenger.sendMessage(
        requester,
        new PeerMessage.FetchReply(
            log.getLogId(),
            fetch.epoch(),
            fetch.fetchId(),
            bulkPacer.isCongested(),
            wasDelayed || workScheduler.isChainCongested(),
            batches));
  }
}
