package io.chainlog.controller.state;

import io.chainlog.protocol.MalformedDataException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes commands and snapshots as one byte with the format version, followed by JSON. {@link
 * StateMigration} upgrades earlier versions while they are decoded.
 */
public final class StateCodec {
  private static final byte FORMAT_VERSION = 3;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private static final JsonMapper MIGRATING_MAPPER =
      MAPPER.rebuild().addModule(StateMigration.createModule()).build();

  private StateCodec() {}

  public static byte[] encodeCommand(Command command) {
    return encodeValue(command);
  }

  public static Command decodeCommand(byte[] bytes) {
    return decodeValue(bytes, Command.class);
  }

  public static byte[] encodeSnapshot(Snapshot snapshot) {
    return encodeValue(snapshot);
  }

  public static Snapshot decodeSnapshot(byte[] bytes) {
    return decodeValue(bytes, Snapshot.class);
  }

  private static byte[] encodeValue(Object value) {
    byte[] json = MAPPER.writeValueAsBytes(value);
    byte[] bytes = new byte[json.length + 1];
    bytes[0] = FORMAT_VERSION;
    System.arraycopy(json, 0, bytes, 1, json.length);
    return bytes;
  }

  private static <T> T decodeValue(byte[] bytes, Class<T> type) {
    if (bytes.length == 0 || bytes[0] < 1 || bytes[0] > FORMAT_VERSION) {
      throw new MalformedDataException(
          "controller %s has format version %s, expected 1 to %d"
              .formatted(
                  type.getSimpleName(), bytes.length == 0 ? "none" : bytes[0], FORMAT_VERSION));
    }
    try {
      JsonMapper mapper = bytes[0] == FORMAT_VERSION ? MAPPER : MIGRATING_MAPPER;
      return mapper.readValue(bytes, 1, bytes.length - 1, type);
    } catch (JacksonException exception) {
      throw new MalformedDataException(
          "invalid controller %s: %s"
              .formatted(type.getSimpleName(), exception.getOriginalMessage()));
    }
  }
}
