package io.chainlog.replication.copy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.NodeContext;
import io.chainlog.replication.RateMeter;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica's missing ranges from the other holders: the range before a join offset, and
 * damaged batches. The ranges are committed and fixed, so the copy needs no active epoch, and the
 * store's missing ranges are all the state that it needs to resume after a crash.
 */
public final class RangeCopier {
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(16);
  private static final long UNAVAILABLE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Two lanes copy the batch at their boundary twice, so only long lanes are split. */
  private static final long MIN_SPLIT_BYTES = 32L * BulkPacer.CHUNK_BYTES;

  private final NodeContext node;
  private final LogStore log;
  private final BulkPacer pacer;
  private final RateMeter copiedBytes;
  private final List<CopyLane> lanes = new ArrayList<>();

  /** Offsets that no holder could supply, with the time of the next attempt. */
  private final Map<Long, Long> retryTimes = new LinkedHashMap<>();

  /** Null while the replica has no role. */
  private @Nullable ChainConfiguration configuration;

  private long copiedEntryCount;
  private long lastFetchId;
  private int nextSourceIndex;
  private long fetchTimeoutNanos = FETCH_TIMEOUT_NANOS;
  private long limitedUntilNanos;

  public RangeCopier(ReplicaContext replica) {
    this.node = replica.getNode();
    this.log = replica.getLog();
    this.pacer = node.getBulkPacer();
    this.copiedBytes = new RateMeter(node.getNowNanos());
    this.limitedUntilNanos = node.getNowNanos();
  }

  public void setConfiguration(@Nullable ChainConfiguration configuration) {
    this.configuration = configuration;
    if (configuration == null) {
      List.copyOf(lanes).forEach(this::closeLane);
    }
  }

  public void handleTick() {
    if (lanes.isEmpty() && log.getMissingRanges().isEmpty()) {
      retryTimes.clear();
      return;
    }
    long nowNanos = node.getNowNanos();
    retryTimes.values().removeIf(retryNanos -> nowNanos - retryNanos >= 0);
    for (CopyLane lane : List.copyOf(lanes)) {
      if (lane.fetchId != CopyLane.NO_FETCH && lane.source != null) {
        boolean timedOut = nowNanos - lane.fetchStartNanos > fetchTimeoutNanos;
        // The timeout grows after all sources missed it, so that a slow link still makes progress.
        if (timedOut && lane.failureCount + 1 >= listSources().size()) {
          fetchTimeoutNanos = Math.min(2 * fetchTimeoutNanos, MAX_FETCH_TIMEOUT_NANOS);
        }
        if (timedOut || node.getHealth().isDisconnected(lane.source)) {
          changeSource(lane);
        }
      }
    }
    openLanes();
  }

  public void handleFetchReply(NodeIdentity sender, PeerMessage.FetchReply reply) {
    CopyLane lane = takeReply(sender, reply.fetchId());
    if (lane == null) {
      return;
    }
    pacer.recordFetchReply(lane.fetchStartNanos, lane.fetchBytes, reply.batches());
    if (reply.congested()) {
      pacer.recordSourceCongestion();
    }
    List<RecordBatch> batches = selectOwnBatches(lane.fromOffset, reply.batches());
    if (!batches.isEmpty()) {
      storeBatches(lane, batches);
    } else if (reply.startOffset() > lane.fromOffset
        && reply.startOffset() <= log.getCommitOffset()) {
      lane.trimStatePages.clear();
      lane.trimStateOffset = reply.startOffset();
      fetchTrimStatePage(lane, sender);
    } else {
      changeSource(lane);
    }
  }

  public void handleTrimStatePage(NodeIdentity sender, PeerMessage.TrimStatePage page) {
    CopyLane lane = takeReply(sender, page.fetchId());
    if (lane == null) {
      return;
    }
    if (page.startOffset() != lane.trimStateOffset) {
      changeSource(lane);
      return;
    }
    lane.trimStatePages.add(page.page());
    if (lane.trimStatePages.size() < page.pageCount()) {
      fetchTrimStatePage(lane, sender);
    } else if (node.getDestroyer()
        .importSourceTrim(log, sender, page.startOffset(), List.copyOf(lane.trimStatePages))) {
      postponeLane(lane);
    } else {
      changeSource(lane);
    }
  }

  public CopyProgress createProgress() {
    long bytesPerSecond = copiedBytes.computeRatePerSecond(node.getNowNanos());
    long missingEntryCount =
        log.getMissingRanges().stream().mapToLong(OffsetRange::countEntries).sum();
    return new CopyProgress(
        missingEntryCount * estimateEntryBytes(),
        copiedBytes.getTotal(),
        bytesPerSecond,
        missingEntryCount == 0 ? "" : describeBlocker());
  }

  private String describeBlocker() {
    if (configuration == null) {
      return "the replica is neither a member nor a learner";
    } else if (node.getStore().isDiskFull()) {
      return "the disk is full";
    } else if (!retryTimes.isEmpty()) {
      return "no reachable holder has offset " + retryTimes.keySet().iterator().next();
    } else if (limitedUntilNanos - node.getNowNanos() > 0) {
      return "the copy limit of " + node.getTable().getCopyLimitBytesPerSecond() + " bytes/s";
    } else if (lanes.isEmpty()) {
      return CopyProgress.QUEUED_BLOCKER;
    }
    return pacer.isCongested() ? "paced to keep append latency" : "";
  }

  private void openLanes() {
    if (configuration == null || node.getStore().isDiskFull()) {
      return;
    }
    for (OffsetRange range : log.getMissingRanges()) {
      boolean assigned =
          lanes.stream()
              .anyMatch(
                  lane ->
                      lane.fromOffset <= range.fromOffset() && range.fromOffset() < lane.toOffset);
      if (!assigned && !retryTimes.containsKey(range.fromOffset())) {
        long toOffset =
            lanes.stream()
                .mapToLong(lane -> lane.fromOffset)
                .filter(offset -> offset > range.fromOffset())
                .reduce(range.toOffset(), Math::min);
        if (!openLane(range.fromOffset(), toOffset)) {
          return;
        }
      }
    }
    CopyLane longest =
        lanes.stream().max(Comparator.comparingLong(CopyLane::countEntries)).orElse(null);
    if (longest != null
        && longest.countEntries() > 1
        && longest.countEntries() * estimateEntryBytes() >= MIN_SPLIT_BYTES) {
      long middleOffset = longest.fromOffset + longest.countEntries() / 2;
      if (openLane(middleOffset, longest.toOffset)) {
        longest.toOffset = middleOffset;
      }
    }
  }

  private boolean openLane(long fromOffset, long toOffset) {
    if (configuration == null
        || !pacer.acquireLane(lanes.isEmpty(), node.getMemoryLimits().getCopyLaneCount())) {
      return false;
    }
    // Lanes start on different members. Former members are asked only after a failure.
    long memberCount =
        configuration.members().stream()
            .filter(member -> !member.identity().equals(node.getIdentity()))
            .count();
    var lane =
        new CopyLane(
            fromOffset, toOffset, Math.floorMod(nextSourceIndex++, (int) Math.max(1, memberCount)));
    lanes.add(lane);
    scheduleFetch(lane);
    return true;
  }

  private void closeLane(CopyLane lane) {
    if (lanes.remove(lane)) {
      pacer.releaseLane();
    }
  }

  private void postponeLane(CopyLane lane) {
    retryTimes.put(lane.fromOffset, node.getNowNanos() + UNAVAILABLE_RETRY_NANOS);
    closeLane(lane);
  }

  private void scheduleFetch(CopyLane lane) {
    long waitNanos = limitedUntilNanos - node.getNowNanos();
    if (!lanes.contains(lane)
        || !lane.skipHeldOffsets(log.getMissingRanges())
        || node.getStore().isDiskFull()) {
      closeLane(lane);
    } else if (waitNanos > 0) {
      node.getScheduler().schedule(waitNanos, () -> scheduleFetch(lane));
    } else {
      pacer.submitFetch(() -> sendFetch(lane));
    }
  }

  /** Returns the requested bytes, or 0 if the lane has closed. */
  private int sendFetch(CopyLane lane) {
    List<NodeIdentity> sources = listSources();
    if (configuration == null || !lanes.contains(lane) || lane.countEntries() <= 0) {
      closeLane(lane);
      return 0;
    }
    if (lane.failureCount >= sources.size()) {
      postponeLane(lane);
      return 0;
    }
    NodeIdentity source = sources.get(lane.sourceIndex % sources.size());
    lane.fetchBytes = pacer.getFetchBytes();
    node.sendMessage(
        source,
        new PeerMessage.Fetch(
            log.getLogId(),
            configuration.epoch(),
            startFetch(lane, source),
            lane.fromOffset,
            lane.toOffset,
            lane.fetchBytes));
    pacer.recordFetch(lane.fetchStartNanos);
    return lane.fetchBytes;
  }

  private void fetchTrimStatePage(CopyLane lane, NodeIdentity source) {
    node.sendMessage(
        source,
        new PeerMessage.FetchTrimState(
            log.getLogId(),
            Objects.requireNonNull(configuration).epoch(),
            startFetch(lane, source),
            lane.trimStatePages.size()));
  }

  private long startFetch(CopyLane lane, NodeIdentity source) {
    lane.source = source;
    lane.fetchStartNanos = node.getNowNanos();
    lane.fetchId = ++lastFetchId;
    return lane.fetchId;
  }

  private @Nullable CopyLane takeReply(NodeIdentity sender, long fetchId) {
    for (CopyLane lane : lanes) {
      if (fetchId != CopyLane.NO_FETCH && lane.fetchId == fetchId && sender.equals(lane.source)) {
        lane.fetchId = CopyLane.NO_FETCH;
        fetchTimeoutNanos =
            Math.max(FETCH_TIMEOUT_NANOS, 4 * (node.getNowNanos() - lane.fetchStartNanos));
        return lane;
      }
    }
    return null;
  }

  private void changeSource(CopyLane lane) {
    lane.fetchId = CopyLane.NO_FETCH;
    lane.sourceIndex++;
    lane.failureCount++;
    scheduleFetch(lane);
  }

  /** Returns the other members, and then the other holders. */
  private List<NodeIdentity> listSources() {
    var sources = new LinkedHashSet<NodeIdentity>();
    if (configuration != null) {
      var nodeIds = new ArrayList<String>();
      configuration.members().forEach(member -> nodeIds.add(member.identity().nodeId()));
      nodeIds.addAll(configuration.holders());
      for (String nodeId : nodeIds) {
        NodeDescriptor holder = node.getTable().findNode(nodeId);
        if (holder != null && !nodeId.equals(node.getIdentity().nodeId())) {
          sources.add(holder.identity());
        }
      }
    }
    return List.copyOf(sources);
  }

  /**
   * Returns the leading batches that belong to this log. A former member may hold other entries at
   * these offsets, but those have another epoch than this log's history gives for them.
   */
  private List<RecordBatch> selectOwnBatches(long fromOffset, List<RecordBatch> batches) {
    long nextOffset = fromOffset;
    int count = 0;
    for (RecordBatch batch : batches) {
      if (batch.getFirstOffset() > nextOffset
          || batch.getEndOffset() <= nextOffset
          || batch.getEndOffset() > log.getCommitOffset()
          || batch.getEpoch() != log.getEpochHistory().getEpochAt(batch.getFirstOffset())) {
        break;
      }
      nextOffset = batch.getEndOffset();
      count++;
    }
    return batches.subList(0, count);
  }

  private void storeBatches(CopyLane lane, List<RecordBatch> batches) {
    long byteCount = RecordBatch.countBytes(batches);
    copiedBytes.addAmount(byteCount);
    copiedEntryCount += batches.getLast().getEndOffset() - batches.getFirst().getFirstOffset();
    long limit = node.getTable().getCopyLimitBytesPerSecond();
    if (limit > 0) {
      // Unused time counts for up to one tick, so that the time of a fetch does not lower the rate.
      long remainingDelayNanos =
          Math.max(limitedUntilNanos - node.getNowNanos(), -NodeContext.TICK_NANOS);
      limitedUntilNanos =
          node.getNowNanos() + remainingDelayNanos + (long) (byteCount * 1e9 / limit);
    }
    log.fillBatches(
        batches,
        () -> {
          pacer.recordDiskUse();
          lane.fromOffset = batches.getLast().getEndOffset();
          lane.failureCount = 0;
          scheduleFetch(lane);
        });
  }

  private long estimateEntryBytes() {
    if (copiedEntryCount > 0) {
      return copiedBytes.getTotal() / copiedEntryCount;
    }
    long heldEntryCount =
        log.getEndOffset()
            - log.getStartOffset()
            - log.getMissingRanges().stream().mapToLong(OffsetRange::countEntries).sum();
    return Math.max(EntryFormat.HEADER_BYTES, log.getStoredBytes() / Math.max(1, heldEntryCount));
  }
}
