package io.chainlog.http.api;

import io.chainlog.client.LogEntry;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.Json;
import io.chainlog.http.server.Parameters;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.Header;
import java.util.Base64;
import tools.jackson.core.JsonGenerator;

/**
 * How an entry's payload, key and header values are written in JSON. Neither form changes a byte.
 */
public enum PayloadEncoding {
  /** {@code payload} if it is UTF-8, otherwise {@code payload_base64}. */
  AUTO,
  BASE64;

  static PayloadEncoding getEncoding(Parameters parameters) {
    String name = parameters.hasParameter("encoding") ? parameters.getText("encoding") : "auto";
    return switch (name) {
      case "auto" -> AUTO;
      case "base64" -> BASE64;
      default ->
          throw HttpError.createInvalidArgument(
              "encoding must be auto or base64, got '" + name + "'");
    };
  }

  /** {@code json} must write bytes, not characters. */
  public void writeEntryFields(JsonGenerator json, LogEntry entry) {
    json.writeNumberProperty("offset", entry.getOffset());
    json.writeStringProperty("client_id", entry.getClientId());
    Json.writeRequestId(json, entry.getRequestId());
    json.writeNumberProperty("timestamp", entry.getTimestampMs());
    json.writeStringProperty("next_position", entry.getNextPosition().toString());
    EntryExtension extension = entry.getExtension();
    if (extension.hasProducerTimestamp()) {
      json.writeNumberProperty("producer_timestamp", extension.producerTimestampMs());
    }
    if (extension.key() != null) {
      writeBytes(json, "key", extension.key());
    }
    if (!extension.headers().isEmpty()) {
      json.writeArrayPropertyStart("headers");
      extension.headers().forEach(header -> writeHeader(json, header));
      json.writeEndArray();
    }
    if (extension.hasNullValue()) {
      json.writeBooleanProperty("null_value", true);
    }
    writeBytes(json, "payload", entry.getPayload());
  }

  private void writeHeader(JsonGenerator json, Header header) {
    json.writeStartObject().writeStringProperty("name", header.name());
    if (header.value() != null) {
      writeBytes(json, "value", header.value());
    }
    json.writeEndObject();
  }

  private void writeBytes(JsonGenerator json, String name, byte[] bytes) {
    if (this == BASE64 || !JsonText.tryWriteProperty(json, name, bytes)) {
      byte[] encoded = Base64.getEncoder().encode(bytes);
      json.writeName(name + "_base64").writeRawUTF8String(encoded, 0, encoded.length);
    }
  }
}
