package io.chainlog.controller.state;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.VersionedJson;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;

/**
 * Upgrades the records in commands and snapshots of the format versions before {@link
 * ClusterVersion#OLDEST}.
 *
 * <p>A component that those lack declares its value for them as JSON text, for example
 * {@code @JsonProperty(defaultValue = "[]")}. A component that was removed, renamed or given
 * another type needs an entry in {@link #CONVERSIONS}.
 */
final class StateMigration extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Edits the JSON of an old record, by record class, before the defaults are added. */
  private static final Map<Class<?>, Consumer<ObjectNode>> CONVERSIONS =
      Map.of(ChainConfiguration.class, StateMigration::convertChain);

  static JacksonModule createModule() {
    return new SimpleModule().setDeserializerModifier(new StateMigration());
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    if (!description.getBeanClass().isRecord()) {
      return deserializer;
    }
    var defaults = new TreeMap<String, JsonNode>();
    for (var property : description.get().findProperties()) {
      String json = property.getMetadata().getDefaultValue();
      if (json != null) {
        defaults.put(property.getName(), JsonMapper.shared().readTree(json));
      }
    }
    Consumer<ObjectNode> conversion = CONVERSIONS.getOrDefault(description.getBeanClass(), _ -> {});
    return VersionedJson.editBeforeReading(
        deserializer, conversion.andThen(record -> defaults.forEach(record::putIfAbsent)));
  }

  /** Old deletion orders name no process. The planner repeats those that are still justified. */
  private static void convertChain(ObjectNode chain) {
    if (chain.remove("deletions") != null) {
      chain.putObject("repairs");
    }
  }
}
