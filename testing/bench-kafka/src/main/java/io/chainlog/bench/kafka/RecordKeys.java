package io.chainlog.bench.kafka;

import io.chainlog.bench.system.Driver;
import java.nio.ByteBuffer;

/** Kafka has no client id or request id in a record, so the benchmark puts both in its key. */
final class RecordKeys {
  private RecordKeys() {}

  static byte[] encodeKey(int clientIndex, long requestId) {
    return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
        .putInt(clientIndex)
        .putLong(requestId)
        .array();
  }

  static void visitRecord(
      long offset, ByteBuffer key, ByteBuffer value, Driver.EntryVisitor visitor) {
    visitor.visitEntry(
        offset,
        key.getInt(key.position()),
        key.getLong(key.position() + Integer.BYTES),
        value.array(),
        value.arrayOffset() + value.position(),
        value.remaining());
  }
}
