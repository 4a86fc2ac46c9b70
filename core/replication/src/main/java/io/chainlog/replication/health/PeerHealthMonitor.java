package io.chainlog.replication.health;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.protocol.ReplaceableTimer;
import io.chainlog.protocol.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's failure detector. It probes each node with which it shares a log, so its cost grows with
 * the peers and not with the logs.
 *
 * <p>A peer's <em>delay</em> is the time for which it has been silent (see {@link PeerSession}), or
 * the age of its oldest unsynced write. Its timeout follows the delays of this node and of the
 * median peer, so one slow peer cannot raise its own timeout, and equally slow nodes all do. Links
 * to another site may share a delay, so the median of that site counts too.
 */
public final class PeerHealthMonitor {
  /** The inputs and outputs of the monitor. */
  public interface Environment {
    void sendMessage(NodeIdentity target, PeerMessage message);

    /** Returns whether all nodes answer a {@link PeerMessage.Echo}. */
    boolean hasEchoes();

    String getSite(String nodeId);

    /** Runs {@code task} on the core thread after it has passed the queues of client requests. */
    void submitThroughClientThreads(Runnable task);

    /** The result of {@link #listSuspicions} has changed. */
    void reportSuspicions();

    void recordRoundTrip(long roundTripNanos);

    /** Returns the age of the local disk's oldest unsynced write, or 0. */
    long getSyncDelayNanos();
  }

  private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Limits a node with many busy peers to 2,000 probes a second. */
  private static final long MIN_INTERVAL_PER_PEER_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final String nodeId;
  private final Scheduler scheduler;
  private final Environment environment;
  private final long minimumTimeoutNanos;
  private final long startNanos;
  private final LocalDelays local;
  private final DelayMeter delays;
  private final ClientQueueMonitor clientQueues;
  private final ReconnectStorm storm;
  private final NoiseHistory silences;
  private final NoiseHistory diskStalls;
  private final ReplaceableTimer timer;

  /** By node id. */
  private final Map<String, MonitoredPeer> peers = new LinkedHashMap<>();

  private FailureTimeouts timeouts;
  private int busyPeerCount;

  public PeerHealthMonitor(
      String nodeId, Scheduler scheduler, Environment environment, long minimumTimeoutNanos) {
    this.nodeId = nodeId;
    this.scheduler = scheduler;
    this.environment = environment;
    this.minimumTimeoutNanos = minimumTimeoutNanos;
    this.startNanos = scheduler.getMonotonicNanos();
    this.timeouts = FailureTimeouts.createMinimum(minimumTimeoutNanos, 0);
    this.local = new LocalDelays(scheduler, environment::getSyncDelayNanos);
    this.delays = new DelayMeter(scheduler.getMonotonicNanos());
    this.clientQueues =
        new ClientQueueMonitor(scheduler, environment::submitThroughClientThreads, delays);
    this.storm = new ReconnectStorm(startNanos);
    this.silences = new NoiseHistory(minimumTimeoutNanos);
    this.diskStalls = new NoiseHistory(minimumTimeoutNanos);
    this.timer = new ReplaceableTimer(scheduler, this::handleTick);
  }

  public void startMonitor() {
    handleTick();
  }

  public FailureTimeouts getTimeouts() {
    return timeouts;
  }

  public ClientQueueMonitor getClientQueues() {
    return clientQueues;
  }

  ReconnectStorm getStorm() {
    return storm;
  }

  public void recordClientClose() {
    storm.recordClose(clientQueues.getConnectionCount(), scheduler.getMonotonicNanos());
  }

  public NodeDelay getDelay() {
    return delays.getDelay();
  }

  public PeerNoise computeNoise() {
    return new PeerNoise(silences.computeNoiseMs(), diskStalls.computeNoiseMs());
  }

  /** One more log is shared with the node whose registered process is {@code identity}. */
  public void addSharedLog(NodeIdentity identity) {
    long nowNanos = scheduler.getMonotonicNanos();
    MonitoredPeer peer = peers.get(identity.nodeId());
    if (peer == null) {
      peer =
          new MonitoredPeer(
              identity,
              timeouts,
              new PeerHistory(storm, nowNanos),
              silences,
              diskStalls,
              nowNanos,
              local.getRunningNanos());
      peers.put(identity.nodeId(), peer);
      timer.setDelay(0);
    }
    peer.addSharedLogs(1, nowNanos);
  }

  public void removeSharedLog(String nodeId) {
    Objects.requireNonNull(peers.get(nodeId)).addSharedLogs(-1, scheduler.getMonotonicNanos());
  }

  /** The controllers have registered {@code identity} as the process of its node. */
  public void handleRegistration(NodeIdentity identity) {
    MonitoredPeer peer = peers.get(identity.nodeId());
    if (peer != null) {
      peer.setIdentity(identity, local.getRunningNanos());
      timer.setDelay(0);
    }
  }

  /** Clients depend on the node, so it is probed at the full rate for the next few ticks. */
  public void markBusy(String nodeId) {
    MonitoredPeer peer = peers.get(nodeId);
    if (peer != null) {
      long runningNanos = local.getRunningNanos();
      if (!peer.isBusy(runningNanos)) {
        timer.setDelay(0);
      }
      peer.markBusy(runningNanos);
    }
  }

  /** Takes every message from a peer, because each shows that it runs. */
  public void handleMessage(NodeIdentity sender, PeerMessage message) {
    if (message instanceof PeerMessage.Probe probe) {
      environment.sendMessage(sender, local.createReply(probe));
    }
    MonitoredPeer peer = findPeer(sender);
    if (peer == null) {
      return;
    }
    long runningNanos = local.getRunningNanos();
    if (message instanceof PeerMessage.Echo || message instanceof PeerMessage.ProbeReply) {
      peer.recordSilence(local);
    }
    if (message instanceof PeerMessage.Echo echo) {
      peer.getSession().recordEcho(echo, runningNanos);
      updateSuspicion(peer);
      return;
    }
    peer.getSession().recordMessage(environment.hasEchoes(), runningNanos);
    setDisconnected(peer, false);
    if (message instanceof PeerMessage.ProbeReply reply) {
      handleProbeReply(peer, reply, runningNanos);
    } else if (message instanceof PeerMessage.TransferNotice notice) {
      applyNotice(sender.nodeId(), notice, runningNanos);
    }
  }

  /**
   * A read of {@code byteCount} bytes has continued a frame, or has left one incomplete. {@code
   * pendingFrameBytes} is the size of the frame that is now incomplete, or 0. On a slow link, all
   * peers are told that the transfer progresses, because a new epoch would only start it again.
   */
  public void recordPartialFrame(NodeIdentity sender, int byteCount, int pendingFrameBytes) {
    MonitoredPeer source = findPeer(sender);
    if (source == null) {
      return;
    }
    long runningNanos = local.getRunningNanos();
    source.getSession().recordMessage(environment.hasEchoes(), runningNanos);
    IncomingTransfer transfer = source.getSession().getIncomingTransfer();
    transfer.recordRead(byteCount, pendingFrameBytes, runningNanos);
    long graceNanos = transfer.claimNotice(runningNanos);
    if (graceNanos > 0) {
      var notice = new PeerMessage.TransferNotice(sender.nodeId(), graceNanos);
      applyNotice(nodeId, notice, runningNanos);
      peers.values().forEach(peer -> environment.sendMessage(peer.getSession().getPeer(), notice));
    }
  }

  /** Returns the time since a slow frame moved to or from the peer, or {@link Long#MAX_VALUE}. */
  public long measureTimeSinceSlowFrameNanos(NodeIdentity identity) {
    MonitoredPeer peer = findPeer(identity);
    return peer == null
        ? Long.MAX_VALUE
        : peer.measureTimeSinceSlowFrameNanos(local.getRunningNanos());
  }

  public void recordDisconnect(NodeIdentity identity) {
    MonitoredPeer peer = findPeer(identity);
    if (peer != null) {
      setDisconnected(peer, true);
    }
  }

  public void recordSync(long durationNanos) {
    local.recordSync(durationNanos);
    delays.recordSync(durationNanos);
  }

  /** {@code member} was removed from a chain that had not committed for {@code stallNanos}. */
  public void recordChainStall(NodeIdentity member, long stallNanos) {
    MonitoredPeer peer = findPeer(member);
    if (peer != null && peer.getSeverity() == Severity.NONE) {
      peer.getHistory().recordChainStall(stallNanos, scheduler.getMonotonicNanos());
      updateSuspicion(peer);
    }
  }

  /** This node took over from {@code formerHead}, which was slow or whose clients were late. */
  public void recordHeadFault(NodeIdentity formerHead) {
    MonitoredPeer peer = findPeer(formerHead);
    if (peer != null) {
      peer.getHistory().recordHeadFault(scheduler.getMonotonicNanos());
      updateSuspicion(peer);
    }
  }

  public List<Suspicion> listSuspicions() {
    return peers.values().stream()
        .map(MonitoredPeer::findSuspicion)
        .filter(Objects::nonNull)
        .toList();
  }

  public boolean hasCurrentSuspicion() {
    return peers.values().stream().anyMatch(peer -> peer.getSeverity() != Severity.NONE);
  }

  public @Nullable Suspicion findSuspicion(NodeIdentity identity) {
    MonitoredPeer peer = findPeer(identity);
    return peer == null ? null : peer.findSuspicion();
  }

  public boolean isDisconnected(NodeIdentity identity) {
    MonitoredPeer peer = findPeer(identity);
    return peer != null && peer.getSession().isDisconnected();
  }

  /** Returns the normal round trip to {@code identity}, or 0 if it is unknown. */
  public long getBaselineNanos(NodeIdentity identity) {
    MonitoredPeer peer = findPeer(identity);
    return peer == null ? 0 : peer.getSession().getBaselineNanos();
  }

  private void handleProbeReply(
      MonitoredPeer peer, PeerMessage.ProbeReply reply, long runningNanos) {
    PeerSession session = peer.getSession();
    if (!session.recordReply(reply, runningNanos)) {
      return;
    }
    long roundTripNanos = session.getProbes().getRoundTripNanos();
    delays.recordRoundTrip(session.getPeer().nodeId(), roundTripNanos);
    environment.recordRoundTrip(roundTripNanos);
    if (peer.isBusy(runningNanos)) {
      session.getStatistics().recordDelay(session.getLastDelayNanos(), runningNanos);
    }
    updateSuspicion(peer);
  }

  private void applyNotice(
      String receiverId, PeerMessage.TransferNotice notice, long runningNanos) {
    boolean isOwnLink = nodeId.equals(notice.sourceId()) || nodeId.equals(receiverId);
    peers.forEach(
        (peerId, peer) -> {
          boolean isLinkOfPeer = peerId.equals(notice.sourceId()) || peerId.equals(receiverId);
          if (isLinkOfPeer) {
            peer.recordSlowFrame(runningNanos);
          }
          if (isLinkOfPeer || isOwnLink) {
            peer.getSession().recordSlowTransfer(notice.graceNanos(), runningNanos);
          }
        });
  }

  private void handleTick() {
    local.handleTick(busyPeerCount > 0);
    long nowNanos = scheduler.getMonotonicNanos();
    long runningNanos = local.getRunningNanos();
    delays.handleTick(nowNanos);
    silences.handleTick(runningNanos);
    diskStalls.handleTick(runningNanos);
    updateThresholds(nowNanos, runningNanos);
    if (busyPeerCount > 0) {
      clientQueues.probeIfDue(nowNanos);
    }
    long busyIntervalNanos =
        Math.min(
            Math.max(timeouts.getProbeIntervalNanos(), busyPeerCount * MIN_INTERVAL_PER_PEER_NANOS),
            MAX_BUSY_INTERVAL_NANOS);
    long tickDelayNanos = IDLE_INTERVAL_NANOS;
    for (MonitoredPeer peer : peers.values()) {
      updateSuspicion(peer);
      long intervalNanos = peer.isInTransition() ? MAX_BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
      if (peer.isBusy(runningNanos)) {
        intervalNanos =
            peer.getSeverity() == Severity.FAILED ? MAX_BUSY_INTERVAL_NANOS : busyIntervalNanos;
      }
      if (peer.isProbed(nowNanos)) {
        sendProbesIfDue(peer, intervalNanos, runningNanos);
        tickDelayNanos =
            Math.min(tickDelayNanos, Math.min(intervalNanos, peer.getTimeUntilCheckNanos()));
      }
    }
    peers.values().removeIf(peer -> !peer.isProbed(nowNanos) && peer.findSuspicion() == null);
    // A pause can hide anywhere in an idle interval, so only half of one counts as running time.
    local.expectTick(tickDelayNanos, Math.min(2 * tickDelayNanos, IDLE_INTERVAL_NANOS / 2));
    timer.setDelay(tickDelayNanos);
  }

  /**
   * Half the interval suffices, so that the jitter of a tick never postpones a probe. A slow link
   * gets fewer probes, because they take its bandwidth.
   */
  private void sendProbesIfDue(MonitoredPeer peer, long intervalNanos, long runningNanos) {
    PeerSession session = peer.getSession();
    long dueNanos =
        Math.max(
            intervalNanos / 2 - MIN_INTERVAL_PER_PEER_NANOS,
            session.getGraceNanos(runningNanos) / 3);
    // The first echo opens its connection, so that a later one waits for no handshake.
    ProbeSeries echoes = session.getEchoes();
    if (environment.hasEchoes()
        && !session.isDisconnected()
        && echoes.measureIdleNanos(runningNanos) >= dueNanos
        && (echoes.getAnsweredSequence() == 0 || peer.needsEcho(runningNanos))) {
      environment.sendMessage(
          session.getPeer(), new PeerMessage.Echo(echoes.recordProbe(runningNanos)));
    }
    ProbeSeries probes = session.getProbes();
    if (probes.measureIdleNanos(runningNanos) >= dueNanos) {
      environment.sendMessage(
          session.getPeer(), new PeerMessage.Probe(probes.recordProbe(runningNanos)));
    }
  }

  private void updateThresholds(long nowNanos, long runningNanos) {
    var statistics = new ArrayList<DelayStatistics>();
    var statisticsBySite = new HashMap<String, List<DelayStatistics>>();
    peers.forEach(
        (peerId, peer) -> {
          if (peer.isBusy(runningNanos)) {
            statistics.add(peer.getSession().getStatistics());
            statisticsBySite
                .computeIfAbsent(environment.getSite(peerId), _ -> new ArrayList<>())
                .add(peer.getSession().getStatistics());
          }
        });
    busyPeerCount = statistics.size();
    timeouts =
        FailureTimeouts.createMinimum(minimumTimeoutNanos, nowNanos - startNanos)
            .raiseTo(local.getTailNanos(), local.getMeanNanos());
    timeouts = raiseToMedian(timeouts, statistics);
    var timeoutsBySite = new HashMap<String, FailureTimeouts>();
    statisticsBySite.forEach(
        (site, ofSite) -> {
          // The only peer in a site would set its own timeout.
          if (ofSite.size() > 1 && ofSite.size() < statistics.size()) {
            timeoutsBySite.put(site, raiseToMedian(timeouts, ofSite));
          }
        });
    peers.forEach(
        (peerId, peer) ->
            peer.setTimeouts(timeoutsBySite.getOrDefault(environment.getSite(peerId), timeouts)));
  }

  private static FailureTimeouts raiseToMedian(
      FailureTimeouts base, List<DelayStatistics> statistics) {
    return base.raiseTo(
        computeLowerMedian(statistics, DelayStatistics::getTailNanos),
        computeLowerMedian(statistics, DelayStatistics::getMeanNanos));
  }

  private static long computeLowerMedian(
      List<DelayStatistics> statistics, ToLongFunction<DelayStatistics> getValue) {
    var values = new long[statistics.size()];
    Arrays.setAll(values, index -> getValue.applyAsLong(statistics.get(index)));
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  private void setDisconnected(MonitoredPeer peer, boolean disconnected) {
    if (peer.getSession().isDisconnected() != disconnected) {
      peer.getSession().setDisconnected(disconnected);
      updateSuspicion(peer);
      timer.setDelay(0);
    }
  }

  private void updateSuspicion(MonitoredPeer peer) {
    if (peer.updateSuspicion(local, environment.hasEchoes(), scheduler.getMonotonicNanos())) {
      environment.reportSuspicions();
    }
  }

  private @Nullable MonitoredPeer findPeer(NodeIdentity identity) {
    MonitoredPeer peer = peers.get(identity.nodeId());
    return peer != null && peer.getSession().getPeer().equals(identity) ? peer : null;
  }
}
