package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the events of Ratis on to a {@link ReplicatedState}, and stores its snapshots. */
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisStateMachine.class);

  private final ReplicatedState state;
  private final RaftSyncer syncer;
  private final CommitHistory history;
  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();

  /** The last applied member list. Every term starts with one. */
  private volatile LogEntryProto configurationEntry = LogEntryProto.getDefaultInstance();

  private volatile boolean hasSnapshot;
  private volatile long lastCommandTerm = -1;
  private volatile boolean hasFollowedLeader;

  /** The content of the latest snapshot file, from which damage to that file is repaired. */
  private volatile @Nullable CachedSnapshot cachedSnapshot;

  private record CachedSnapshot(Path file, SnapshotFile content) {}

  RatisStateMachine(ReplicatedState state, RaftSyncer syncer, CommitHistory history) {
    this.state = state;
    this.syncer = syncer;
    this.history = history;
  }

  RaftSyncer getSyncer() {
    return syncer;
  }

  CommitHistory getHistory() {
    return history;
  }

  /** Ratis calls this before each sync of the log, and syncs no directory itself. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      syncer.syncSegmentNames();
      return CompletableFuture.completedFuture(null);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    OrderedTermWriter.installWriter(storage);
    snapshots.init(storage);
    reinitialize();
  }

  /** Ratis pauses the state machine to install a snapshot, and then reinitializes it. */
  @Override
  public void pause() {
    hasSnapshot = true;
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadLatestSnapshot, IOException.class);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  /** Ratis asks for this at every append, and lists the directory for as long as there is none. */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return hasSnapshot ? super.getLatestSnapshot() : null;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    history.recordCommand(
        new EntryId(entry.getTerm(), entry.getIndex()),
        entry.getStateMachineLogEntry().getClientId().asReadOnlyByteBuffer().getLong());
    if (!hasFollowedLeader && entry.getTerm() == getCurrentTerm()) {
      hasFollowedLeader = true;
    }
    state.applyCommand(entry.getStateMachineLogEntry().getLogData().toByteArray());
    lastCommandTerm = entry.getTerm();
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    // Ratis also reports the list of a received snapshot, before that is loaded.
    if (index == getLastAppliedTermIndex().getIndex() + 1) {
      configurationEntry =
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setConfigurationEntry(members)
              .build();
    }
  }

  /** Runs on the thread that applies entries, so no command can pass the snapshot. */
  @Override
  public long takeSnapshot() throws IOException {
    TermIndex lastApplied = getLastAppliedTermIndex();
    var snapshot =
        new SnapshotFile(configurationEntry, ByteString.copyFrom(state.createSnapshot().join()));
    Path file = snapshots.getSnapshotFile(lastApplied.getTerm(), lastApplied.getIndex()).toPath();
    MD5Hash digest = writeSnapshotOrFail(snapshot, file);
    cachedSnapshot = new CachedSnapshot(file, snapshot);
    SnapshotFile.deleteDamagedSiblings(file);
    snapshots.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file, digest), lastApplied));
    hasSnapshot = true;
    return lastApplied.getIndex();
  }

  @Override
  public void notifyLeaderReady() {
    state.handleLeadershipGain(getCurrentTerm());
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    state.handleLeadershipLoss();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    state.handleFailure(new IOException("cannot write the Raft log: " + cause, cause));
  }

  /** Returns the term of the last command that this process has applied, or -1. */
  long getLastCommandTerm() {
    return lastCommandTerm;
  }

  /** Rewrites the latest snapshot if it is damaged. Ratis would send it without verification. */
  synchronized void repairLatestSnapshot() {
    CachedSnapshot cached = cachedSnapshot;
    if (cached != null && !SnapshotFile.isIntact(cached.file())) {
      LOGGER.warn("Rewriting the damaged snapshot {}", cached.file());
      try {
        var _ = writeSnapshotOrFail(cached.content(), cached.file());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Returns whether this process has applied a command during the term of that command. */
  boolean hasFollowedLeader() {
    return hasFollowedLeader;
  }

  private long getCurrentTerm() {
    try {
      return getServer().join().getDivision(getGroupId()).getInfo().getCurrentTerm();
    } catch (IOException exception) {
      state.handleFailure(exception);
      throw new UncheckedIOException(exception);
    }
  }

  private void loadLatestSnapshot() throws IOException {
    SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
    if (latest != null) {
      hasSnapshot = true;
      SnapshotFile snapshot = SnapshotFile.readSnapshot(latest.getFile().getPath());
      cachedSnapshot = new CachedSnapshot(latest.getFile().getPath(), snapshot);
      configurationEntry = snapshot.configurationEntry();
      state.restoreSnapshot(snapshot.coreState().toByteArray());
      setLastAppliedTermIndex(latest.getTermIndex());
    }
  }

  /** Ratis would only log the exception. */
  private MD5Hash writeSnapshotOrFail(SnapshotFile snapshot, Path file) throws IOException {
    try {
      return snapshot.writeSnapshot(file);
    } catch (IOException exception) {
      state.handleFailure(new IOException("cannot write " + file + ": " + exception, exception));
      throw exception;
    }
  }
}
