package io.chainlog.replication.health;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import java.util.concurrent.TimeUnit;

/**
 * The measurements of one peer process, for all logs that the two nodes share. Times are on the
 * running clock of {@link LocalDelays}.
 *
 * <p>A probe waits behind the batches on its connection and for the peer's core thread, so it is
 * late whenever the peer is busy. An echo has a connection and a thread of its own, and is sent
 * only while a probe is late. A peer that answers either is not silent.
 */
final class PeerSession {
  /** The baseline is the least round trip of the last one or two such intervals. */
  private static final long BASELINE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The baseline before the first reply, which allows for a connection and its TLS handshake. */
  private static final long CONNECT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The longest lease, which a head never gets over a link with this round trip. */
  private static final long UNUSABLE_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A core thread that sends nothing for this long is hung, although its echoes are answered. */
  private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long the last echo describes the link. */
  private static final long ECHO_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NodeIdentity peer;
  private final ProbeSeries probes = new ProbeSeries();
  private final ProbeSeries echoes = new ProbeSeries();
  private final DelayStatistics statistics = new DelayStatistics();
  private final IncomingTransfer incomingTransfer = new IncomingTransfer();

  /** The last probe that may have waited for the connection's handshake. */
  private long lastConnectingSequence;

  private long lastAnswerNanos;
  private long lastMessageNanos;
  private long baselineStartNanos;
  private long currentMinimumNanos = CONNECT_NANOS;
  private long baselineNanos = CONNECT_NANOS;
  private long linkRoundTripNanos;
  private long pendingSyncNanos;
  private long lastDelayNanos;
  private long graceNanos;
  private long graceEndNanos;
  private boolean disconnected;

  PeerSession(NodeIdentity peer, long nowNanos) {
    this.peer = peer;
    this.baselineStartNanos = nowNanos;
  }

  NodeIdentity getPeer() {
    return peer;
  }

  ProbeSeries getProbes() {
    return probes;
  }

  ProbeSeries getEchoes() {
    return echoes;
  }

  /** Returns false, and changes nothing, for a reply that is outdated. */
  boolean recordReply(PeerMessage.ProbeReply reply, long nowNanos) {
    if (probes.getAnsweredSequence() == 0) {
      lastConnectingSequence = probes.getLastSequence();
    }
    if (!probes.recordAnswer(reply.sequence(), nowNanos)) {
      return false;
    }
    lastAnswerNanos = nowNanos;
    updateBaseline(nowNanos);
    linkRoundTripNanos = probes.getRoundTripNanos();
    if (hasSlowTransfer(nowNanos)) {
      linkRoundTripNanos = Math.min(linkRoundTripNanos, baselineNanos);
    } else if (echoes.measureIdleNanos(nowNanos) < ECHO_LIFETIME_NANOS) {
      linkRoundTripNanos = Math.min(linkRoundTripNanos, echoes.measureRoundTripNanos(nowNanos));
    }
    pendingSyncNanos = reply.pendingSyncNanos();
    lastDelayNanos = Math.max(linkRoundTripNanos - baselineNanos, reply.recentSyncNanos());
    return true;
  }

  void recordEcho(PeerMessage.Echo echo, long nowNanos) {
    if (echoes.recordAnswer(echo.sequence(), nowNanos)) {
      lastAnswerNanos = nowNanos;
      // Replies may then be seconds apart. If most links are that slow, the timeout must rise.
      if (hasSlowTransfer(nowNanos)) {
        statistics.recordDelay(echoes.getRoundTripNanos() - baselineNanos, nowNanos);
      }
    }
  }

  /**
   * The peer's core thread has sent something. That shows only one direction of the link, so it
   * counts as an answer only if there are no echoes.
   */
  void recordMessage(boolean hasEchoes, long nowNanos) {
    lastMessageNanos = nowNanos;
    lastAnswerNanos = hasEchoes ? lastAnswerNanos : nowNanos;
  }

  /** A slow transfer shares a network interface with this link, and may delay every packet. */
  void recordSlowTransfer(long nextGraceNanos, long nowNanos) {
    if (nowNanos + nextGraceNanos > graceEndNanos) {
      graceNanos = nextGraceNanos;
      graceEndNanos = nowNanos + nextGraceNanos;
    }
  }

  /** Returns by how much a slow transfer may delay packets, or 0. */
  long getGraceNanos(long nowNanos) {
    return hasSlowTransfer(nowNanos) ? graceNanos : 0;
  }

  private boolean hasSlowTransfer(long nowNanos) {
    return nowNanos < graceEndNanos;
  }

  /** Returns how far the last or the pending probe's round trip exceeds the baseline. */
  long measureProbeDelayNanos(long nowNanos) {
    return probes.measureRoundTripNanos(nowNanos) - baselineNanos;
  }

  /** Returns for how long an answer has been overdue, and none has arrived. */
  long measureSilenceNanos(long nowNanos) {
    long pendingNanos = probes.measurePendingNanos(nowNanos);
    if (disconnected) {
      return pendingNanos;
    }
    if (linkRoundTripNanos >= UNUSABLE_ROUND_TRIP_NANOS
        && probes.getAnsweredSequence() > lastConnectingSequence) {
      return linkRoundTripNanos;
    }
    long silenceNanos = Math.min(pendingNanos - baselineNanos, nowNanos - lastMessageNanos);
    if (silenceNanos < HUNG_NANOS) {
      // An echo needs one more round trip.
      silenceNanos =
          Math.min(pendingNanos - baselineNanos, nowNanos - lastAnswerNanos) - getBaselineNanos();
    }
    return silenceNanos - getGraceNanos(nowNanos);
  }

  IncomingTransfer getIncomingTransfer() {
    return incomingTransfer;
  }

  long getPendingSyncNanos() {
    return pendingSyncNanos;
  }

  /** Returns the link's normal round trip, or 0 before the first reply. */
  long getBaselineNanos() {
    return probes.getAnsweredSequence() == 0 ? 0 : baselineNanos;
  }

  /** Returns the last reply's delay by the link or the disk. It excludes the peer's queues. */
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
        probes.getAnsweredSequence() > lastConnectingSequence
            ? Math.min(probes.getRoundTripNanos(), UNUSABLE_ROUND_TRIP_NANOS / 2)
            : probes.getRoundTripNanos();
    currentMinimumNanos = Math.min(currentMinimumNanos, sampleNanos);
    baselineNanos = Math.min(baselineNanos, sampleNanos);
  }
}
