package io.chainlog.controller.state;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.VersionCheck;
import io.chainlog.cluster.wire.VersionedJson;
import io.chainlog.protocol.MalformedDataException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes commands and snapshots as one byte with the {@link ClusterVersion}, followed by JSON.
 * {@link StateMigration} upgrades earlier formats while they are decoded.
 */
public final class StateCodec {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .addModule(VersionedJson.createWritingModule())
          .addModule(VersionedJson.createReadingModule())
          .build();

  private static final JsonMapper MIGRATING_MAPPER =
      MAPPER.rebuild().addModule(StateMigration.createModule()).build();

  private StateCodec() {}

  /** Throws {@link IllegalStateException} if {@code clusterVersion} lacks a part of the command. */
  public static byte[] encodeCommand(Command command, int clusterVersion) {
    return encodeValue(command, clusterVersion);
  }

  public static Command decodeCommand(byte[] bytes) {
    return decodeValue(bytes, Command.class);
  }

  public static byte[] encodeSnapshot(Snapshot snapshot) {
    return encodeValue(snapshot, ClusterVersion.decodeField(snapshot.clusterVersion()));
  }

  public static Snapshot decodeSnapshot(byte[] bytes) {
    return decodeValue(bytes, Snapshot.class);
  }

  private static byte[] encodeValue(Object value, int clusterVersion) {
    VersionCheck.Requirement unmet =
        clusterVersion == ClusterVersion.LATEST
            ? null
            : VersionCheck.findUnmetRequirement(value, clusterVersion);
    if (unmet != null) {
      throw new IllegalStateException(
          "%s needs clusterVersion=%d, but a %s is written at clusterVersion=%d"
              .formatted(
                  unmet.name(), unmet.version(), value.getClass().getSimpleName(), clusterVersion));
    }
    byte[] json = MAPPER.writeValueAsBytes(value);
    byte[] bytes = new byte[json.length + 1];
    bytes[0] = (byte) clusterVersion;
    System.arraycopy(json, 0, bytes, 1, json.length);
    return bytes;
  }

  private static <T> T decodeValue(byte[] bytes, Class<T> type) {
    if (bytes.length == 0 || bytes[0] < 1 || bytes[0] > ClusterVersion.LATEST) {
      throw new MalformedDataException(
          "controller %s has format version %s, expected 1 to %d"
              .formatted(
                  type.getSimpleName(),
                  bytes.length == 0 ? "none" : bytes[0],
                  ClusterVersion.LATEST));
    }
    try {
      JsonMapper mapper = bytes[0] >= ClusterVersion.OLDEST ? MAPPER : MIGRATING_MAPPER;
      return mapper.readValue(bytes, 1, bytes.length - 1, type);
    } catch (JacksonException exception) {
      throw new MalformedDataException(
          "invalid controller %s: %s"
              .formatted(type.getSimpleName(), exception.getOriginalMessage()));
    }
  }
}
