package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import java.util.random.RandomGenerator;

/**
 * Chooses the block of request ids and the producer id of a process. No clock is involved. The
 * random start makes a collision with another process of the same client id rare, and the producer
 * id makes the head detect one even if the payloads are equal.
 */
public final class AutomaticRequestIds {
  private static final long MAX_RANDOM_GAP = 1L << 32;

  /** Above the counters and millisecond timestamps that applications use as request ids. */
  private static final long MIN_FIRST_ID = 1L << 48;

  private AutomaticRequestIds() {}

  /**
   * Returns an id at a random distance above {@code highestRequestId}.
   *
   * @throws ChainlogException if no id follows {@code highestRequestId}
   */
  public static long chooseFirstId(long highestRequestId, RandomGenerator random) {
    long nextId = Math.max(MIN_FIRST_ID, computeNextId(highestRequestId));
    return nextId + random.nextLong(Math.min(MAX_RANDOM_GAP, (Long.MAX_VALUE - nextId) / 2 + 1));
  }

  /** Returns a random value other than 0, which stands for an id that the application chose. */
  public static long chooseProducerId(RandomGenerator random) {
    return random.nextLong() | 1;
  }

  /** Returns {@code requestId + 1}, or throws {@link ChainlogException} if that overflows. */
  public static long computeNextId(long requestId) {
    if (requestId == Long.MAX_VALUE) {
      throw new ChainlogException(
          ErrorCode.INVALID_ARGUMENT, "no request id follows requestId=" + requestId);
    }
    return requestId + 1;
  }
}
