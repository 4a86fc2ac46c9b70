package io.chainlog.http.api;

import io.chainlog.client.LogEntry;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.Json;
import io.chainlog.http.server.Parameters;
import java.util.Base64;
import tools.jackson.core.JsonGenerator;

/** How an entry's payload is written in JSON. Neither form changes a byte. */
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

  void writeEntryFields(JsonGenerator json, LogEntry entry) {
    json.writeNumberProperty("offset", entry.getOffset());
    json.writeStringProperty("client_id", entry.getClientId());
    Json.writeRequestId(json, entry.getRequestId());
    json.writeNumberProperty("timestamp", entry.getTimestampMs());
    writePayload(json, entry.getPayload());
  }

  /** {@code json} must write bytes, not characters. */
  public void writePayload(JsonGenerator json, byte[] payload) {
    if (this == BASE64 || !JsonText.tryWriteProperty(json, "payload", payload)) {
      byte[] encoded = Base64.getEncoder().encode(payload);
      json.writeName("payload_base64").writeRawUTF8String(encoded, 0, encoded.length);
    }
  }
}
