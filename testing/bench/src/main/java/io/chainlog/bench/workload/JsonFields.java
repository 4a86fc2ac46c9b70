package io.chainlog.bench.workload;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Typed access to one JSON object. Every error names the full key and the offending value. */
final class JsonFields {
  private final String path;
  private final JsonNode object;
  private final Set<String> knownKeys = new LinkedHashSet<>();

  private JsonFields(String path, JsonNode object) {
    this.path = path;
    this.object = object;
  }

  /** Runs {@code reader}, then refuses every key that it did not ask for. */
  static <T> T readObject(String path, JsonNode object, Function<JsonFields, T> reader) {
    if (!object.isObject()) {
      throw createError(path.isEmpty() ? "workload" : path, object, "an object");
    }
    var fields = new JsonFields(path, object);
    T result = reader.apply(fields);
    for (String key : object.propertyNames()) {
      if (!fields.knownKeys.contains(key)) {
        throw new IllegalArgumentException(
            "unknown key %s; the keys here are %s"
                .formatted(fields.getPath(key).replaceAll("\\p{Cntrl}", "?"), fields.knownKeys));
      }
    }
    return result;
  }

  <T> T readObject(String key, Function<JsonFields, T> reader) {
    JsonNode value = findValue(key);
    return readObject(
        getPath(key), value == null ? JsonMapper.shared().createObjectNode() : value, reader);
  }

  <T> List<T> readObjects(String key, Function<JsonFields, T> reader) {
    JsonNode value = findValue(key);
    if (value == null) {
      return List.of();
    }
    require(key, value.isArray(), "a list");
    return IntStream.range(0, value.size())
        .mapToObj(index -> readObject(getPath(key) + "[" + index + "]", value.get(index), reader))
        .toList();
  }

  /** Returns null if the key is absent or null. */
  @Nullable JsonNode findValue(String key) {
    knownKeys.add(key);
    JsonNode value = object.get(key);
    return value == null || value.isNull() ? null : value;
  }

  @Nullable Double findNumber(String key, double min, double max) {
    JsonNode value = findValue(key);
    if (value == null) {
      return null;
    }
    require(
        key,
        value.isNumber() && value.doubleValue() >= min && value.doubleValue() <= max,
        "a number from %s to %s".formatted(formatNumber(min), formatNumber(max)));
    return value.doubleValue();
  }

  double getNumber(String key, double defaultValue, double min, double max) {
    return Objects.requireNonNullElse(findNumber(key, min, max), defaultValue);
  }

  double getRequiredNumber(String key, double min, double max) {
    require(key, findValue(key) != null, "a number");
    return getNumber(key, 0, min, max);
  }

  long getLong(String key, long defaultValue, long min, long max) {
    JsonNode value = findValue(key);
    String expected = "an integer from %d to %d".formatted(min, max);
    if (value != null) {
      require(key, value.canConvertToExactIntegral() && value.canConvertToLong(), expected);
    }
    long result = value == null ? defaultValue : value.longValue();
    require(key, result >= min && result <= max, expected);
    return result;
  }

  int getInt(String key, int defaultValue, int min, int max) {
    return (int) getLong(key, defaultValue, min, max);
  }

  boolean getBoolean(String key, boolean defaultValue) {
    JsonNode value = findValue(key);
    require(key, value == null || value.isBoolean(), "true or false");
    return value == null ? defaultValue : value.booleanValue();
  }

  String getString(String key, String defaultValue) {
    JsonNode value = findValue(key);
    require(key, value == null || value.isString(), "a string");
    return value == null ? defaultValue : value.stringValue();
  }

  /** Accepts one string or a non-empty list of strings. */
  List<String> getStrings(String key, List<String> defaultValues) {
    JsonNode value = findValue(key);
    if (value == null) {
      return defaultValues;
    }
    List<JsonNode> items = value.isArray() ? value.valueStream().toList() : List.of(value);
    require(
        key,
        !items.isEmpty() && items.stream().allMatch(JsonNode::isString),
        "a string or a non-empty list of strings");
    return items.stream().map(JsonNode::stringValue).toList();
  }

  <E extends Enum<E>> E getEnum(String key, E defaultValue) {
    return parseEnum(
        key, getString(key, formatKey(defaultValue)), defaultValue.getDeclaringClass());
  }

  <E extends Enum<E>> E parseEnum(String key, String text, Class<E> type) {
    List<String> names = Arrays.stream(type.getEnumConstants()).map(JsonFields::formatKey).toList();
    require(key, names.contains(text), "one of " + names);
    return type.getEnumConstants()[names.indexOf(text)];
  }

  void require(String key, boolean condition, String expected) {
    if (!condition) {
      throw createError(getPath(key), object.get(key), expected);
    }
  }

  static String formatKey(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private String getPath(String key) {
    return path.isEmpty() ? key : path + "." + key;
  }

  private static String formatNumber(double number) {
    return number == Math.rint(number) ? Long.toString((long) number) : Double.toString(number);
  }

  private static IllegalArgumentException createError(
      String path, @Nullable JsonNode value, String expected) {
    String found = value == null || value.isMissingNode() ? "omitted" : value.toString();
    return new IllegalArgumentException("%s is %s; expected %s".formatted(path, found, expected));
  }
}
