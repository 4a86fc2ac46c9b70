package io.chainlog.controllerserver.raft;

import java.io.IOException;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the term of a leader that commits nothing, whatever the cause. Ratis checks its majority
 * only after 1.5 s without a write to its own log, which a controller's no-ops rule out. Restarted
 * followers cannot depose such a leader either, because they do not campaign with shorter logs.
 */
final class CommitWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitWatchdog.class);
  private static final long COMMIT_TIMEOUT_MS = 2000;

  private long commitIndex = -1;

  /** Counted in checks, so that a pause of the process does not count. */
  private long stalledMs;

  /** One thread calls this after every {@link LeaderWatch#CHECK_INTERVAL_MS}. */
  void runCheck(LocalVoter voter) throws IOException {
    RaftServer.Division division = voter.getDivision();
    long previousIndex = commitIndex;
    commitIndex = division.getRaftLog().getLastCommittedIndex();
    long lastIndex = voter.getLastEntry().index();
    boolean isStalled =
        division.getInfo().isLeader() && commitIndex == previousIndex && commitIndex < lastIndex;
    stalledMs = isStalled ? stalledMs + LeaderWatch.CHECK_INTERVAL_MS : 0;
    if (stalledMs >= COMMIT_TIMEOUT_MS && voter.getMembership().listIds().size() > 1) {
      LOGGER.warn(
          "Stepping down: no commit for {} ms with commitIndex={} and lastIndex={}",
          stalledMs,
          commitIndex,
          lastIndex);
      stalledMs = 0;
      voter.stepDown();
    }
  }
}
