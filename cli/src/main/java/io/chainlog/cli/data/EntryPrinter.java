package io.chainlog.cli.data;

import io.chainlog.cli.support.StandardOutput;
import io.chainlog.client.LogEntry;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Prints entries, one a line. */
final class EntryPrinter {
  private EntryPrinter() {}

  static Consumer<LogEntry> createPrinter(StandardOutput output, boolean isJson) {
    if (!isJson) {
      return entry -> output.writeLine(entry.getPayloadBuffer());
    }
    var writer = new JsonLineWriter(output);
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    return entry ->
        writer.writeObject(
            json -> {
              json.writeNumberProperty("offset", entry.getOffset())
                  .writeStringProperty("client_id", entry.getClientId())
                  .writeNumberProperty("request_id", entry.getRequestId())
                  .writeNumberProperty("timestamp", entry.getTimestampMs());
              writePayload(json, decoder, entry.getPayload());
            });
  }

  private static void writePayload(JsonGenerator json, CharsetDecoder decoder, byte[] payload) {
    try {
      String text = decoder.decode(ByteBuffer.wrap(payload)).toString();
      json.writeStringProperty("payload", text);
    } catch (CharacterCodingException _) {
      json.writeBinaryProperty("payload_base64", payload);
    }
  }
}
