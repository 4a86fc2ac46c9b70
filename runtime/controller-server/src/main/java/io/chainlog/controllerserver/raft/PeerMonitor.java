package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.filter.StartupFilter;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.server.DivisionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that runs the startup filter's query rounds, and then the {@link LeaderWatch}, the
 * {@link CommitWatchdog}, the {@link StateWatchdog} and the probes of the channels and the disk.
 */
final class PeerMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long ROUND_INTERVAL_MS = 50;
  private static final String STOP_MESSAGE =
      "Raft has stopped: this controller was replaced, or its disk has failed";

  private static final long PROBE_INTERVAL_MS = 1000;

  /** While the group works, only every so many probes are sent. Each costs about 5 ms of CPU. */
  private static final int IDLE_PROBE_DIVISOR = 5;

  private final LocalVoter voter;
  private final List<String> configuredIds;
  private final LeaderWatch leaderWatch;
  private final StateWatchdog stateWatchdog;
  private final Consumer<Throwable> failureHandler;
  private final StatusClient client;
  private final Thread thread =
      Thread.ofPlatform().name("raft-monitor").daemon().unstarted(this::runMonitor);
  private volatile String waitReason = "no peer has been queried yet";
  private volatile boolean closed;
  private long probeCount;
  private long probeNanos = System.nanoTime();

  PeerMonitor(
      LocalVoter voter,
      List<String> configuredIds,
      LeaderWatch leaderWatch,
      StateWatchdog stateWatchdog,
      Consumer<Throwable> failureHandler) {
    this.voter = voter;
    this.configuredIds = configuredIds;
    this.leaderWatch = leaderWatch;
    this.stateWatchdog = stateWatchdog;
    this.failureHandler = failureHandler;
    client = new StatusClient(voter.getDivision().getRaftServer());
  }

  void startThread() {
    thread.start();
  }

  /** Fails unless the process at the Raft address of {@code peer} has its id. */
  CompletableFuture<PeerStatus> probePeer(ControllerPeer peer, Duration timeout)
      throws IOException {
    return client.queryAddress(new StatusQuery(voter.createStatus(), false, 0), peer, timeout);
  }

  /** Returns why the filter is closed, or empty if it is open. */
  String getWaitReason() {
    return waitReason;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    client.close();
  }

  private void runMonitor() {
    try {
      while (!voter.isCaughtUp()) {
        runStartupRound();
        Thread.sleep(ROUND_INTERVAL_MS);
        checkRaftRunning();
      }
      voter.recordCatchUp();
      LOGGER.info("Caught up with the other controllers at {}", voter.getLastEntry());
      var watchdog = new CommitWatchdog();
      while (!closed) {
        leaderWatch.runCheck(voter, client);
        watchdog.runCheck(voter);
        stateWatchdog.runCheck();
        runProbes();
        checkRaftRunning();
      }
    } catch (InterruptedException | IOException | RuntimeException | Error exception) {
      if (!closed) {
        // Any access to a stopped Ratis throws, with a message that would hide the cause.
        failureHandler.accept(isRaftRunning() ? exception : new IOException(STOP_MESSAGE));
      }
    }
  }

  /** Queries all peers, which finds half-open connections and keeps those of an election open. */
  private void runProbes() throws IOException {
    if (System.nanoTime() - probeNanos < TimeUnit.MILLISECONDS.toNanos(PROBE_INTERVAL_MS)) {
      return;
    }
    DiskProbe.probeDisk(voter);
    probeNanos = System.nanoTime();
    if (probeCount++ % IDLE_PROBE_DIVISOR == 0 || isPeerMissing()) {
      PeerStatus self = voter.createStatus();
      var _ = client.sendQueries(new StatusQuery(self, false, 0), self.membership().listIds());
    }
  }

  /** Returns whether no leader is known, or this one has a silent follower. */
  private boolean isPeerMissing() {
    DivisionInfo info = voter.getDivision().getInfo();
    return info.getLeaderId() == null
        || info.getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
            .anyMatch(follower -> follower.getLastRpcElapsedTimeMs() >= PROBE_INTERVAL_MS);
  }

  private void checkRaftRunning() throws IOException {
    if (!isRaftRunning()) {
      throw new IOException(STOP_MESSAGE);
    }
    // Ratis only logs a failed write of the term.
    voter.syncTerm();
  }

  private boolean isRaftRunning() {
    return voter.getDivision().getInfo().isAlive();
  }

  private void runStartupRound() throws IOException, InterruptedException {
    boolean wasOpen = voter.testFilter(StartupFilter::isOpen);
    var query = new StatusQuery(voter.createStatus(), true, voter.getFenceTerm());
    // Either the stored member list or the configured one may be outdated.
    var peerIds = new ArrayList<>(configuredIds);
    peerIds.addAll(query.sender().membership().listIds());
    Optional<String> reason =
        voter.completeRound(client.queryPeers(query, peerIds, RaftSettings.REQUEST_TIMEOUT_MS));
    if (!wasOpen) {
      if (reason.isPresent() && !reason.get().equals(waitReason)) {
        LOGGER.info("Not voting yet: {}", reason.get());
      }
      if (reason.isEmpty() && !voter.isCaughtUp()) {
        LOGGER.info("Copying the Raft log after {}", voter.getLastEntry());
      }
      waitReason = reason.orElse("");
    }
  }
}
