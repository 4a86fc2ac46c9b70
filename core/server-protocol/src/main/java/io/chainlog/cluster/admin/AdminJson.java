package io.chainlog.cluster.admin;

import com.fasterxml.jackson.annotation.Nulls;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.wire.VersionedJson;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.TopicNames;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of admin requests, responses and status records. Keys are in snake case. */
public final class AdminJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .annotationIntrospector(new NullableIntrospector())
          .changeDefaultNullHandling(handling -> handling.withContentNulls(Nulls.FAIL))
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .addModule(VersionedJson.createReadingModule())
          .build();

  /** An earlier release refuses a request with an unknown key, but ignores one in a response. */
  private static final JsonMapper REQUEST_MAPPER =
      MAPPER.rebuild().addModule(VersionedJson.createWritingModule()).build();

  private AdminJson() {}

  /** Encodes any record of this package. */
  public static String encodeJson(Object value) {
    return (value instanceof AdminRequest ? REQUEST_MAPPER : MAPPER).writeValueAsString(value);
  }

  /** Decodes a request, or throws {@link MalformedDataException}. */
  public static AdminRequest decodeRequest(String json) {
    ObjectNode request = decodeJson(json, ObjectNode.class);
    // Release 1.0.0 did not have these keys.
    if (request.has("min_resume_offset")) {
      request.putIfAbsent("max_lost_entries", request.numberNode(0));
      request.putIfAbsent("preview_revision", request.numberNode(0));
    }
    if (request.path("type").asString("").equals("AdoptNodeState")) {
      request.putIfAbsent("trusted_nodes", request.arrayNode());
    }
    AdminRequest decoded = decodeJson(request.toString(), AdminRequest.class);
    // A misspelled key of the condition would make the change unconditional.
    request.remove(MAPPER.valueToTree(decoded).propertyNames());
    request.remove(MAPPER.valueToTree(AdminCondition.NONE).propertyNames());
    if (!request.isEmpty()) {
      throw new MalformedDataException(
          "invalid AdminRequest: unknown keys %.200s"
              .formatted(encodeJson(request.propertyNames())));
    }
    return decoded;
  }

  /** Decodes a response, or throws {@link MalformedDataException}. */
  public static AdminResponse decodeResponse(String json) {
    return decodeJson(json, AdminResponse.class);
  }

  /** Decodes a topic's settings, or throws {@link MalformedDataException}. */
  public static TopicDescriptor decodeTopic(String json) {
    return decodeJson(json, TopicDescriptor.class);
  }

  private static <T> T decodeJson(String json, Class<T> type) {
    T value;
    try {
      JsonNode tree = MAPPER.readTree(json);
      // Release 1.0.0 sends no key hash and no preview flag.
      if (tree instanceof ObjectNode object
          && object.path("type").asString("").equals("CreateTopic")) {
        object.putIfAbsent("key_hash", MAPPER.valueToTree(KeyHashType.DEFAULT));
        object.putIfAbsent("preview", object.booleanNode(false));
      }
      value = MAPPER.treeToValue(tree, type);
    } catch (JacksonException exception) {
      throw new MalformedDataException(
          "invalid %s: %s".formatted(type.getSimpleName(), exception.getOriginalMessage()));
    }
    if (value == null) {
      throw new MalformedDataException("invalid %s: null".formatted(type.getSimpleName()));
    }
    return value;
  }

  /** Encodes a request together with the keys of its condition. */
  public static String encodeRequest(AdminRequest request, AdminCondition condition) {
    ObjectNode object = REQUEST_MAPPER.valueToTree(request);
    return object.setAll(MAPPER.<ObjectNode>valueToTree(condition)).toString();
  }

  /** Decodes the condition in the JSON of a request, or throws {@link MalformedDataException}. */
  public static AdminCondition decodeCondition(String json) {
    try {
      return MAPPER
          .readerFor(AdminCondition.class)
          .withoutFeatures(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .readValue(json);
    } catch (JacksonException exception) {
      throw new MalformedDataException("invalid AdminRequest: " + exception.getOriginalMessage());
    }
  }

  /** Returns the {@link AdminChange#subject} of a request. */
  public static String formatSubject(AdminRequest request) {
    ObjectNode object = MAPPER.valueToTree(request);
    if (request instanceof AdminRequest.TrimCheckpoints) {
      object.put("topic", TopicNames.CHECKPOINTS);
    }
    if (object.has("topic")) {
      return "topic/%s/%s"
          .formatted(
              object.get("topic").asString(), object.has("log") ? object.get("log") + "/" : "");
    }
    if (object.has("site")) {
      return "site/%s/".formatted(object.get("site").asString());
    }
    if (!object.path("rack").asString("").isEmpty()) {
      return "rack/%s/".formatted(object.get("rack").asString());
    }
    return object.has("node")
        ? "node/%s/".formatted(object.get("node").asString())
        : object.get("type").asString() + "/";
  }
}
