package io.chainlog.cluster.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Keeps the encodings of recent instances of a {@link Broadcast} record, by identity. */
final class CachingCodec implements ValueCodec {
  @SuppressWarnings("ArrayRecordComponent")
  private record CacheEntry(Object value, byte[] bytes) {}

  private final AtomicReferenceArray<CacheEntry> entries = new AtomicReferenceArray<>(64);
  private final ValueCodec delegate;

  CachingCodec(ValueCodec delegate) {
    this.delegate = delegate;
  }

  @Override
  public int getWireType() {
    return delegate.getWireType();
  }

  @Override
  public @Nullable Object getDefaultValue() {
    return delegate.getDefaultValue();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void writeValue(ByteBuf output, Object value) {
    int index = Math.floorMod(System.identityHashCode(value), entries.length());
    CacheEntry entry = entries.get(index);
    if (entry != null && entry.value() == value) {
      output.writeBytes(entry.bytes());
      return;
    }
    int startIndex = output.writerIndex();
    delegate.writeValue(output, value);
    byte[] bytes = ByteBufUtil.getBytes(output, startIndex, output.writerIndex() - startIndex);
    entries.set(index, new CacheEntry(value, bytes));
  }

  @Override
  public Object readValue(ByteBuf input) {
    return delegate.readValue(input);
  }
}
