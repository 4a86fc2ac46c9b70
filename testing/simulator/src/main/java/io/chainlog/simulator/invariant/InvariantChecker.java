package io.chainlog.simulator.invariant;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.storage.LogStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Builds the reference logs from what the processes do, and checks P1 to P8 against them. */
public final class InvariantChecker {
  /** What has been checked of one replica in one run of its node. */
  private static final class ReplicaCursor {
    private final LogStore replica;
    private final ReferenceLog log;
    private long commitOffset;
    private long lastEpoch;
    private LogPosition durablePosition = LogPosition.ZERO;

    ReplicaCursor(LogStore replica, ReferenceLog log) {
      this.replica = replica;
      this.log = log;
    }
  }

  private final Map<Integer, ReferenceLog> logs = new HashMap<>();
  private final CommitRequiresQuorum quorum;
  private final PlannersReachFixedPoint fixedPoint;
  private final ClientOrderIsKept clientOrder = new ClientOrderIsKept();
  private final ReturningNodeCatchesUp catchUp = new ReturningNodeCatchesUp();
  private final OffsetIsAssignedOnce offsets = new OffsetIsAssignedOnce();
  private final List<Invariant> invariants;
  private final RareStateCounter rareStates;

  public InvariantChecker(EventLoop loop, int minChainLength, RareStateCounter rareStates) {
    this.rareStates = rareStates;
    this.fixedPoint = new PlannersReachFixedPoint(loop);
    this.quorum = new CommitRequiresQuorum(loop, minChainLength);
    this.invariants =
        List.of(
            new AcknowledgedEntryPersists(),
            new RequestOccupiesOneOffset(),
            new ReadersAgreeOnEntries(),
            offsets,
            new ReadsAreCurrentAndCommitted(),
            quorum,
            new SingleHead(),
            new TimestampsFollowTrueTime(loop),
            clientOrder,
            catchUp);
  }

  public ReferenceLog getLog(int logId) {
    return logs.computeIfAbsent(logId, ReferenceLog::new);
  }

  public void recordSite(String nodeId, String site) {
    quorum.recordSite(nodeId, site);
  }

  public void setMinChainLength(int minChainLength) {
    quorum.setMinChainLength(minChainLength);
  }

  /** Returns what must run after every step of {@code node}. */
  public Runnable createStepObserver(ObservedNode node) {
    var cursors = new HashMap<Integer, ReplicaCursor>();
    return () -> {
      for (LogStore replica : node.getStore().getLogs()) {
        ReplicaCursor cursor = cursors.get(replica.getLogId());
        if (cursor == null || !cursor.replica.equals(replica)) {
          cursor = new ReplicaCursor(replica, getLog(replica.getLogId()));
          cursors.put(replica.getLogId(), cursor);
        }
        observeReplica(node, cursor);
      }
    };
  }

  /** Permits the effects of a request to the only topic, whose logs have {@code chains}. */
  public void recordAdminRequest(AdminRequest request, List<ChainConfiguration> chains) {
    if (request instanceof AdminRequest.DeleteTopic delete && !delete.preview()) {
      chains.forEach(chain -> getLog(chain.logId()).recordDeletionRequest());
    } else if (request instanceof AdminRequest.SetChainLength change && !change.preview()) {
      quorum.recordRequestedMinimum(change.minChainLength());
    }
  }

  public void recordTableUpdate(TableUpdate update) {
    fixedPoint.checkUpdate(update);
    if (update.catalog() != null) {
      update.catalog().deletedTopics().stream()
          .flatMap(topic -> topic.logIds().stream())
          .forEach(logId -> getLog(logId).recordDeletion());
      update.catalog().losses().stream()
          .collect(Collectors.groupingBy(Catalog.AcceptedLoss::logId))
          .forEach((logId, losses) -> getLog(logId).setAcceptedLosses(losses));
    }
    for (ChainConfiguration chain : update.chains()) {
      ReferenceLog log = getLog(chain.logId());
      catchUp.checkConfiguration(log, chain);
      rareStates.countConfiguration(chain);
      log.addConfiguration(chain);
      quorum.recordLog(chain.logId());
    }
    for (TopicDescriptor topic : update.topics()) {
      quorum.recordTopic(topic);
      offsets.recordTopic(topic);
      topic.logIds().forEach(logId -> getLog(logId).recordFirstOffset(topic.getFirstOffset()));
    }
  }

  public void recordReplicatedBatch(int logId, RecordBatch batch) {
    RecordBatch earlier = batch.isMarker() ? null : getLog(logId).addReplicatedBatch(batch);
    if (earlier != null && !earlier.equals(batch)) {
      throw new PromiseViolationError("P3", "logId=" + logId + " has two versions of " + batch);
    }
  }

  /** Records a request as the client sends it, and adds it if it awaits an answer about a log. */
  public void recordRequest(Request request, Map<Integer, SentRequest> requestsByCorrelationId) {
    if (!(request instanceof Request.LogRequest logRequest)
        || request instanceof Request.GrantCredit
        || request instanceof Request.Unsubscribe
        || request instanceof Request.DeclareStream) {
      return;
    }
    if (request instanceof Request.Append append) {
      quorum.recordAppend(append.logId(), RequestKey.parseKey(append.entry(), 0));
    } else if (request instanceof Request.AppendGroup group) {
      EntryGroups.streamEntryIndexes(group.entries())
          .forEach(
              index ->
                  quorum.recordAppend(group.logId(), RequestKey.parseKey(group.entries(), index)));
    }
    ReferenceLog log = getLog(logRequest.logId());
    requestsByCorrelationId.put(
        request.correlationId(), new SentRequest(logRequest, log, log.getCommitOffset()));
  }

  public void checkResponse(Object node, SentRequest sent, Response response) {
    invariants.forEach(invariant -> invariant.checkResponse(node, sent, response));
    rareStates.countResponse(sent, response);
  }

  /** Records the order in which an application submits appends to the client library. */
  public void recordSubmission(int logId, RequestKey key) {
    clientOrder.recordSubmission(logId, key);
  }

  /** Records that the client library completed an append without an acknowledgement. */
  public void recordAbandonment(int logId, RequestKey key) {
    clientOrder.recordAbandonment(logId, key);
  }

  /** Records that an application submits an append again after its result. */
  public void recordResubmission(int logId, RequestKey key) {
    clientOrder.recordResubmission(logId, key);
  }

  /** Records that a majority of the controllers has just committed a command. */
  public void recordControllerMajority() {
    quorum.recordControllerMajority();
  }

  private void observeReplica(ObservedNode node, ReplicaCursor cursor) {
    LogStore replica = cursor.replica;
    LogPosition durablePosition = replica.getDurablePosition();
    if (!durablePosition.equals(cursor.durablePosition)) {
      if (durablePosition.isBefore(cursor.durablePosition)) {
        rareStates.countState(RareState.SYNCED_SUFFIX_TRUNCATED);
      }
      cursor.durablePosition = durablePosition;
      quorum.recordDurablePosition(node.getIdentity(), replica.getLogId(), durablePosition);
    }
    observeLastEpoch(cursor);
    // A rebuilt history is inexact, so its commits are checked once it has become a member's.
    long checkedOffset = replica.isRebuilt() ? 0 : replica.getCommitOffset();
    while (cursor.commitOffset < checkedOffset) {
      if (cursor.commitOffset == cursor.log.getCommitOffset()) {
        commitNextBatch(node, replica, cursor.log);
      }
      OffsetRange skipped = cursor.log.findSkippedRange(cursor.commitOffset);
      if (skipped != null) {
        checkSkippedRange(node, replica, cursor.log, skipped);
        cursor.commitOffset = Math.min(checkedOffset, skipped.toOffset());
        continue;
      }
      CommittedEntry entry = cursor.log.getEntry(cursor.commitOffset++);
      invariants.forEach(
          invariant -> invariant.checkReplicaCommit(node, replica, cursor.log, entry));
    }
    for (int index = 0; index < invariants.size(); index++) {
      invariants.get(index).checkStep(node, replica, cursor.log);
    }
  }

  private static void checkSkippedRange(
      ObservedNode node, LogStore replica, ReferenceLog log, OffsetRange range) {
    if (!OffsetRanges.intersectRanges(
            replica.listEntryRanges(replica.getCommitOffset()),
            OffsetRanges.subtractRanges(List.of(range), log.getHiddenRanges()))
        .isEmpty()) {
      throw new PromiseViolationError(
          "P3",
          "%s committed entries in the gap %s of logId=%d"
              .formatted(node, range, replica.getLogId()));
    }
  }

  private void observeLastEpoch(ReplicaCursor cursor) {
    var history = cursor.replica.getEpochHistory();
    if (history.getLastEpoch() != cursor.lastEpoch) {
      var nextMarker = history.findMarkerAfter(cursor.lastEpoch);
      if (history.truncateAfter(cursor.lastEpoch).getLastEpoch() != cursor.lastEpoch
          && (nextMarker == null || !nextMarker.continuesTerm())) {
        rareStates.countState(RareState.MARKER_TRUNCATED);
      }
      cursor.lastEpoch = history.getLastEpoch();
    }
  }

  /** Such a chain sends its batches to no other node. */
  private static boolean hasChainOfOne(ReferenceLog log, long firstEpoch) {
    return log.getConfigurations().stream()
        .anyMatch(
            chain ->
                chain.epoch() >= firstEpoch
                    && chain.mode() == ChainConfiguration.Mode.RUNNING
                    && chain.members().size() == 1);
  }

  private void commitNextBatch(ObservedNode node, LogStore replica, ReferenceLog log) {
    long firstOffset = log.getCommitOffset();
    OffsetRange gap =
        OffsetRanges.findRange(
            OffsetRanges.mergeRanges(replica.getGapRanges(), log.getHiddenRanges()), firstOffset);
    if (gap != null) {
      log.addGap(gap.toOffset());
      rareStates.countState(RareState.OFFSETS_SKIPPED);
      return;
    }
    long epoch = replica.getEpochHistory().getEpochAt(firstOffset);
    RecordBatch batch = log.findReplicatedBatch(epoch, firstOffset);
    if (batch == null && hasChainOfOne(log, epoch)) {
      node.listStoredBatches(log.getLogId()).stream()
          .filter(stored -> !stored.isGap())
          .forEach(stored -> recordReplicatedBatch(log.getLogId(), stored));
      batch = log.findReplicatedBatch(epoch, firstOffset);
    }
    if (batch == null) {
      throw new PromiseViolationError(
          "P5",
          "%s committed offset=%d of logId=%d in epoch=%d, which was never replicated"
              .formatted(node, firstOffset, log.getLogId(), epoch));
    }
    int entryIndex = RecordBatch.HEADER_BYTES;
    for (long offset = firstOffset; offset < batch.getEndOffset(); offset++) {
      var key = RequestKey.parseKey(batch.getBytes(), entryIndex);
      var entry = new CommittedEntry(log.getLogId(), offset, key, batch, entryIndex);
      invariants.forEach(invariant -> invariant.checkFirstCommit(log, entry));
      log.addEntry(entry);
      entryIndex += EntryFormat.getEntryLength(batch.getBytes(), entryIndex);
    }
    if (epoch < replica.getEpochHistory().getLastEpoch()) {
      rareStates.countState(RareState.ENTRY_COMMITTED_IN_LATER_EPOCH);
    }
  }
}
