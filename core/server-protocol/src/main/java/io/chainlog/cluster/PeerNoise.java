package io.chainlog.cluster;

/**
 * The longest delays that two of a node's peers have each recovered from in the last minutes, less
 * the node's {@code failure-timeout}.
 */
public record PeerNoise(int silenceMs, int diskStallMs) {
  public static final PeerNoise NONE = new PeerNoise(0, 0);

  /**
   * No noise excuses a longer delay, so that a fault and the change after it cost less than 300 ms.
   * A step of {@link Suspicion#delayMs} begins here.
   */
  public static final int MAX_TOLERATED_MS = 141;
}
