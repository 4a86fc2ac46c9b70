package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import java.io.IOException;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a new controller from campaigning while it has copied only member lists from before its
 * addition. Ratis takes such a candidate for a removed member, and stops it.
 */
final class JoinWatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinWatch.class);

  private JoinWatch() {}

  /** Blocks until the log lists this controller, or Ratis has stopped. */
  static void deferElections(LocalVoter voter) {
    RaftServer.Division division = voter.getDivision();
    try {
      while (division.getInfo().isAlive()) {
        RaftConfiguration members = division.getRaftConf();
        if (members.getPeer(division.getId()) == null) {
          resetElectionTimer(voter);
        } else if (members.getLogEntryIndex() >= 0) {
          return;
        }
        Thread.sleep(LeaderWatch.CHECK_INTERVAL_MS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Ends the state in which Ratis refuses every vote, if {@code term} is later than its own. Only a
   * leader's heartbeat does that, so the caller must then pass {@code term} to Ratis, which clears
   * that leader's id.
   */
  static void enableVotes(LocalVoter voter, long term) throws IOException {
    RaftServer.Division division = voter.getDivision();
    long currentTerm = division.getInfo().getCurrentTerm();
    if (!voter.isInitializing() || term <= currentTerm) {
      return;
    }
    RaftPeerId leaderId =
        Objects.requireNonNullElse(division.getInfo().getLeaderId(), voter.getListedId());
    var heartbeat =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(LocalVoter.createHeader(leaderId, division.getId()))
            .setLeaderTerm(currentTerm)
            .setLeaderCommit(-1);
    var _ = division.getRaftServer().appendEntries(heartbeat.build());
  }

  /**
   * A vote request of the present term resets the timer, even if its log is too short. Ratis
   * ignores it unless it names the leader and the recipient of the vote, as far as those exist.
   */
  static void resetElectionTimer(LocalVoter voter) {
    var info = voter.getDivision().getInfo();
    if (voter.isInitializing() || voter.getLastEntry().equals(EntryId.NONE)) {
      return;
    }
    try {
      for (String id : voter.getMembership().listIds()) {
        RpcFilter.advanceTerm(voter, RaftPeerId.valueOf(id), info.getCurrentTerm());
      }
    } catch (IOException exception) {
      LOGGER.debug("Cannot reset the election timer", exception);
    }
  }
}
