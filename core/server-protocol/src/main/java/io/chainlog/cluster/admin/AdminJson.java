package io.chainlog.cluster.admin;

import io.chainlog.protocol.MalformedDataException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON form of admin requests, responses and status records. Keys are in snake case. */
public final class AdminJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  private AdminJson() {}

  /** Encodes any record of this package. */
  public static String encodeJson(Object value) {
    return MAPPER.writeValueAsString(value);
  }

  /** Decodes a request, or throws {@link MalformedDataException}. */
  public static AdminRequest decodeRequest(String json) {
    return decodeJson(json, AdminRequest.class);
  }

  /** Decodes a response, or throws {@link MalformedDataException}. */
  public static AdminResponse decodeResponse(String json) {
    return decodeJson(json, AdminResponse.class);
  }

  private static <T> T decodeJson(String json, Class<T> type) {
    T value;
    try {
      value = MAPPER.readValue(json, type);
    } catch (JacksonException exception) {
      throw new MalformedDataException(
          "invalid %s: %s".formatted(type.getSimpleName(), exception.getOriginalMessage()));
    }
    if (value == null) {
      throw new MalformedDataException("invalid %s: null".formatted(type.getSimpleName()));
    }
    return value;
  }
}
