package io.chainlog.kafka.data;

import io.chainlog.protocol.Request;
import org.apache.kafka.common.protocol.Errors;

/**
 * Maps a producer's epoch and 31-bit sequence to a request id: {@code epoch << 48 | wrapCount << 31
 * | sequence}. Ids stay consecutive when the sequence wraps.
 */
final class SequenceNumbers {
  private static final int EPOCH_SHIFT = 48;
  private static final long COUNTER_MASK = (1L << EPOCH_SHIFT) - 1;
  private static final long SEQUENCE_COUNT = 1L << 31;

  private SequenceNumbers() {}

  /** Chooses the wrap count that is closest to {@code highestRequestId}, which may be -1. */
  static long computeRequestId(short epoch, int sequence, long highestRequestId) {
    long highestEpoch = highestRequestId >> EPOCH_SHIFT;
    if (epoch < highestEpoch) {
      // librdkafka's epoch wraps to 0. After any other code it would go on, and reach used ids.
      throw Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.exception(
          "epoch=%d is below the producer's highestEpoch=%d".formatted(epoch, highestEpoch));
    }
    long highestCounter = epoch == highestEpoch ? highestRequestId & COUNTER_MASK : 0;
    long wrapCount =
        Math.max(0, Math.floorDiv(highestCounter - sequence + SEQUENCE_COUNT / 2, SEQUENCE_COUNT));
    return ((long) epoch << EPOCH_SHIFT) + wrapCount * SEQUENCE_COUNT + sequence;
  }

  /** Returns whether {@code requestId}, which may be -1, is of an epoch below {@code epoch}. */
  static boolean precedesEpoch(long requestId, short epoch) {
    return requestId >> EPOCH_SHIFT < epoch;
  }

  /** Returns whether {@code highestId} is {@code requestId} or a later id of the same epoch. */
  static boolean reachesInEpoch(long highestId, long requestId) {
    return highestId >= requestId && highestId >> EPOCH_SHIFT == requestId >> EPOCH_SHIFT;
  }

  /** Returns the number of ids in the epoch of {@code requestId}, up to and including it. */
  static long countEpochIds(long requestId) {
    return (requestId & COUNTER_MASK) + 1;
  }

  /** Returns the id that must be in the log before {@code requestId}, or -1 at an epoch's start. */
  static long findPreviousId(long requestId) {
    return (requestId & COUNTER_MASK) == 0 ? Request.NO_REQUEST_ID : requestId - 1;
  }
}
