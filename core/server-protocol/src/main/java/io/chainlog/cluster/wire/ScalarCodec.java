package io.chainlog.cluster.wire;

import io.chainlog.protocol.Fields;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The types without fields. Numbers, booleans and enum ordinals are zigzag varints. */
record ScalarCodec(
    int wireType,
    @Nullable Object defaultValue,
    BiConsumer<ByteBuf, Object> writer,
    Function<ByteBuf, Object> reader)
    implements ValueCodec {

  /** By boxed type. */
  static final Map<Class<?>, ScalarCodec> CODECS =
      Map.of(
          Long.class,
          createNumberCodec(value -> (Long) value, number -> number),
          Integer.class,
          createNumberCodec(value -> ((Integer) value).longValue(), ScalarCodec::convertToInt),
          Boolean.class,
          createNumberCodec(value -> (Boolean) value ? 1 : 0, number -> number != 0),
          String.class,
          new ScalarCodec(
              WireFormat.DELIMITED,
              "",
              (output, value) -> output.writeCharSequence((String) value, StandardCharsets.UTF_8),
              ScalarCodec::readString),
          byte[].class,
          new ScalarCodec(
              WireFormat.DELIMITED,
              new byte[0],
              (output, value) -> output.writeBytes((byte[]) value),
              ScalarCodec::readBytes),
          RecordBatch.class,
          new ScalarCodec(
              WireFormat.DELIMITED,
              null,
              (output, value) -> output.writeBytes(((RecordBatch) value).getBytes()),
              input -> RecordBatch.parseBatch(readBytes(input))));

  @SuppressWarnings("EnumOrdinal")
  static ScalarCodec createEnumCodec(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return createNumberCodec(
        value -> ((Enum<?>) value).ordinal(),
        ordinal -> {
          if (ordinal < 0 || ordinal >= constants.length) {
            throw new MalformedDataException(
                "unknown %s ordinal=%d".formatted(type.getSimpleName(), ordinal));
          }
          return constants[(int) ordinal];
        });
  }

  @Override
  public int getWireType() {
    return wireType;
  }

  @Override
  public @Nullable Object getDefaultValue() {
    return defaultValue;
  }

  @Override
  public void writeValue(ByteBuf output, Object value) {
    writer.accept(output, value);
  }

  @Override
  public Object readValue(ByteBuf input) {
    return reader.apply(input);
  }

  private static ScalarCodec createNumberCodec(
      ToLongFunction<Object> toNumber, LongFunction<Object> fromNumber) {
    return new ScalarCodec(
        WireFormat.VARINT,
        fromNumber.apply(0),
        (output, value) -> {
          long number = toNumber.applyAsLong(value);
          WireFormat.writeVarint(output, (number << 1) ^ (number >> 63));
        },
        input -> {
          long zigzag = WireFormat.readVarint(input);
          return fromNumber.apply((zigzag >>> 1) ^ -(zigzag & 1));
        });
  }

  private static int convertToInt(long number) {
    if ((int) number != number) {
      throw new MalformedDataException("value=" + number + " exceeds a 32-bit field");
    }
    return (int) number;
  }

  private static byte[] readBytes(ByteBuf input) {
    return Fields.readBytes(input, input.readableBytes());
  }

  private static String readString(ByteBuf input) {
    if (!ByteBufUtil.isText(input, StandardCharsets.UTF_8)) {
      throw new MalformedDataException(
          "string of byteCount=" + input.readableBytes() + " is not UTF-8");
    }
    return input.readCharSequence(input.readableBytes(), StandardCharsets.UTF_8).toString();
  }
}
