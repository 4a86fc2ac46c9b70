package io.chainlog.cluster.wire;

import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Numbers, booleans and enum ordinals, as zigzag varints. They are most fields of the frequent
 * messages, so one final class handles them without a virtual call.
 */
final class NumberCodec implements ValueCodec {
  private final Class<?> type;

  /** Empty unless the type is an enum. */
  private final List<?> constants;

  /** {@code type} is boxed, and satisfies {@link #supportsType}. */
  NumberCodec(Class<?> type) {
    this.type = type;
    this.constants = type.isEnum() ? List.of(type.getEnumConstants()) : List.of();
  }

  static boolean supportsType(Class<?> type) {
    return type == Long.class || type == Integer.class || type == Boolean.class || type.isEnum();
  }

  @Override
  public int getWireType() {
    return WireFormat.VARINT;
  }

  @Override
  public Object getDefaultValue() {
    return convertToValue(0);
  }

  @Override
  public void writeValue(ByteBuf output, Object value) {
    long number = convertToNumber(value);
    WireFormat.writeVarint(output, (number << 1) ^ (number >> 63));
  }

  @Override
  public Object readValue(ByteBuf input) {
    long zigzag = WireFormat.readVarint(input);
    return convertToValue((zigzag >>> 1) ^ -(zigzag & 1));
  }

  @SuppressWarnings("EnumOrdinal")
  static long convertToNumber(Object value) {
    if (value instanceof Long number) {
      return number;
    } else if (value instanceof Integer number) {
      return number;
    } else if (value instanceof Boolean flag) {
      return flag ? 1 : 0;
    }
    return ((Enum<?>) value).ordinal();
  }

  private Object convertToValue(long number) {
    if (type == Long.class) {
      return number;
    } else if (type == Boolean.class) {
      return number != 0;
    } else if (type == Integer.class) {
      if ((int) number != number) {
        throw new MalformedDataException("value=" + number + " exceeds a 32-bit field");
      }
      return (int) number;
    } else if (number < 0 || number >= constants.size()) {
      throw new MalformedDataException(
          "unknown %s ordinal=%d".formatted(type.getSimpleName(), number));
    }
    return constants.get((int) number);
  }
}
