package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Says that the queue has given up an event, so that no later process sends it after its
 * successors. It is XORed into the record's checksum, which takes no further space.
 *
 * @param isSaved whether the event has reached the {@link UndeliverableStore}
 */
record RefusalMark(ErrorCode errorCode, boolean isSaved) {
  /** Distinguishes a mark from corruption. */
  private static final int MAGIC = 0x9d6b5300;

  private static final int SAVED_FLAG = 0x80;

  /** Returns null if {@code bits} are no mark. */
  static @Nullable RefusalMark decodeMark(int bits) {
    for (ErrorCode code : ErrorCode.values()) {
      if ((bits & ~SAVED_FLAG) == (MAGIC | code.getWireValue())) {
        return new RefusalMark(code, (bits & SAVED_FLAG) != 0);
      }
    }
    return null;
  }

  int encodeMark() {
    return MAGIC | (isSaved ? SAVED_FLAG : 0) | errorCode.getWireValue();
  }

  AppendResult createResult(QueuedEvent event) {
    return AppendResult.createRefusal(
        event.entry().requestId(),
        new ChainlogException(errorCode, "an earlier attempt was refused with " + errorCode));
  }
}
