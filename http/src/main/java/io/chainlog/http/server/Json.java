package io.chainlog.http.server;

import io.chainlog.protocol.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** Streaming JSON on Netty buffers. */
public final class Json {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private Json() {}

  public static JsonParser createParser(byte[] input) {
    return FACTORY.createParser(ObjectReadContext.empty(), input);
  }

  /** Appends one object with the given fields, and a line feed. */
  public static ByteBuf writeLine(ByteBuf output, Consumer<JsonGenerator> fieldWriter) {
    OutputStream stream = new ByteBufOutputStream(output);
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), stream)) {
      json.writeStartObject();
      fieldWriter.accept(json);
      json.writeEndObject();
    }
    return output.writeByte('\n');
  }

  public static void writeErrorFields(JsonGenerator json, ErrorCode code, String message) {
    json.writeStringProperty("error", code.name());
    json.writeStringProperty("message", message);
    json.writeBooleanProperty("retryable", code.isRetryable());
  }
}
