package io.chainlog.cli.data;

import io.chainlog.cli.support.StandardOutput;
import io.chainlog.client.LogEntry;
import io.chainlog.http.api.PayloadEncoding;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Prints entries as JSON, one a line. A payload that is not UTF-8 is printed in Base64. */
final class EntryPrinter {

  private final JsonLineWriter writer;

  EntryPrinter(StandardOutput output) {
    writer = new JsonLineWriter(output);
  }

  void printEntry(LogEntry entry) {
    printEntry(entry, _ -> {});
  }

  void printEntry(LogEntry entry, int logIndex) {
    printEntry(entry, json -> json.writeNumberProperty("log", logIndex));
  }

  void printEntry(LogEntry entry, Consumer<JsonGenerator> leadingProperties) {
    writer.writeObject(
        json -> {
          leadingProperties.accept(json);
          PayloadEncoding.AUTO.writeEntryFields(json, entry);
        });
  }
}
