package io.chainlog.cluster.wire;

import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A record as a sequence of fields. The tag of a component is its index plus 1. */
final class RecordCodec implements ValueCodec {
  /**
   * @param codec of the elements, if the component is a list
   */
  private record Component(Method accessor, ValueCodec codec, boolean repeated, boolean nullable) {
    boolean isPlainNumber() {
      return codec instanceof NumberCodec && !repeated && !nullable;
    }

    @Nullable Object getDefaultValue() {
      return repeated ? List.of() : nullable ? null : codec.getDefaultValue();
    }
  }

  private final Component[] components;
  private final @Nullable Object[] defaultValues;
  private final Constructor<?> constructor;

  RecordCodec(Class<?> type, Function<Class<?>, ValueCodec> codecLookup) {
    RecordComponent[] declared = type.getRecordComponents();
    components = new Component[declared.length];
    defaultValues = new @Nullable Object[declared.length];
    for (int index = 0; index < declared.length; index++) {
      components[index] = describeComponent(declared[index], codecLookup);
      defaultValues[index] = components[index].getDefaultValue();
    }
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException exception) {
      throw new IllegalArgumentException(type + " has no canonical constructor", exception);
    }
    constructor.setAccessible(true);
  }

  @Override
  public int getWireType() {
    return WireFormat.DELIMITED;
  }

  @Override
  public @Nullable Object getDefaultValue() {
    try {
      return createRecord(defaultValues.clone());
    } catch (MalformedDataException _) {
      return null;
    }
  }

  @Override
  public void writeValue(ByteBuf output, Object record) {
    for (int index = 0; index < components.length; index++) {
      Component component = components[index];
      Object value = getComponentValue(component, record);
      if (value != null && component.isPlainNumber()) {
        if (NumberCodec.convertToNumber(value) != 0) {
          WireFormat.writeVarint(output, WireFormat.createKey(index + 1, WireFormat.VARINT));
          ((NumberCodec) component.codec()).writeValue(output, value);
        }
      } else if (value instanceof List<?> elements) {
        for (Object element : elements) {
          component.codec().writeField(output, index + 1, element);
        }
      } else if (value != null && !value.equals(defaultValues[index])) {
        component.codec().writeField(output, index + 1, value);
      }
    }
  }

  @Override
  public Object readValue(ByteBuf input) {
    @Nullable Object[] values = defaultValues.clone();
    while (input.isReadable()) {
      long key = WireFormat.readVarint(input);
      long tag = WireFormat.getTag(key);
      if (tag == 0) {
        throw new MalformedDataException("field tag=0");
      } else if (tag > components.length) {
        WireFormat.skipValue(input, key);
      } else {
        int index = (int) tag - 1;
        ValueCodec codec = components[index].codec();
        Object value =
            codec instanceof NumberCodec number && WireFormat.getWireType(key) == WireFormat.VARINT
                ? number.readValue(input)
                : codec.readField(input, key);
        values[index] = components[index].repeated() ? addElement(values[index], value) : value;
      }
    }
    return createRecord(values);
  }

  private Object createRecord(@Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof ArrayList<?> elements) {
        values[index] = Collections.unmodifiableList(elements);
      } else if (values[index] == null && !components[index].nullable()) {
        throw new MalformedDataException("missing field " + components[index].accessor());
      }
    }
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException exception) {
      throw new MalformedDataException(
          "invalid %s: %s".formatted(constructor.getName(), exception.getCause()));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot call " + constructor, exception);
    }
  }

  @SuppressWarnings("unchecked")
  private static List<Object> addElement(@Nullable Object list, Object element) {
    var elements = (List<Object>) Objects.requireNonNull(list);
    if (elements.isEmpty()) {
      elements = new ArrayList<>();
    }
    elements.add(element);
    return elements;
  }

  private static @Nullable Object getComponentValue(Component component, Object record) {
    try {
      return component.accessor().invoke(record);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot call " + component.accessor(), exception);
    }
  }

  private static Component describeComponent(
      RecordComponent component, Function<Class<?>, ValueCodec> codecLookup) {
    boolean repeated = component.getType() == List.class;
    Class<?> valueType =
        repeated
            ? (Class<?>)
                ((ParameterizedType) component.getGenericType()).getActualTypeArguments()[0]
            : component.getType();
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    return new Component(
        accessor,
        codecLookup.apply(valueType),
        repeated,
        component.getAnnotatedType().isAnnotationPresent(Nullable.class));
  }
}
