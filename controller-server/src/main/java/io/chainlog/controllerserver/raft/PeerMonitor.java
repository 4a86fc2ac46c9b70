package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.filter.StartupFilter;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that runs the startup filter's query rounds, and then watches that Ratis is alive. */
final class PeerMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long ROUND_INTERVAL_MS = 50;

  private final LocalVoter voter;
  private final List<String> configuredIds;
  private final Consumer<Throwable> failureHandler;
  private final ExecutorService queryExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-query").daemon().factory());
  private final Thread thread =
      Thread.ofPlatform().name("raft-monitor").daemon().unstarted(this::runMonitor);
  private volatile String waitReason = "no peer has been queried yet";
  private volatile boolean closed;

  PeerMonitor(LocalVoter voter, List<String> configuredIds, Consumer<Throwable> failureHandler) {
    this.voter = voter;
    this.configuredIds = configuredIds;
    this.failureHandler = failureHandler;
  }

  void startThread() {
    thread.start();
  }

  /** Returns why the filter is closed, or empty if it is open. */
  String getWaitReason() {
    return waitReason;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    queryExecutor.shutdownNow();
  }

  private void runMonitor() {
    try {
      while (!voter.isCaughtUp()) {
        runStartupRound();
        awaitNextRound();
      }
      LOGGER.info("Caught up with the other controllers at {}", voter.getLastEntry());
      while (!closed) {
        awaitNextRound();
      }
    } catch (InterruptedException | IOException | RuntimeException exception) {
      if (!closed) {
        failureHandler.accept(exception);
      }
    }
  }

  private void awaitNextRound() throws InterruptedException, IOException {
    Thread.sleep(ROUND_INTERVAL_MS);
    if (!voter.getDivision().getInfo().isAlive()) {
      throw new IOException(
          "Raft has stopped: this controller was replaced, or its disk has failed");
    }
  }

  private void runStartupRound() throws IOException, InterruptedException {
    boolean wasOpen = voter.testFilter(StartupFilter::isOpen);
    Optional<String> reason = voter.completeRound(queryPeers(voter.getFenceTerm()));
    if (!wasOpen) {
      if (reason.isPresent() && !reason.get().equals(waitReason)) {
        LOGGER.info("Not voting yet: {}", reason.get());
      }
      waitReason = reason.orElse("");
    }
  }

  /** Returns the statuses of the peers that answer within the request timeout. */
  private List<PeerStatus> queryPeers(long fenceTerm) throws IOException, InterruptedException {
    var query = new StatusQuery(voter.createStatus(), fenceTerm);
    Set<String> peerIds = new LinkedHashSet<>(configuredIds);
    query.sender().membership().voterSets().forEach(peerIds::addAll);
    peerIds.remove(query.sender().id());
    var calls = new ArrayList<Callable<PeerStatus>>();
    for (String peerId : peerIds) {
      calls.add(() -> queryPeer(peerId, query));
    }
    return queryExecutor
        .invokeAll(calls, RaftSettings.REQUEST_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .stream()
        .filter(reply -> reply.state() == Future.State.SUCCESS)
        .map(Future::resultNow)
        .toList();
  }

  private PeerStatus queryPeer(String peerId, StatusQuery query) throws IOException {
    RaftServer server = voter.getDivision().getRaftServer();
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(LocalVoter.createHeader(server.getId(), RaftPeerId.valueOf(peerId)))
            .setPreVote(true)
            .setUnknownFields(RpcExtensions.encodeStatus(query))
            .build();
    return RpcExtensions.decodeStatus(server.getServerRpc().requestVote(request), PeerStatus.class)
        .filter(status -> status.id().equals(peerId))
        .orElseThrow(() -> new IOException("another process has the address of " + peerId));
  }
}
