package io.chainlog.cli.data;

import io.chainlog.cli.support.StandardOutput;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Streams JSON objects, one a line, without the startup and per-object cost of data binding. */
final class JsonLineWriter {
  private final StandardOutput output;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private final JsonGenerator generator =
      JsonFactory.builder()
          .rootValueSeparator("")
          .build()
          .createGenerator(ObjectWriteContext.empty(), line);

  JsonLineWriter(StandardOutput output) {
    this.output = output;
  }

  synchronized void writeObject(Consumer<JsonGenerator> propertyWriter) {
    generator.writeStartObject();
    propertyWriter.accept(generator);
    generator.writeEndObject();
    generator.flush();
    output.writeLine(ByteBuffer.wrap(line.toByteArray()));
    line.reset();
  }
}
