package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.exceptions.AlreadyClosedException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.common.collect.Iterables;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's sender to one follower, whose requests pass the {@link RpcFilter}. */
final class FilteredLogAppender extends GrpcLogAppender {
  private static final Logger LOGGER = LoggerFactory.getLogger(FilteredLogAppender.class);
  private static final long RETRY_INTERVAL_MS = 50;

  /** A larger burst can overflow the queue of a slow link, after which TCP stalls for seconds. */
  private static final int MAX_BATCH_BYTES = 32_000;

  private final RpcFilter filter;
  private final GrpcServicesImpl transport;
  private final AtomicReference<@Nullable Rewind> pendingRewind = new AtomicReference<>();

  /** Whether the last request with entries left some behind. Such a request is not pipelined. */
  private volatile boolean hasBacklog;

  /** Void once the match index has changed, as by a snapshot; the follower repeats its query. */
  private record Rewind(long matchIndex, long nextIndex) {}

  FilteredLogAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      RpcFilter filter,
      GrpcServicesImpl transport) {
    // The constructor of the superclass calls getServerRpc.
    this.transport = transport;
    super(division, leader, follower);
    this.filter = filter;
  }

  /** The superclass would cast the {@link OutboundTransport}. */
  @Override
  public GrpcServicesImpl getServerRpc() {
    return transport;
  }

  /**
   * Resends what a restarted follower has lost; Ratis never lowers a match index. Any thread may
   * call this. The appender's thread changes the indexes, because it fails on a concurrent change.
   */
  void rewindFollower(EntryId lastEntry) {
    long matchIndex = getFollower().getMatchIndex();
    TermIndex matched = getRaftLog().getTermIndex(matchIndex);
    if (lastEntry.index() < matchIndex
        || (matched != null && lastEntry.term() < matched.getTerm())) {
      pendingRewind.set(new Rewind(matchIndex, Math.min(lastEntry.index(), matchIndex) + 1));
      triggerHeartbeat();
    }
  }

  /**
   * Ratis replaces an appender that throws by one for a joining member, and ignores a higher term
   * in the replies to that one. So an exception is either retried or ends the term.
   */
  @Override
  public void run() throws IOException {
    while (isRunning()) {
      try {
        super.run();
      } catch (AlreadyClosedException | UncheckedIOException _) {
        // The channel was being replaced, or the filter refused the request.
        sleepBeforeRetry();
      } catch (IOException | RuntimeException exception) {
        if (isRunning()) {
          LOGGER.warn("Stepping down: cannot replicate to {}", getFollowerId(), exception);
          var _ = onFollowerTerm(getServer().getInfo().getCurrentTerm() + 1);
        }
        throw exception;
      }
    }
  }

  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    Rewind rewind = pendingRewind.getAndSet(null);
    if (rewind != null && rewind.matchIndex() == getFollower().getMatchIndex()) {
      // The only method that sets the match index to a lower value.
      getFollower().setSnapshotIndex(-1);
      getFollower().setNextIndex(rewind.nextIndex());
    }
    // The entry at nextIndex may be purged, in which case the next iteration sends a snapshot.
    AppendEntriesRequestProto request =
        super.newAppendEntriesRequest(
            callId, heartbeat || rewind != null || isBacklogBatchPending());
    if (request == null) {
      return null;
    }
    List<LogEntryProto> batch = limitBatch(request.getEntriesList());
    if (!batch.isEmpty()) {
      hasBacklog = batch.size() < request.getEntriesCount();
    }
    return request.toBuilder()
        .setServerRequest(filter.prepareHeader(request.getServerRequest()))
        .clearEntries()
        .addAllEntries(batch)
        .build();
  }

  @Override
  public boolean hasAppendEntries() {
    return super.hasAppendEntries() && !isBacklogBatchPending();
  }

  private boolean isBacklogBatchPending() {
    return hasBacklog && hasPendingDataRequests();
  }

  /**
   * A follower keeps only complete requests when a term or a connection ends. The setting of Ratis
   * for this would also limit the size of an entry.
   */
  private static List<LogEntryProto> limitBatch(List<LogEntryProto> entries) {
    int byteCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      byteCount += entries.get(index).getSerializedSize();
      if (index > 0 && byteCount > MAX_BATCH_BYTES) {
        return entries.subList(0, index);
      }
    }
    return entries;
  }

  @Override
  public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(
      String requestId, SnapshotInfo snapshot) {
    ((RatisStateMachine) getServer().getStateMachine()).repairLatestSnapshot();
    ((OutboundTransport) getServer().getRaftServer().getServerRpc())
        .recordSnapshotStart(getFollowerId());
    // Ratis sends its latest member list, which the follower forgets at the next earlier entry.
    LogEntryProto members = readMembers(snapshot);
    return Iterables.transform(
        super.newInstallSnapshotRequests(requestId, snapshot),
        request ->
            request.toBuilder()
                .setServerRequest(filter.prepareHeader(request.getServerRequest()))
                .setLastRaftConfigurationLogEntryProto(members)
                .build());
  }

  private static LogEntryProto readMembers(SnapshotInfo snapshot) {
    try {
      return SnapshotFile.readSnapshot(snapshot.getFiles().getFirst().getPath())
          .configurationEntry();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void sleepBeforeRetry() throws InterruptedIOException {
    try {
      Thread.sleep(RETRY_INTERVAL_MS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the appender was stopped");
    }
  }
}
