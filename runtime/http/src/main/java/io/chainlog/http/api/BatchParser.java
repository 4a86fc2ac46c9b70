package io.chainlog.http.api;

import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.Json;
import io.chainlog.http.server.Parameters;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.Header;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses the body of a batch append: one JSON object for each entry. */
final class BatchParser {
  static final int MAX_ENTRY_COUNT = 10_000;

  private BatchParser() {}

  /** Returns all entries, or throws {@link HttpError} with the line of the first error. */
  static List<NewEntry> parseBatch(
      byte[] body, String topic, @Nullable Destination defaultDestination) {
    var entries = new ArrayList<NewEntry>();
    try (JsonParser parser = Json.createParser(body)) {
      // The parser notices a truncated entry only on a later line.
      Integer entryLineNumber = null;
      try {
        while (parser.nextToken() != null) {
          entryLineNumber = parser.currentTokenLocation().getLineNr();
          if (entries.size() == MAX_ENTRY_COUNT) {
            throw HttpError.createInvalidArgument(
                "a batch has at most " + MAX_ENTRY_COUNT + " entries");
          }
          entries.add(parseEntry(parser, topic, defaultDestination));
          entryLineNumber = null;
        }
      } catch (JacksonException | HttpError error) {
        String reason =
            error instanceof JacksonException syntax
                ? syntax.getOriginalMessage()
                : error.getMessage();
        throw HttpError.createInvalidArgument(
            "line "
                + Objects.requireNonNullElse(entryLineNumber, parser.currentLocation().getLineNr())
                + ": "
                + reason);
      }
    } catch (JacksonException error) {
      throw HttpError.createInvalidArgument("the body is not JSON: " + error.getOriginalMessage());
    }
    return entries;
  }

  private static NewEntry parseEntry(
      JsonParser parser, String topic, @Nullable Destination defaultDestination) {
    checkToken(parser, JsonToken.START_OBJECT, "an entry must be a JSON object");
    Destination destination = null;
    long requestId = -1;
    byte[] payload = null;
    List<Header> headers = List.of();
    long timestampMs = EntryExtension.NO_TIMESTAMP;
    for (String field = parser.nextName(); field != null; field = parser.nextName()) {
      parser.nextToken();
      switch (field) {
        case "request_id", "request_id_text" -> {
          long value = readNumber(parser, Long.MAX_VALUE);
          if (requestId >= 0 && requestId != value) {
            throw HttpError.createInvalidArgument(
                "request_id and request_id_text differ: %d and %d".formatted(requestId, value));
          }
          requestId = value;
        }
        case "log", "key", "key_base64" -> {
          checkAbsent(destination, "log and key");
          destination =
              field.equals("log")
                  ? new LogName(topic, (int) readNumber(parser, Integer.MAX_VALUE))
                  : Destination.ofKey(topic, readBytes(parser));
        }
        case "payload", "payload_base64" -> {
          checkAbsent(payload, "payload and payload_base64");
          payload = readBytes(parser);
        }
        case "producer_timestamp" -> timestampMs = readNumber(parser, Long.MAX_VALUE);
        case "headers" -> headers = parseHeaders(parser);
        default -> throw HttpError.createInvalidArgument("unknown field '%.40s'".formatted(field));
      }
    }
    destination = destination != null ? destination : defaultDestination;
    if (destination == null || requestId < 0 || payload == null) {
      throw HttpError.createInvalidArgument(
          "an entry needs request_id, payload or payload_base64, and log or key");
    }
    NewEntry entry =
        NewEntry.of(destination, payload).withRequestId(requestId).withHeaders(headers);
    return timestampMs == EntryExtension.NO_TIMESTAMP
        ? entry
        : entry.withProducerTimestampMs(timestampMs);
  }

  private static List<Header> parseHeaders(JsonParser parser) {
    checkToken(
        parser, JsonToken.START_ARRAY, "headers must be an array of objects with name and value");
    var headers = new ArrayList<Header>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      headers.add(parseHeader(parser));
    }
    return headers;
  }

  private static Header parseHeader(JsonParser parser) {
    checkToken(parser, JsonToken.START_OBJECT, "a header must be a JSON object");
    String name = null;
    byte[] value = null;
    for (String field = parser.nextName(); field != null; field = parser.nextName()) {
      parser.nextToken();
      switch (field) {
        case "name" -> name = new String(readText(parser), StandardCharsets.UTF_8);
        case "value", "value_base64" -> {
          checkAbsent(value, "value and value_base64");
          value = readBytes(parser);
        }
        default ->
            throw HttpError.createInvalidArgument("unknown header field '%.40s'".formatted(field));
      }
    }
    if (name == null) {
      throw HttpError.createInvalidArgument("a header needs a name");
    }
    return new Header(name, value);
  }

  /** Reads text, or Base64 if the field's name says so. */
  private static byte[] readBytes(JsonParser parser) {
    checkString(parser);
    return parser.currentName().endsWith("_base64") ? parser.getBinaryValue() : readText(parser);
  }

  /** A string is accepted because JavaScript cannot write every 64-bit integer as a number. */
  private static long readNumber(JsonParser parser, long maximum) {
    return Parameters.parseNumber(parser.currentName(), parser.getString(), 0, maximum);
  }

  private static byte[] readText(JsonParser parser) {
    checkString(parser);
    String text = parser.getString();
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    // Encoding replaces an unpaired surrogate, which would change the payload silently.
    if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
      throw HttpError.createInvalidArgument(parser.currentName() + " has an unpaired surrogate");
    }
    return bytes;
  }

  private static void checkString(JsonParser parser) {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw HttpError.createInvalidArgument(parser.currentName() + " must be a string");
    }
  }

  private static void checkToken(JsonParser parser, JsonToken expected, String message) {
    if (parser.currentToken() != expected) {
      throw HttpError.createInvalidArgument(message);
    }
  }

  private static void checkAbsent(@Nullable Object earlierValue, String fields) {
    if (earlierValue != null) {
      throw HttpError.createInvalidArgument(fields + " exclude each other");
    }
  }
}
