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
  private static final int MAGIC = 0x9d945300;

  /** Format 2 had one copy of the value, in which a flipped bit gave another mark. */
  private static final int FORMAT_2_MAGIC = 0x9d6b5300;

  private static final int SAVED_FLAG = 0x80;

  /** Returns null if {@code bits} are no mark. */
  static @Nullable ResultMark decodeMark(int bits) {
    int value = bits & 0xff;
    if (bits != encodeValue(value) && bits != (FORMAT_2_MAGIC | value)) {
      return null;
    }
    if (value == SAVED_FLAG) {
      return ACKNOWLEDGED;
    }
    for (ErrorCode code : ErrorCode.values()) {
      if ((value & ~SAVED_FLAG) == code.getWireValue()) {
        return new ResultMark(code, (value & SAVED_FLAG) != 0);
      }
    }
    return null;
  }

  int encodeMark() {
    return encodeValue(
        (isSaved ? SAVED_FLAG : 0) | (errorCode == null ? 0 : errorCode.getWireValue()));
  }

  /** Each byte depends on {@code value}, so two marks differ in all four bytes. */
  private static int encodeValue(int value) {
    return MAGIC ^ (value * 0x01010101);
  }

  AppendResult createRefusal(QueuedEvent event) {
    return AppendResult.createRefusal(
        event.entry().requestId(),
        new ChainlogException(
            Objects.requireNonNull(errorCode), "an earlier attempt was refused with " + errorCode));
  }
}
