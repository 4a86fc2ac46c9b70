package io.chainlog.cluster.wire;

import java.lang.reflect.AnnotatedElement;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the parts of a value that a cluster version lacks; see {@link SinceVersion}. */
public final class VersionCheck {
  /** The record, component or enum constant {@code name} needs {@code version}. */
  public record Requirement(String name, int version) {}

  private VersionCheck() {}

  /** Returns the first part of {@code value} that needs more than {@code version}, or null. */
  public static @Nullable Requirement findUnmetRequirement(@Nullable Object value, int version) {
    return switch (value) {
      case Collection<?> elements -> checkElements(elements, version);
      case Map<?, ?> entries -> checkElements(entries.values(), version);
      case Enum<?> constant -> checkConstant(constant, version);
      case Record record -> checkRecord(record, version);
      case null, default -> null;
    };
  }

  private static @Nullable Requirement checkElements(Collection<?> elements, int version) {
    for (Object element : elements) {
      Requirement requirement = findUnmetRequirement(element, version);
      if (requirement != null) {
        return requirement;
      }
    }
    return null;
  }

  private static @Nullable Requirement checkConstant(Enum<?> constant, int version) {
    Class<?> type = constant.getDeclaringClass();
    try {
      int sinceVersion = getSinceVersion(type.getField(constant.name()));
      return sinceVersion > version
          ? new Requirement(type.getSimpleName() + "." + constant.name(), sinceVersion)
          : null;
    } catch (NoSuchFieldException exception) {
      throw new LinkageError(type + " has no field " + constant.name(), exception);
    }
  }

  private static @Nullable Requirement checkRecord(Record record, int version) {
    Class<?> type = record.getClass();
    if (getSinceVersion(type) > version) {
      return new Requirement(type.getSimpleName(), getSinceVersion(type));
    }
    for (ComponentSchema component : ComponentSchema.listComponents(type)) {
      if (component.sinceVersion() <= version) {
        Requirement requirement = findUnmetRequirement(component.getValue(record), version);
        if (requirement != null) {
          return requirement;
        }
      } else if (!component.hasDefaultValue(record)) {
        return new Requirement(
            type.getSimpleName() + "." + component.name(), component.sinceVersion());
      }
    }
    return null;
  }

  private static int getSinceVersion(AnnotatedElement element) {
    SinceVersion since = element.getAnnotation(SinceVersion.class);
    return since == null ? 0 : since.value();
  }
}
