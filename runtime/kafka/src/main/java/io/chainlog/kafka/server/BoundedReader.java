package io.chainlog.kafka.server;

import io.chainlog.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Limits the number of objects that Kafka's codec allocates for one message. A list element of 6
 * bytes takes hundreds on the heap, so the size of a frame is no sufficient bound.
 */
public final class BoundedReader extends ByteBufferAccessor {
  /** Every list element has a length or an integer. A Fetch has 3 for each partition. */
  static final int MAX_FIELD_COUNT = 1 << 15;

  private int fieldCount;

  public BoundedReader(ByteBuffer buffer) {
    super(buffer);
  }

  /** The codec calls this only to check the length of a list before it allocates it. */
  @Override
  public int remaining() {
    return Math.min(super.remaining(), MAX_FIELD_COUNT - fieldCount);
  }

  @Override
  public short readShort() {
    countField();
    return super.readShort();
  }

  @Override
  public int readInt() {
    countField();
    return super.readInt();
  }

  @Override
  public int readUnsignedVarint() {
    countField();
    return super.readUnsignedVarint();
  }

  private void countField() {
    if (++fieldCount > MAX_FIELD_COUNT) {
      throw new MalformedDataException("the message exceeds maxFieldCount=" + MAX_FIELD_COUNT);
    }
  }
}
