package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.filter.StartupFilter;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that queries the other controllers: for the startup filter until this one has caught up,
 * and afterwards to notice a crashed leader before the election timeout does.
 */
final class PeerMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long STARTUP_INTERVAL_MS = 50;

  /** Queries at this interval keep the connections and the code of an election ready. */
  private static final long IDLE_INTERVAL_MS = 500;

  private static final long CRASH_QUERY_TIMEOUT_MS = 200;

  private final LocalVoter voter;
  private final List<String> configuredIds;
  private final Semaphore closedConnections;
  private final Consumer<Throwable> failureHandler;
  private final ExecutorService queryExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-query").daemon().factory());
  private final Thread thread =
      Thread.ofPlatform().name("raft-monitor").daemon().unstarted(this::runMonitor);
  private volatile String waitReason = "no peer has been queried yet";
  private volatile boolean closed;

  /** {@code closedConnections} gets a permit whenever a peer's connection to this server closes. */
  PeerMonitor(
      LocalVoter voter,
      List<String> configuredIds,
      Semaphore closedConnections,
      Consumer<Throwable> failureHandler) {
    this.closedConnections = closedConnections;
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
        Thread.sleep(STARTUP_INTERVAL_MS);
        checkRaftRunning();
      }
      LOGGER.info("Caught up with the other controllers at {}", voter.getLastEntry());
      while (!closed) {
        watchLeader();
        checkRaftRunning();
      }
    } catch (InterruptedException | IOException | RuntimeException exception) {
      if (!closed) {
        failureHandler.accept(exception);
      }
    }
  }

  private void checkRaftRunning() throws IOException {
    if (!voter.getDivision().getInfo().isAlive()) {
      throw new IOException(
          "Raft has stopped: this controller was replaced, or its disk has failed");
    }
  }

  private void runStartupRound() throws IOException, InterruptedException {
    boolean wasOpen = voter.testFilter(StartupFilter::isOpen);
    var query = new StatusQuery(voter.createStatus(), voter.getFenceTerm());
    Map<String, Future<PeerStatus>> calls = queryPeers(query, "", RaftSettings.REQUEST_TIMEOUT_MS);
    Optional<String> reason = voter.completeRound(collectReplies(calls));
    if (!wasOpen) {
      if (reason.isPresent() && !reason.get().equals(waitReason)) {
        LOGGER.info("Not voting yet: {}", reason.get());
      }
      waitReason = reason.orElse("");
    }
  }

  private void watchLeader() throws IOException, InterruptedException {
    boolean connectionClosed =
        closedConnections.tryAcquire(IDLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    closedConnections.drainPermits();
    RaftPeerId leaderId = voter.getDivision().getInfo().getLeaderId();
    if (leaderId == null || !voter.getDivision().getInfo().isFollower()) {
      return;
    }
    PeerStatus self = voter.createStatus();
    String skippedId = connectionClosed ? "" : leaderId.toString();
    Map<String, Future<PeerStatus>> calls =
        queryPeers(new StatusQuery(self, 0), skippedId, CRASH_QUERY_TIMEOUT_MS);
    // A call to a leader that is only slow is cancelled, and is left to the election timeout.
    Future<PeerStatus> leaderCall = calls.get(leaderId.toString());
    if (leaderCall != null
        && leaderCall.state() == Future.State.FAILED
        && isBestCandidate(self, collectReplies(calls))) {
      LOGGER.info("The leader {} has closed its port; starting an election", leaderId);
      voter.startElection(leaderId, self.lastEntry());
    }
  }

  /** Every follower applies this rule to the same statuses, so no two split the vote. */
  private static boolean isBestCandidate(PeerStatus self, List<PeerStatus> replies) {
    Comparator<PeerStatus> order =
        Comparator.comparing(PeerStatus::lastEntry).thenComparing(PeerStatus::id);
    List<String> reachableIds =
        Stream.concat(Stream.of(self), replies.stream()).map(PeerStatus::id).toList();
    return self.membership().hasMajority(reachableIds)
        && replies.stream()
            .allMatch(reply -> reply.term() == self.term() && order.compare(reply, self) < 0);
  }

  /** Returns the finished or cancelled calls to all peers but {@code skippedId}, by peer id. */
  private Map<String, Future<PeerStatus>> queryPeers(
      StatusQuery query, String skippedId, long timeoutMs) throws InterruptedException {
    Set<String> peerIds = new LinkedHashSet<>();
    query.sender().membership().voterSets().forEach(peerIds::addAll);
    if (!voter.isCaughtUp()) {
      // The stored member list may be outdated.
      peerIds.addAll(configuredIds);
    }
    peerIds.removeAll(List.of(query.sender().id(), skippedId));
    var tasks = new ArrayList<Callable<PeerStatus>>();
    peerIds.forEach(peerId -> tasks.add(() -> queryPeer(peerId, query)));
    Iterator<Future<PeerStatus>> results =
        queryExecutor.invokeAll(tasks, timeoutMs, TimeUnit.MILLISECONDS).iterator();
    var calls = new LinkedHashMap<String, Future<PeerStatus>>();
    peerIds.forEach(peerId -> calls.put(peerId, results.next()));
    return calls;
  }

  private static List<PeerStatus> collectReplies(Map<String, Future<PeerStatus>> calls) {
    return calls.values().stream()
        .filter(call -> call.state() == Future.State.SUCCESS)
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
