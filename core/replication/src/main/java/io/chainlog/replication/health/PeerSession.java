package io.chainlog.replication.health;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import java.util.concurrent.TimeUnit;

/**
 * The probes to one peer process, and the delays that they show. It outlives epochs and serves all
 * logs that the two nodes share. Times are on the running clock of {@link LocalDelays}.
 */
final class PeerSession {
  /** The baseline is the least round trip of the last one or two such intervals. */
  private static final long BASELINE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The baseline before the first reply, which allows for a connection and its TLS handshake. */
  private static final long CONNECT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A head gets no lease over a link with twice this round trip, however normal that has become.
   */
  private static final long MAX_BASELINE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final NodeIdentity peer;
  private final SendTimes sendTimes = new SendTimes(256);
  private final DelayStatistics statistics = new DelayStatistics();
  private final IncomingTransfer incomingTransfer = new IncomingTransfer();
  private final TransferGrace grace = new TransferGrace();
  private long answeredSequence;

  /** The last probe that may have waited for the connection's handshake. */
  private long lastConnectingSequence;

  private long oldestUnansweredNanos;
  private long baselineStartNanos;
  private long currentMinimumNanos = CONNECT_NANOS;
  private long baselineNanos = CONNECT_NANOS;
  private long roundTripNanos;
  private long pendingSyncNanos;
  private long lastDelayNanos;
  private boolean disconnected;

  PeerSession(NodeIdentity peer, long nowNanos) {
    this.peer = peer;
    this.baselineStartNanos = nowNanos;
  }

  NodeIdentity getPeer() {
    return peer;
  }

  boolean isProbeDue(long intervalNanos, long nowNanos) {
    // Thousands of probes would queue behind a large frame, and then delay each other.
    if (nowNanos < grace.getBlockedEndNanos() && hasUnansweredProbe()) {
      return false;
    }
    long sequence = sendTimes.getLastSequence();
    return sequence == 0 || nowNanos - sendTimes.getSendNanos(sequence) >= intervalNanos;
  }

  PeerMessage.Probe createProbe(long nowNanos) {
    if (!hasUnansweredProbe()) {
      oldestUnansweredNanos = nowNanos;
    }
    return new PeerMessage.Probe(sendTimes.recordSend(nowNanos));
  }

  /** Returns false, and changes nothing, for a reply that is outdated. */
  boolean recordReply(PeerMessage.ProbeReply reply, long nowNanos) {
    if (reply.sequence() <= answeredSequence || !sendTimes.hasSequence(reply.sequence())) {
      return false;
    }
    if (answeredSequence == 0) {
      lastConnectingSequence = sendTimes.getLastSequence();
    }
    answeredSequence = reply.sequence();
    oldestUnansweredNanos = sendTimes.getSendNanos(answeredSequence + 1);
    if (sendTimes.getSendNanos(answeredSequence) >= grace.getBlockedEndNanos()) {
      roundTripNanos = nowNanos - sendTimes.getSendNanos(answeredSequence);
      updateBaseline(nowNanos);
      roundTripNanos -=
          Math.clamp(roundTripNanos - baselineNanos, 0, grace.getDiscountNanos(nowNanos));
    } else {
      roundTripNanos = Math.min(roundTripNanos, baselineNanos);
    }
    pendingSyncNanos = reply.pendingSyncNanos();
    lastDelayNanos = Math.max(roundTripNanos - baselineNanos, reply.recentSyncNanos());
    return true;
  }

  IncomingTransfer getIncomingTransfer() {
    return incomingTransfer;
  }

  TransferGrace getTransferGrace() {
    return grace;
  }

  boolean hasUnansweredProbe() {
    return answeredSequence < sendTimes.getLastSequence();
  }

  /** Returns how far the last or the pending round trip exceeds the link's baseline. */
  long computeNetworkDelayNanos(long nowNanos) {
    long pendingNanos =
        hasUnansweredProbe()
            ? nowNanos
                - Math.max(
                    oldestUnansweredNanos + grace.getDiscountNanos(nowNanos),
                    grace.getBlockedEndNanos())
            : 0;
    return Math.max(roundTripNanos, pendingNanos) - (disconnected ? 0 : baselineNanos);
  }

  long getPendingSyncNanos() {
    return pendingSyncNanos;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the link's normal round trip, or 0 before the first reply. */
  long getBaselineNanos() {
    return answeredSequence == 0 ? 0 : baselineNanos;
  }

  /** Returns the completed network or disk delay, whichever is longer, of the last reply. */
  long getLastDelayNanos() {
    return lastDelayNanos;
  }

  DelayStatistics getStatistics() {
    return statistics;
  }

  boolean isDisconnected() {
    return disconnected;
  }

  void setDisconnected(boolean disconnected) {
    this.disconnected = disconnected;
  }

  private void updateBaseline(long nowNanos) {
    if (nowNanos - baselineStartNanos >= BASELINE_INTERVAL_NANOS) {
      baselineStartNanos = nowNanos;
      baselineNanos = currentMinimumNanos;
      currentMinimumNanos = CONNECT_NANOS;
    }
    long sampleNanos =
        answeredSequence > lastConnectingSequence
            ? Math.min(roundTripNanos, MAX_BASELINE_NANOS)
            : roundTripNanos;
    currentMinimumNanos = Math.min(currentMinimumNanos, sampleNanos);
    baselineNanos = Math.min(baselineNanos, sampleNanos);
  }
}
