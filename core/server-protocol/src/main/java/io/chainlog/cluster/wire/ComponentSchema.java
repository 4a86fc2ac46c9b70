package io.chainlog.cluster.wire;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record component and its {@link SinceVersion}.
 *
 * @param sinceVersion 0 if every supported version has the component
 */
record ComponentSchema(String name, Method accessor, boolean nullable, int sinceVersion) {
  private static final ClassValue<List<ComponentSchema>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<ComponentSchema> computeValue(Class<?> type) {
          return type.isRecord()
              ? Arrays.stream(type.getRecordComponents())
                  .map(ComponentSchema::describeComponent)
                  .toList()
              : List.of();
        }
      };

  /** Returns an empty list unless {@code type} is a record. */
  static List<ComponentSchema> listComponents(Class<?> type) {
    return COMPONENTS.get(type);
  }

  @Nullable Object getValue(Object record) {
    try {
      return accessor.invoke(record);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot call " + accessor, exception);
    }
  }

  boolean hasDefaultValue(Object record) {
    Object value = getValue(record);
    if (value == null || nullable) {
      return value == null;
    }
    return switch (value) {
      case Number number -> number.doubleValue() == 0;
      case Boolean flag -> !flag;
      case String text -> text.isEmpty();
      case byte[] bytes -> bytes.length == 0;
      case Collection<?> elements -> elements.isEmpty();
      case Map<?, ?> entries -> entries.isEmpty();
      case Enum<?> constant -> constant.equals(accessor.getReturnType().getEnumConstants()[0]);
      default ->
          accessor.getReturnType().isRecord()
              && listComponents(value.getClass()).stream()
                  .allMatch(component -> component.hasDefaultValue(value));
    };
  }

  private static ComponentSchema describeComponent(RecordComponent component) {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    SinceVersion since = component.getAnnotation(SinceVersion.class);
    return new ComponentSchema(
        component.getName(),
        accessor,
        component.getAnnotatedType().isAnnotationPresent(Nullable.class),
        since == null ? 0 : since.value());
  }
}
