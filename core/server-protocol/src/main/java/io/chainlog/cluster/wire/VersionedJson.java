package io.chainlog.cluster.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/** Applies {@link SinceVersion} to the JSON of records whose keys are in snake case. */
public final class VersionedJson {
  private VersionedJson() {}

  /** Returns a module that omits each added component while it has its default value. */
  public static JacksonModule createWritingModule() {
    return new SimpleModule("omit-added-defaults").setSerializerModifier(new DefaultOmitter());
  }

  /** Returns a module that reads an absent added component as its default value. */
  public static JacksonModule createReadingModule() {
    return new SimpleModule("insert-added-defaults").setDeserializerModifier(new DefaultInserter());
  }

  /** Returns a deserializer that edits the JSON of a record before {@code delegate} reads it. */
  public static ValueDeserializer<?> editBeforeReading(
      ValueDeserializer<?> delegate, Consumer<ObjectNode> edit) {
    return new EditingDeserializer(delegate, edit);
  }

  private static Map<String, ComponentSchema> mapAddedComponents(Class<?> type) {
    var components = new HashMap<String, ComponentSchema>();
    for (ComponentSchema component : ComponentSchema.listComponents(type)) {
      if (component.sinceVersion() > 0) {
        components.put(formatKey(component), component);
      }
    }
    return components;
  }

  private static String formatKey(ComponentSchema component) {
    return PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, component.name());
  }

  private static JsonNode createDefaultValue(ComponentSchema component) {
    JsonNodeFactory factory = JsonNodeFactory.instance;
    Class<?> type = component.accessor().getReturnType();
    if (component.nullable()) {
      return factory.nullNode();
    } else if (type == boolean.class) {
      return factory.booleanNode(false);
    } else if (type.isPrimitive()) {
      return factory.numberNode(0);
    } else if (type == String.class || type == byte[].class) {
      return factory.stringNode("");
    } else if (type.isEnum()) {
      return factory.stringNode(((Enum<?>) type.getEnumConstants()[0]).name());
    } else if (Collection.class.isAssignableFrom(type)) {
      return factory.arrayNode();
    } else if (type.isRecord() || Map.class.isAssignableFrom(type)) {
      ObjectNode object = factory.objectNode();
      ComponentSchema.listComponents(type)
          .forEach(nested -> object.set(formatKey(nested), createDefaultValue(nested)));
      return object;
    }
    throw new IllegalArgumentException(component.accessor() + " has no default value");
  }

  private static final class DefaultOmitter extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config,
        BeanDescription.Supplier description,
        List<BeanPropertyWriter> writers) {
      Map<String, ComponentSchema> added = mapAddedComponents(description.getBeanClass());
      var result = new ArrayList<BeanPropertyWriter>();
      for (BeanPropertyWriter writer : writers) {
        ComponentSchema component = added.get(writer.getName());
        result.add(component == null ? writer : new OmittingWriter(writer, component));
      }
      return result;
    }
  }

  private static final class OmittingWriter extends BeanPropertyWriter {
    private final ComponentSchema component;

    OmittingWriter(BeanPropertyWriter base, ComponentSchema component) {
      super(base);
      this.component = component;
    }

    @Override
    public void serializeAsProperty(
        Object record, JsonGenerator generator, SerializationContext context) throws Exception {
      if (!component.hasDefaultValue(record)) {
        super.serializeAsProperty(record, generator, context);
      }
    }
  }

  private static final class DefaultInserter extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier description,
        ValueDeserializer<?> deserializer) {
      var defaults = new HashMap<String, JsonNode>();
      mapAddedComponents(description.getBeanClass())
          .forEach((key, component) -> defaults.put(key, createDefaultValue(component)));
      return defaults.isEmpty()
          ? deserializer
          : editBeforeReading(deserializer, record -> defaults.forEach(record::putIfAbsent));
    }
  }

  private static final class EditingDeserializer extends DelegatingDeserializer {
    private final Consumer<ObjectNode> edit;

    EditingDeserializer(ValueDeserializer<?> delegate, Consumer<ObjectNode> edit) {
      super(delegate);
      this.edit = edit;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new EditingDeserializer(delegate, edit);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      ObjectNode record = context.readValue(parser, ObjectNode.class);
      edit.accept(record);
      try (JsonParser edited = record.traverse(context)) {
        edited.nextToken();
        return super.deserialize(edited, context);
      }
    }
  }
}
