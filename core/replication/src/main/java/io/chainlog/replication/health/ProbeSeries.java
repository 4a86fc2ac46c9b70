package io.chainlog.replication.health;

/** The numbered probes on one connection, and their round trips. */
final class ProbeSeries {
  private final SendTimes sendTimes = new SendTimes(256);
  private long answeredSequence;
  private long oldestUnansweredNanos;
  private long roundTripNanos;

  /** Returns the sequence of the new probe. */
  long recordProbe(long nowNanos) {
    if (!hasUnansweredProbe()) {
      oldestUnansweredNanos = nowNanos;
    }
    return sendTimes.recordSend(nowNanos);
  }

  /** Returns false, and changes nothing, for an answer that is outdated. */
  boolean recordAnswer(long sequence, long nowNanos) {
    if (sequence <= answeredSequence || sequence > getLastSequence()) {
      return false;
    }
    answeredSequence = sequence;
    roundTripNanos = nowNanos - findSendNanos(sequence);
    oldestUnansweredNanos = findSendNanos(sequence + 1);
    return true;
  }

  long getLastSequence() {
    return sendTimes.getLastSequence();
  }

  long getAnsweredSequence() {
    return answeredSequence;
  }

  boolean hasUnansweredProbe() {
    return answeredSequence < getLastSequence();
  }

  /** Returns the time since the last probe, or {@link Long#MAX_VALUE} before the first. */
  long measureIdleNanos(long nowNanos) {
    return getLastSequence() == 0
        ? Long.MAX_VALUE
        : nowNanos - sendTimes.getSendNanos(getLastSequence());
  }

  /** Returns the age of the oldest unanswered probe, or 0. */
  long measurePendingNanos(long nowNanos) {
    return hasUnansweredProbe() ? nowNanos - oldestUnansweredNanos : 0;
  }

  /** Returns the last round trip, or the pending one if that is already longer. */
  long measureRoundTripNanos(long nowNanos) {
    return Math.max(roundTripNanos, measurePendingNanos(nowNanos));
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** A probe that is no longer recorded was sent no earlier than the oldest unanswered one. */
  private long findSendNanos(long sequence) {
    return sendTimes.hasSequence(sequence)
        ? sendTimes.getSendNanos(sequence)
        : oldestUnansweredNanos;
  }
}
