package io.chainlog.cluster.control;

import io.chainlog.cluster.TableUpdate;
import java.util.concurrent.atomic.AtomicReferenceArray;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Writes a {@link TableUpdate} as a nested document. A leader sends one update object to every
 * node, so it is encoded once and then only copied. See journal/controller-scale.md.
 */
final class TableUpdateModule {
  private static final int CACHE_SIZE = 64;

  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedUpdate(TableUpdate update, byte[] bytes) {}

  private final ObjectMapper nestedMapper;
  private final AtomicReferenceArray<EncodedUpdate> cache = new AtomicReferenceArray<>(CACHE_SIZE);

  private TableUpdateModule(ObjectMapper nestedMapper) {
    this.nestedMapper = nestedMapper;
  }

  static SimpleModule createModule(ObjectMapper nestedMapper) {
    var updates = new TableUpdateModule(nestedMapper);
    return new SimpleModule()
        .addSerializer(
            TableUpdate.class,
            new ValueSerializer<>() {
              @Override
              public void serialize(
                  TableUpdate update, JsonGenerator output, SerializationContext context) {
                output.writeBinary(updates.encodeUpdate(update));
              }
            })
        .addDeserializer(
            TableUpdate.class,
            new ValueDeserializer<>() {
              @Override
              public TableUpdate deserialize(JsonParser input, DeserializationContext context) {
                return nestedMapper.readValue(input.getBinaryValue(), TableUpdate.class);
              }
            });
  }

  @SuppressWarnings("ReferenceEquality")
  private byte[] encodeUpdate(TableUpdate update) {
    int slot = Math.floorMod(update.baseVersion(), CACHE_SIZE);
    EncodedUpdate cached = cache.get(slot);
    if (cached == null || cached.update() != update) {
      cached = new EncodedUpdate(update, nestedMapper.writeValueAsBytes(update));
      cache.set(slot, cached);
    }
    return cached.bytes();
  }
}
