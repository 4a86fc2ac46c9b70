package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import java.util.random.RandomGenerator;

/**
 * Chooses where a process's automatic request ids start. The id after the highest committed one is
 * unsafe: a dead process may have left an append with that id in flight, and the log would merge
 * the two appends if their payloads are equal.
 */
public final class AutomaticRequestIds {
  private static final long MAX_RANDOM_GAP = 1L << 32;

  private AutomaticRequestIds() {}

  /**
   * Returns the time in microseconds, which exceeds the ids of every earlier process that appended
   * less than a million entries a second. If the clock is not above {@code highestRequestId}, it
   * returns an id at a random distance above that one.
   *
   * @throws ChainlogException if no id follows {@code highestRequestId}
   */
  public static long chooseFirstId(long highestRequestId, long nowMs, RandomGenerator random) {
    long nowMicros = nowMs * 1000;
    if (nowMicros > highestRequestId) {
      return nowMicros;
    }
    long nextId = computeNextId(highestRequestId);
    return nextId + random.nextLong(Math.min(MAX_RANDOM_GAP, (Long.MAX_VALUE - nextId) / 2 + 1));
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
