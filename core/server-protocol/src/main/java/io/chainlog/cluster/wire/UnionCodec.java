package io.chainlog.cluster.wire;

import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A sealed interface as exactly one field, whose tag is the {@link Tag} of the value's record. */
final class UnionCodec implements ValueCodec {
  private record Variant(int tag, ValueCodec codec) {}

  private final Class<?> type;
  private final Map<Class<?>, Variant> variantsByType = new HashMap<>();
  private final LongObjectMap<ValueCodec> codecsByTag = new LongObjectHashMap<>();

  UnionCodec(Class<?> type, Function<Class<?>, ValueCodec> codecLookup) {
    this.type = type;
    addVariants(type, codecLookup);
  }

  @Override
  public int getWireType() {
    return WireFormat.DELIMITED;
  }

  @Override
  public @Nullable Object getDefaultValue() {
    return null;
  }

  @Override
  public void writeValue(ByteBuf output, Object value) {
    Variant variant = Objects.requireNonNull(variantsByType.get(value.getClass()));
    variant.codec().writeField(output, variant.tag(), value);
  }

  @Override
  public Object readValue(ByteBuf input) {
    long key = WireFormat.readVarint(input);
    ValueCodec codec = codecsByTag.get(WireFormat.getTag(key));
    if (codec == null) {
      throw new MalformedDataException(
          "unknown %s tag=%d".formatted(type.getSimpleName(), WireFormat.getTag(key)));
    }
    return codec.readField(input, key);
  }

  /** Whether the field at the reader index, which does not move, is a known variant. */
  boolean hasKnownTag(ByteBuf input) {
    int startIndex = input.readerIndex();
    long key = WireFormat.readVarint(input);
    input.readerIndex(startIndex);
    return codecsByTag.containsKey(WireFormat.getTag(key));
  }

  private void addVariants(Class<?> parent, Function<Class<?>, ValueCodec> codecLookup) {
    for (Class<?> subtype : parent.getPermittedSubclasses()) {
      if (subtype.isSealed()) {
        addVariants(subtype, codecLookup);
      } else if (!variantsByType.containsKey(subtype)) {
        Tag tag = subtype.getAnnotation(Tag.class);
        ValueCodec codec = codecLookup.apply(subtype);
        if (tag == null || codecsByTag.put((long) tag.value(), codec) != null) {
          throw new IllegalArgumentException(subtype + " needs a @Tag that is unique in " + type);
        }
        variantsByType.put(subtype, new Variant(tag.value(), codec));
      }
    }
  }
}
