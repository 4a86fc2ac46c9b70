package io.chainlog.replication.health;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.protocol.ReplaceableTimer;
import io.chainlog.protocol.Scheduler;
import java.util.Arrays;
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
 * <p>A peer's <em>delay</em> is the excess of a probe's round trip over the link's baseline, or the
 * age of the peer's oldest unsynced write. The timeout follows the delays of this node and of its
 * median peer, so one slow peer cannot raise its own timeout, and equally slow nodes all do.
 */
public final class PeerHealthMonitor {
  /** The inputs and outputs of the monitor. */
  public interface Environment {
    void sendMessage(NodeIdentity target, PeerMessage message);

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

  private final Scheduler scheduler;
  private final Environment environment;
  private final FailureTimeouts timeouts;
  private final LocalDelays local;
  private final DelayMeter delays;
  private final ReconnectDetector reconnects;
  private final TransferMonitor transfers;
  private final ReplaceableTimer timer;

  /** By node id. */
  private final Map<String, MonitoredPeer> peers = new LinkedHashMap<>();

  private int busyPeerCount;
  private long slowThresholdNanos;

  public PeerHealthMonitor(
      String nodeId, Scheduler scheduler, Environment environment, long minimumTimeoutNanos) {
    this.scheduler = scheduler;
    this.environment = environment;
    this.timeouts = new FailureTimeouts(minimumTimeoutNanos, scheduler.getMonotonicNanos());
    this.local = new LocalDelays(scheduler, environment::getSyncDelayNanos);
    this.delays = new DelayMeter(scheduler.getMonotonicNanos());
    this.reconnects = new ReconnectDetector(scheduler);
    this.transfers = new TransferMonitor(nodeId, environment, peers);
    this.timer = new ReplaceableTimer(scheduler, this::handleTick);
  }

  public void startMonitor() {
    handleTick();
  }

  public FailureTimeouts getTimeouts() {
    return timeouts;
  }

  public ReconnectDetector getReconnects() {
    return reconnects;
  }

  public DelayMeter getDelays() {
    return delays;
  }

  /** One more log is shared with the node whose registered process is {@code identity}. */
  public void addSharedLog(NodeIdentity identity) {
    long nowNanos = scheduler.getMonotonicNanos();
    MonitoredPeer peer = peers.get(identity.nodeId());
    if (peer == null) {
      peer = new MonitoredPeer(identity, nowNanos, local.getRunningNanos());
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

  public void handleProbe(NodeIdentity sender, PeerMessage.Probe probe) {
    environment.sendMessage(
        sender,
        new PeerMessage.ProbeReply(
            probe.sequence(), local.getPendingSyncNanos(), local.getRecentSyncNanos()));
  }

  public void handleProbeReply(NodeIdentity sender, PeerMessage.ProbeReply reply) {
    MonitoredPeer peer = findPeer(sender);
    long runningNanos = local.getRunningNanos();
    if (peer == null || !peer.getSession().recordReply(reply, runningNanos)) {
      return;
    }
    PeerSession session = peer.getSession();
    delays.recordRoundTrip(sender.nodeId(), session.getRoundTripNanos());
    environment.recordRoundTrip(session.getRoundTripNanos());
    if (peer.isBusy(runningNanos)) {
      session.getStatistics().recordDelay(session.getLastDelayNanos(), runningNanos);
    }
    updateSuspicion(peer);
  }

  /**
   * A read of {@code byteCount} bytes has continued a frame, or has left one incomplete. {@code
   * pendingFrameBytes} is the size of the frame that is now incomplete, or 0.
   */
  public void recordPartialFrame(NodeIdentity sender, int byteCount, int pendingFrameBytes) {
    MonitoredPeer source = findPeer(sender);
    if (source != null) {
      transfers.recordRead(
          source.getSession(), byteCount, pendingFrameBytes, local.getRunningNanos());
    }
  }

  public void handleTransferNotice(NodeIdentity sender, PeerMessage.TransferNotice notice) {
    if (findPeer(sender) != null) {
      transfers.applyNotice(sender.nodeId(), notice, local.getRunningNanos());
    }
  }

  /** Returns the time since a slow frame moved to or from the peer, or {@link Long#MAX_VALUE}. */
  public long measureTimeSinceSlowFrameNanos(NodeIdentity identity) {
    MonitoredPeer peer = findPeer(identity);
    return peer == null
        ? Long.MAX_VALUE
        : peer.getSession()
            .getTransferGrace()
            .measureTimeSinceProgressNanos(local.getRunningNanos());
  }

  /** Any message withdraws the report of a disconnect. */
  public void recordMessage(NodeIdentity sender) {
    setDisconnected(sender, false);
  }

  public void recordDisconnect(NodeIdentity identity) {
    setDisconnected(identity, true);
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
  public void recordUnfitHead(NodeIdentity formerHead) {
    MonitoredPeer peer = findPeer(formerHead);
    if (peer != null) {
      peer.getHistory().recordUnfitHead(scheduler.getMonotonicNanos());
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

  private void handleTick() {
    local.handleTick(busyPeerCount > 0);
    long nowNanos = scheduler.getMonotonicNanos();
    long runningNanos = local.getRunningNanos();
    delays.handleTick(nowNanos);
    updateThresholds(nowNanos, runningNanos);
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
        sendProbeIfDue(peer.getSession(), intervalNanos, runningNanos);
        tickDelayNanos =
            Math.min(tickDelayNanos, Math.min(intervalNanos, peer.getTimeUntilLateNanos()));
      }
    }
    peers.values().removeIf(peer -> !peer.isProbed(nowNanos) && peer.findSuspicion() == null);
    // A pause can hide anywhere in an idle interval, so only half of one counts as running time.
    local.expectTick(tickDelayNanos, Math.min(2 * tickDelayNanos, IDLE_INTERVAL_NANOS / 2));
    timer.setDelay(tickDelayNanos);
  }

  /** Half the interval suffices, so that the jitter of a tick never postpones a probe. */
  private void sendProbeIfDue(PeerSession session, long intervalNanos, long runningNanos) {
    if (session.isProbeDue(intervalNanos / 2 - MIN_INTERVAL_PER_PEER_NANOS, runningNanos)) {
      environment.sendMessage(session.getPeer(), session.createProbe(runningNanos));
    }
  }

  private void updateThresholds(long nowNanos, long runningNanos) {
    List<DelayStatistics> statistics =
        peers.values().stream()
            .filter(peer -> peer.isBusy(runningNanos))
            .map(peer -> peer.getSession().getStatistics())
            .toList();
    busyPeerCount = statistics.size();
    long peerTailNanos = computeLowerMedian(statistics, DelayStatistics::getTailNanos);
    timeouts.updateTimeout(Math.max(local.getTailNanos(), peerTailNanos), nowNanos);
    long peerMeanNanos = computeLowerMedian(statistics, DelayStatistics::getMeanNanos);
    slowThresholdNanos =
        timeouts.computeSlowThresholdNanos(Math.max(local.getMeanNanos(), peerMeanNanos));
  }

  private static long computeLowerMedian(
      List<DelayStatistics> statistics, ToLongFunction<DelayStatistics> getValue) {
    var values = new long[statistics.size()];
    Arrays.setAll(values, index -> getValue.applyAsLong(statistics.get(index)));
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  private void setDisconnected(NodeIdentity identity, boolean disconnected) {
    MonitoredPeer peer = findPeer(identity);
    if (peer != null && peer.getSession().isDisconnected() != disconnected) {
      peer.getSession().setDisconnected(disconnected);
      updateSuspicion(peer);
      timer.setDelay(0);
    }
  }

  private void updateSuspicion(MonitoredPeer peer) {
    if (peer.updateSuspicion(timeouts, local, slowThresholdNanos, scheduler.getMonotonicNanos())) {
      environment.reportSuspicions();
    }
  }

  private @Nullable MonitoredPeer findPeer(NodeIdentity identity) {
    MonitoredPeer peer = peers.get(identity.nodeId());
    return peer != null && peer.getSession().getPeer().equals(identity) ? peer : null;
  }
}
