package io.chainlog.replication.health;

/** Numbers messages from 1 and keeps the send times of the most recent ones. */
public final class SendTimes {
  private final long[] sendNanos;
  private long lastSequence;

  public SendTimes(int capacity) {
    sendNanos = new long[capacity];
  }

  /** Returns the sequence of the new message. */
  public long recordSend(long nowNanos) {
    sendNanos[(int) (++lastSequence % sendNanos.length)] = nowNanos;
    return lastSequence;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public boolean hasSequence(long sequence) {
    return sequence > 0 && sequence <= lastSequence && lastSequence - sequence < sendNanos.length;
  }

  public long getSendNanos(long sequence) {
    return sendNanos[(int) (sequence % sendNanos.length)];
  }
}
