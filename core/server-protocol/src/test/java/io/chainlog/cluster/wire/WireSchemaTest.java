package io.chainlog.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.control.ControlMessage;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * The encoding follows the declarations of the records, so a reordered component would silently
 * break a rolling upgrade. {@code -DupdateWireSchema} records the present schema for a release.
 */
class WireSchemaTest {
  private static final Path SCHEMA_FILE = Path.of("src/test/resources/wire-schema.txt");

  private final Set<String> declarations = new LinkedHashSet<>();

  @Test
  void keepsEveryReleasedTag() throws IOException {
    addDeclarations(PeerMessage.class);
    addDeclarations(ControlMessage.class);
    if (Boolean.getBoolean("updateWireSchema")) {
      Files.write(SCHEMA_FILE, declarations);
    }

    assertThat(Files.readAllLines(SCHEMA_FILE)).isNotEmpty().isSubsetOf(declarations);
  }

  private void addDeclarations(Class<?> type) {
    int index = 0;
    if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        declarations.add(
            "%s %d %s".formatted(type.getSimpleName(), index++, ((Enum<?>) constant).name()));
      }
    } else if (type.isSealed()) {
      for (Class<?> variant : type.getPermittedSubclasses()) {
        addDeclarations(variant);
      }
    } else if (type.isRecord()) {
      Tag tag = type.getAnnotation(Tag.class);
      if (tag != null) {
        declarations.add("%s tag %d".formatted(type.getSimpleName(), tag.value()));
      }
      for (RecordComponent component : type.getRecordComponents()) {
        Class<?> valueType =
            component.getGenericType() instanceof ParameterizedType list
                ? (Class<?>) list.getActualTypeArguments()[0]
                : component.getType();
        declarations.add(
            "%s %d %s %s"
                .formatted(
                    type.getSimpleName(), ++index, valueType.getSimpleName(), component.getName()));
        addDeclarations(valueType);
      }
    }
  }
}
