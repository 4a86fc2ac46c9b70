package io.chainlog.controllerserver.raft;

import java.io.IOException;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the term of a leader that commits nothing, whatever the cause. Ratis checks its majority
 * only after 2 s without a write to its own log, which a controller's no-ops rule out. Restarted
 * followers cannot depose such a leader either, because they do not campaign with shorter logs.
 */
final class CommitWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitWatchdog.class);
  private static final long MIN_TIMEOUT_MS = 2000;
  private static final long MAX_TIMEOUT_MS = 16_000;

  /** Doubles until a commit, because the first one of a term may need several syncs or a copy. */
  private long timeoutMs = MIN_TIMEOUT_MS;

  private long commitIndex = -1;

  /** Counted in checks, so that a pause of the process does not count. */
  private long stalledMs;

  /** One thread calls this after every {@link LeaderWatch#CHECK_INTERVAL_MS}. */
  void runCheck(LocalVoter voter) throws IOException {
    RaftServer.Division division = voter.getDivision();
    timeoutMs = Math.max(timeoutMs, MIN_TIMEOUT_MS + AdaptiveTimeouts.getExtensionMs(division));
    boolean leadsOthers =
        division.getInfo().isLeader() && voter.getMembership().listIds().size() > 1;
    if (recordCheck(
        leadsOthers, division.getRaftLog().getLastCommittedIndex(), voter.getLastEntry().index())) {
      voter.stepDown();
    }
  }

  /** Returns whether the leader must step down. */
  boolean recordCheck(boolean leadsOthers, long newCommitIndex, long lastIndex) {
    boolean hasCommitted = newCommitIndex != commitIndex;
    commitIndex = newCommitIndex;
    if (hasCommitted) {
      timeoutMs = MIN_TIMEOUT_MS;
    }
    boolean isStalled = leadsOthers && !hasCommitted && commitIndex < lastIndex;
    stalledMs = isStalled ? stalledMs + LeaderWatch.CHECK_INTERVAL_MS : 0;
    if (stalledMs < timeoutMs) {
      return false;
    }
    LOGGER.warn(
        "Stepping down: no commit for {} ms with commitIndex={} and lastIndex={}",
        stalledMs,
        commitIndex,
        lastIndex);
    stalledMs = 0;
    timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
    return true;
  }
}
