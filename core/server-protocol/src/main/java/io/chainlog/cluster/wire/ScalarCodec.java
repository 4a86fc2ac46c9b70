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
import org.jspecify.annotations.Nullable;

/** The delimited types without fields. */
record ScalarCodec(
    @Nullable Object defaultValue,
    BiConsumer<ByteBuf, Object> writer,
    Function<ByteBuf, Object> reader)
    implements ValueCodec {

  static final Map<Class<?>, ScalarCodec> CODECS =
      Map.of(
          String.class,
          new ScalarCodec(
              "",
              (output, value) -> output.writeCharSequence((String) value, StandardCharsets.UTF_8),
              ScalarCodec::readString),
          byte[].class,
          new ScalarCodec(
              new byte[0],
              (output, value) -> output.writeBytes((byte[]) value),
              ScalarCodec::readBytes),
          RecordBatch.class,
          new ScalarCodec(
              null,
              (output, value) -> output.writeBytes(((RecordBatch) value).getBytes()),
              input -> RecordBatch.parseBatch(readBytes(input))));

  @Override
  public int getWireType() {
    return WireFormat.DELIMITED;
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
