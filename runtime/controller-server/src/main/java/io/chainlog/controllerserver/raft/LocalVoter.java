package io.chainlog.controllerserver.raft;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.controllerserver.filter.Membership;
import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.filter.StartupFilter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This controller's Raft state together with its {@link StartupFilter}. Thread-safe. */
final class LocalVoter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalVoter.class);

  private final RaftServer.Division division;
  private final ControllerDirectory directory;

  /** Its own lock guards it. */
  private final StartupFilter filter;

  private final Set<String> forkedPeerIds = new ConcurrentSkipListSet<>();

  private final Map<String, Integer> peerVersions = new ConcurrentHashMap<>();

  LocalVoter(RaftServer.Division division, ControllerDirectory directory) throws IOException {
    this.division = division;
    this.directory = directory;
    filter =
        new StartupFilter(
            directory.getIdentity().groupId(), getLastEntry(), directory.isRefilling());
  }

  RaftServer.Division getDivision() {
    return division;
  }

  RatisStateMachine getStateMachine() {
    return (RatisStateMachine) division.getStateMachine();
  }

  RaftFiles getFiles() {
    return directory.getRaftFiles();
  }

  boolean testFilter(Predicate<StartupFilter> rule) {
    synchronized (filter) {
      return rule.test(filter);
    }
  }

  long getFenceTerm() {
    synchronized (filter) {
      return filter.getFenceTerm();
    }
  }

  long getGroupId() {
    return directory.getIdentity().groupId();
  }

  /**
   * See {@link StartupFilter#completeRound}. A learned group id is stored before it takes effect.
   */
  Optional<String> completeRound(List<PeerStatus> replies) throws IOException {
    PeerStatus self = createStatus();
    synchronized (filter) {
      Optional<String> waitReason = filter.completeRound(self, replies);
      storeGroupId();
      return waitReason.map(
          reason -> forkedPeerIds.isEmpty() ? reason : reason + "; " + describeFork());
    }
  }

  void recordPeerVersion(PeerStatus peer) {
    peerVersions.put(peer.id(), ClusterVersion.decodeField(peer.latestVersion()));
  }

  void clearPeerVersion(String id) {
    peerVersions.remove(id);
  }

  /** Returns the highest cluster version that a controller supports as of its last status, or 0. */
  int getLatestVersion(String id) {
    return id.equals(division.getId().toString())
        ? ClusterVersion.LATEST
        : peerVersions.getOrDefault(id, 0);
  }

  /** Throws if {@code peer} is of this group, and has committed other entries. */
  void checkPeerHistory(PeerStatus peer, ByteBuffer encodedHistory) throws IOException {
    if (peer.groupId() != getGroupId()
        || !getStateMachine().getHistory().conflictsWith(encodedHistory)) {
      forkedPeerIds.remove(peer.id());
      return;
    }
    if (forkedPeerIds.add(peer.id())) {
      LOGGER.warn("Refusing a peer: {}", describeFork());
    }
    throw new IOException(describeFork());
  }

  private String describeFork() {
    return forkedPeerIds
        + " committed other entries than this controller, so one side is a restored copy;"
        + " start the copy's controllers on their original or empty directories";
  }

  void initializeGroupId(long groupId) throws IOException {
    synchronized (filter) {
      filter.initializeGroupId(groupId);
      storeGroupId();
    }
  }

  /** Records that the log is complete again, once the entries that it has now are durable. */
  void recordCatchUp() throws IOException, InterruptedException {
    long index = getLastEntry().index();
    RaftLog log = division.getRaftLog();
    while (directory.isRefilling()
        && Math.max(log.getFlushIndex(), log.getSnapshotIndex())
            < Math.min(index, getLastEntry().index())) {
      Thread.sleep(1);
    }
    directory.clearRefillMarker();
  }

  boolean hasAppliedCurrentCommand() {
    // Without a leader, the current term may still be that of the stored log.
    return division.getInfo().getLeaderId() != null
        && getStateMachine().getLastCommandTerm() == division.getInfo().getCurrentTerm();
  }

  /** Returns whether a rollback of this controller's disk cannot have changed its votes. */
  boolean isCurrent() {
    return getStateMachine().hasFollowedLeader() || testFilter(StartupFilter::hasCurrentBound);
  }

  boolean isCaughtUp() {
    EntryId lastEntry = getLastEntry();
    return testFilter(rules -> rules.isCaughtUp(lastEntry));
  }

  /**
   * Reads the term before the log, so that the log has all that was acknowledged in older terms.
   */
  PeerStatus createStatus() throws IOException {
    long term;
    boolean leader;
    synchronized (division) {
      term = division.getInfo().getCurrentTerm();
      leader = division.getInfo().isLeader();
    }
    syncTerm();
    boolean hasFollowedLeader = getStateMachine().hasFollowedLeader();
    EntryId lastEntry = getLastEntry();
    DirectoryIdentity identity = directory.getIdentity();
    return new PeerStatus(
        identity.controllerId(),
        identity.groupId(),
        term,
        lastEntry,
        leader,
        testFilter(rules -> rules.isRefilling(lastEntry)),
        isRestorePending(identity.restoredTerm(), lastEntry),
        getMembership(),
        hasFollowedLeader && testFilter(rules -> rules.isCaughtUp(lastEntry)),
        ClusterVersion.LATEST);
  }

  /**
   * See {@link PeerStatus#restored}. Each term starts with a member list, and its leader appends a
   * command only after a commit, so only a command shows that a majority has the restored log.
   */
  private boolean isRestorePending(long restoredTerm, EntryId lastEntry) {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    if (restoredTerm == 0
        || lastEntry.term() < restoredTerm
        || (snapshot != null && snapshot.getTerm() > restoredTerm)) {
      return false;
    }
    RaftLog log = division.getRaftLog();
    for (long index = lastEntry.index(); ; index--) {
      TermIndex entry = log.getTermIndex(index);
      if (entry == null || entry.getTerm() <= restoredTerm) {
        return true;
      }
      if (Stream.of(log.getEntries(index, index + 1))
          .anyMatch(
              header -> header.getLogEntryBodyCase() != LogEntryBodyCase.CONFIGURATIONENTRY)) {
        return false;
      }
    }
  }

  /** Makes the current term durable, unless it is already. */
  void syncTerm() throws IOException {
    getStateMachine().getSyncer().syncTerm(division.getInfo().getCurrentTerm());
  }

  /** Campaigns at once, as if the leader of the term of {@code lastEntry} had handed over. */
  void startElection(EntryId lastEntry) throws IOException {
    if (!isMember()) {
      return;
    }
    RaftPeerId leaderId =
        Objects.requireNonNullElse(division.getInfo().getLeaderId(), division.getId());
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(createHeader(leaderId, division.getId()))
            .setLeaderLastEntry(TermIndex.valueOf(lastEntry.term(), lastEntry.index()).toProto())
            .build();
    var _ = division.getRaftServer().startLeaderElection(request);
  }

  /** Makes a leader a follower, without a handover. */
  void stepDown() throws IOException {
    var request =
        new TransferLeadershipRequest(
            ClientId.randomId(),
            division.getId(),
            RaftFiles.RATIS_GROUP,
            0,
            null,
            RaftSettings.REQUEST_TIMEOUT_MS);
    var _ = division.getRaftServer().transferLeadershipAsync(request);
  }

  /** Returns whether Ratis has started as no full member, and no leader has contacted it since. */
  boolean isInitializing() {
    return division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
  }

  /** Returns this controller's id if its member list has it, or else another id of that list. */
  RaftPeerId getListedId() {
    return isMember() ? division.getId() : RaftPeerId.valueOf(getMembership().listIds().getFirst());
  }

  boolean isMember() {
    return division.getRaftConf().getPeer(division.getId()) != null;
  }

  Membership getMembership() {
    RaftConfiguration members = division.getRaftConf();
    return new Membership(
        Stream.of(members.getCurrentPeers(), members.getPreviousPeers())
            .filter(peers -> !peers.isEmpty())
            .map(LocalVoter::getSortedIds)
            .toList());
  }

  EntryId getLastEntry() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    if (last == null && snapshot != null) {
      last = snapshot.getTermIndex();
    }
    return last == null ? EntryId.NONE : new EntryId(last.getTerm(), last.getIndex());
  }

  static RaftRpcRequestProto createHeader(RaftPeerId senderId, RaftPeerId receiverId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(senderId.toByteString())
        .setReplyId(receiverId.toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftFiles.RATIS_GROUP))
        .build();
  }

  private void storeGroupId() throws IOException {
    DirectoryIdentity identity = directory.getIdentity();
    if (identity.groupId() != filter.getGroupId()) {
      directory.writeIdentity(
          new DirectoryIdentity(identity.controllerId(), filter.getGroupId(), 0));
    }
  }

  private static List<String> getSortedIds(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
  }
}
