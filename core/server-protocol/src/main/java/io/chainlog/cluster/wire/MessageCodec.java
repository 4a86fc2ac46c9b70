package io.chainlog.cluster.wire;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * The tagged encoding of a sealed interface of messages, derived from the declarations of its
 * records. It is thread-safe.
 *
 * <p>A component is a {@code long}, {@code int}, {@code boolean}, enum, {@code String}, {@code
 * byte[]}, {@code RecordBatch}, record or sealed interface, or a {@code List} of one of these.
 *
 * <p>A reader skips unknown fields and messages. An absent field reads as 0, false, empty, the
 * first enum constant, a record of such values, or null if it is {@link Nullable}. So a release
 * stays compatible if it adds components after the last one, or messages with a new {@link Tag}. It
 * must not reorder or remove components or enum constants. A reader rejects an unknown constant,
 * and an unknown variant of a nested sealed interface.
 */
public final class MessageCodec<T> {
  private static final ClassValue<ValueCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private final Class<T> type;
  private final UnionCodec codec;

  public MessageCodec(Class<T> type) {
    this.type = type;
    this.codec = new UnionCodec(type, CODECS::get);
  }

  public void writeMessage(ByteBuf output, T message) {
    codec.writeValue(output, message);
  }

  /** Consumes one message. Returns null if its tag is unknown to this release. */
  public @Nullable T readMessage(ByteBuf input) {
    if (codec.hasKnownTag(input)) {
      return type.cast(codec.readValue(input));
    }
    WireFormat.skipValue(input, WireFormat.readVarint(input));
    return null;
  }

  private static ValueCodec createCodec(Class<?> type) {
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    ValueCodec scalarCodec = ScalarCodec.CODECS.get(type);
    if (scalarCodec != null) {
      return scalarCodec;
    } else if (NumberCodec.supportsType(boxedType)) {
      return new NumberCodec(boxedType);
    } else if (type.isSealed()) {
      return new UnionCodec(type, CODECS::get);
    } else if (type.isRecord()) {
      var codec = new RecordCodec(type, CODECS::get);
      return type.isAnnotationPresent(Broadcast.class) ? new CachingCodec(codec) : codec;
    }
    throw new IllegalArgumentException(type + " cannot be a component of a message");
  }
}
