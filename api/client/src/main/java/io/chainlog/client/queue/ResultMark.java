package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says that an event has its final result, so that no later process sends it. It is XORed into the
 * record's checksum, which takes no further space.
 *
 * @param errorCode null if the event was acknowledged
 * @param isSaved whether the event has reached its log or the {@link UndeliverableStore}
 */
record ResultMark(@Nullable ErrorCode errorCode, boolean isSaved) {
  static final ResultMark ACKNOWLEDGED = new ResultMark(null, true);

  /** Distinguishes a mark from corruption. */
  private static final int MAGIC = 0x9d6b5300;

  private static final int SAVED_FLAG = 0x80;

  /** Returns null if {@code bits} are no mark. */
  static @Nullable ResultMark decodeMark(int bits) {
    if (bits == ACKNOWLEDGED.encodeMark()) {
      return ACKNOWLEDGED;
    }
    for (ErrorCode code : ErrorCode.values()) {
      if ((bits & ~SAVED_FLAG) == (MAGIC | code.getWireValue())) {
        return new ResultMark(code, (bits & SAVED_FLAG) != 0);
      }
    }
    return null;
  }

  int encodeMark() {
    return MAGIC | (isSaved ? SAVED_FLAG : 0) | (errorCode == null ? 0 : errorCode.getWireValue());
  }

  AppendResult createRefusal(QueuedEvent event) {
    return AppendResult.createRefusal(
        event.entry().requestId(),
        new ChainlogException(
            Objects.requireNonNull(errorCode), "an earlier attempt was refused with " + errorCode));
  }
}
