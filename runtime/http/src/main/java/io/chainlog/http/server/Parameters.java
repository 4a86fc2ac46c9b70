package io.chainlog.http.server;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The path and query parameters of a request. Every getter throws {@link HttpError}. */
public final class Parameters {
  /** One character for each byte, so that a key may be any bytes. */
  private static final String REPEATABLE_NAME = "header";

  private final Map<String, String> values;
  private Map<String, List<String>> query = Map.of();

  private Parameters(Map<String, String> values) {
    this.values = values;
  }

  static QueryStringDecoder decodeUri(String uri) {
    return new QueryStringDecoder(uri, StandardCharsets.ISO_8859_1, true, 1024, true);
  }

  /** Returns the path parameters if {@code path} matches the route. */
  static Optional<Parameters> matchPath(Route route, String[] path) {
    String[] pattern = route.pathPattern().split("/", -1);
    if (pattern.length != path.length) {
      return Optional.empty();
    }
    var values = new HashMap<String, String>();
    for (int index = 0; index < pattern.length; index++) {
      if (pattern[index].startsWith("{")) {
        values.put(pattern[index].substring(1, pattern[index].length() - 1), path[index]);
      } else if (!pattern[index].equals(path[index])) {
        return Optional.empty();
      }
    }
    return Optional.of(new Parameters(values));
  }

  void addQuery(Map<String, List<String>> query, List<String> allowedNames) {
    this.query = query;
    query.forEach(
        (name, occurrences) -> {
          if (!allowedNames.contains(name)) {
            throw HttpError.createInvalidArgument(
                "unknown parameter '%s', expected one of %s".formatted(name, allowedNames));
          }
          if (occurrences.size() > 1 && !name.equals(REPEATABLE_NAME)) {
            throw HttpError.createInvalidArgument("parameter '" + name + "' is repeated");
          }
          values.put(name, occurrences.getFirst());
        });
  }

  public boolean hasParameter(String name) {
    return values.containsKey(name);
  }

  public byte[] getBytes(String name) {
    String value = values.get(name);
    if (value == null) {
      throw HttpError.createInvalidArgument("parameter '" + name + "' is required");
    }
    return value.getBytes(StandardCharsets.ISO_8859_1);
  }

  public String getText(String name) {
    return decodeText(name, getBytes(name));
  }

  /** Returns every value of a query parameter, in order. */
  public List<String> getRepeatedText(String name) {
    return query.getOrDefault(name, List.of()).stream()
        .map(value -> decodeText(name, value.getBytes(StandardCharsets.ISO_8859_1)))
        .toList();
  }

  private static String decodeText(String name, byte[] bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw HttpError.createInvalidArgument("parameter '" + name + "' is not UTF-8");
    }
  }

  public long getNumber(String name, long minimum, long maximum) {
    return parseNumber(name, getText(name), minimum, maximum);
  }

  /** Parses a decimal integer within inclusive bounds. */
  public static long parseNumber(String name, String text, long minimum, long maximum) {
    try {
      long value = Long.parseLong(text);
      if (value >= minimum && value <= maximum) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Reported below, with the valid range.
    }
    throw HttpError.createInvalidArgument(
        "%s must be an integer from %d to %d, got '%.40s'".formatted(name, minimum, maximum, text));
  }
}
