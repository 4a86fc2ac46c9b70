package io.chainlog.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.cluster.wire.SinceVersion;
import io.chainlog.cluster.wire.Tag;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.Snapshot;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.PropertyNamingStrategies;

/**
 * The encodings follow the declarations of the records, so an edit of one can silently break an
 * upgrade. {@code -DupdateReleasedSchema} records the present declarations for a release.
 */
final class ReleasedSchemaTest {
  private static final Path SCHEMA_FILE = Path.of("src/test/resources/released-schema.txt");

  private static final List<Class<?>> BINARY_ROOTS =
      List.of(PeerMessage.class, ControlMessage.class);
  private static final List<Class<?>> JSON_ROOTS =
      List.of(Command.class, Snapshot.class, AdminRequest.class, AdminResponse.class);

  /** The previous release skips or refuses an unknown variant of these, and continues. */
  private static final List<Class<?>> OPEN_UNIONS =
      List.of(PeerMessage.class, AdminRequest.class, AdminResponse.class);

  /** A variant, component or enum constant of {@code owner}, whose value has {@code type}. */
  private record Declaration(Class<?> owner, String text, AnnotatedElement element, Type type) {}

  @Test
  void keepsEveryReleasedDeclaration() throws IOException {
    Set<String> declarations = listAllDeclarations();
    if (Boolean.getBoolean("updateReleasedSchema")) {
      Files.write(SCHEMA_FILE, declarations);
    }

    assertThat(Files.readAllLines(SCHEMA_FILE)).isNotEmpty().isSubsetOf(declarations);
  }

  @Test
  void marksEveryAdditionThatThePreviousReleaseCannotRead() throws IOException {
    Set<String> released = Set.copyOf(Files.readAllLines(SCHEMA_FILE));
    var unmarked = new LinkedHashSet<String>();
    for (List<Class<?>> roots : List.of(BINARY_ROOTS, JSON_ROOTS)) {
      visitDeclarations(
          roots,
          declaration -> {
            boolean isSkipped =
                OPEN_UNIONS.stream()
                        .anyMatch(
                            union ->
                                declaration.owner().isInterface()
                                    && union.isAssignableFrom(declaration.owner()))
                    || (roots.equals(BINARY_ROOTS) && declaration.owner().isRecord());
            if (!released.contains(declaration.text())
                && !isSkipped
                && !declaration.element().isAnnotationPresent(SinceVersion.class)) {
              unmarked.add(declaration.text());
            }
            return released.contains(declaration.text());
          });
    }

    assertThat(unmarked).as("additions without @SinceVersion").isEmpty();
  }

  static Set<String> listAllDeclarations() {
    var texts = new LinkedHashSet<String>();
    visitDeclarations(BINARY_ROOTS, declaration -> texts.add(declaration.text()));
    visitDeclarations(JSON_ROOTS, declaration -> texts.add(declaration.text()));
    return texts;
  }

  /** Descends into the type of each declaration for which {@code visitor} returns true. */
  private static void visitDeclarations(
      List<? extends Type> types, Predicate<Declaration> visitor) {
    for (Type type : types) {
      if (type instanceof ParameterizedType generic) {
        visitDeclarations(List.of(generic.getRawType()), visitor);
        visitDeclarations(List.of(generic.getActualTypeArguments()), visitor);
      } else if (type instanceof Class<?> owner) {
        for (Declaration declaration : listDeclarations(owner)) {
          if (visitor.test(declaration)) {
            visitDeclarations(List.of(declaration.type()), visitor);
          }
        }
      }
    }
  }

  private static List<Declaration> listDeclarations(Class<?> owner) {
    var declarations = new ArrayList<Declaration>();
    String name = removePackages(owner);
    if (owner.isEnum()) {
      for (Field field : owner.getFields()) {
        if (field.isEnumConstant()) {
          declarations.add(
              new Declaration(
                  owner,
                  "%s %d %s".formatted(name, declarations.size(), field.getName()),
                  field,
                  void.class));
        }
      }
    } else if (owner.isSealed()) {
      for (Class<?> variant : owner.getPermittedSubclasses()) {
        Tag tag = variant.getAnnotation(Tag.class);
        declarations.add(
            new Declaration(
                owner,
                "%s is %s%s"
                    .formatted(
                        name, variant.getSimpleName(), tag == null ? "" : " tag " + tag.value()),
                variant,
                variant));
      }
    } else if (owner.isRecord()) {
      for (RecordComponent component : owner.getRecordComponents()) {
        Type type = component.getGenericType();
        declarations.add(
            new Declaration(
                owner,
                "%s %d %s %s"
                    .formatted(
                        name, declarations.size() + 1, removePackages(type), formatKey(component)),
                component,
                type));
      }
    }
    return declarations;
  }

  private static String formatKey(RecordComponent component) {
    JsonProperty property = component.getAccessor().getAnnotation(JsonProperty.class);
    return property != null && !property.value().isEmpty()
        ? property.value()
        : PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, component.getName());
  }

  private static String removePackages(Type type) {
    return type.getTypeName().replaceAll("[a-z]+\\.", "");
  }
}
