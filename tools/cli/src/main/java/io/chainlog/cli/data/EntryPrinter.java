package io.chainlog.cli.data;

import io.chainlog.cli.support.StandardOutput;
import io.chainlog.client.LogEntry;
import io.chainlog.http.api.PayloadEncoding;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Prints entries as JSON, one a line. A payload that is not UTF-8 is printed in Base64. */
final class EntryPrinter {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Entry(long offset, String clientId, long requestId, long timestampMs, byte[] payload) {}

  private final JsonLineWriter writer;

  EntryPrinter(StandardOutput output) {
    writer = new JsonLineWriter(output);
  }

  void printEntry(LogEntry entry) {
    printEntry(
        new Entry(
            entry.getOffset(),
            entry.getClientId(),
            entry.getRequestId(),
            entry.getTimestampMs(),
            entry.getPayload()),
        _ -> {});
  }

  void printEntry(Entry entry, Consumer<JsonGenerator> leadingProperties) {
    writer.writeObject(
        json -> {
          leadingProperties.accept(json);
          json.writeNumberProperty("offset", entry.offset())
              .writeStringProperty("client_id", entry.clientId())
              .writeNumberProperty("request_id", entry.requestId())
              .writeStringProperty("request_id_text", Long.toString(entry.requestId()))
              .writeNumberProperty("timestamp", entry.timestampMs());
          PayloadEncoding.AUTO.writePayload(json, entry.payload());
        });
  }
}
