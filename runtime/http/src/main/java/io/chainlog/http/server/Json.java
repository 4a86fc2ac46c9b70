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
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .rootValueSeparator("")
          .build();

  private Json() {}

  public static JsonParser createParser(byte[] input) {
    return FACTORY.createParser(ObjectReadContext.empty(), input);
  }

  /** Returns a generator whose output is complete in {@code output} once it is closed. */
  public static JsonGenerator createGenerator(ByteBuf output) {
    OutputStream stream = new ByteBufOutputStream(output);
    return FACTORY.createGenerator(ObjectWriteContext.empty(), stream);
  }

  /** Appends one object with the given fields, and a line feed. */
  public static ByteBuf writeLine(ByteBuf output, Consumer<JsonGenerator> fieldWriter) {
    try (JsonGenerator json = createGenerator(output)) {
      writeLine(json, fieldWriter);
    }
    return output;
  }

  public static void writeLine(JsonGenerator json, Consumer<JsonGenerator> fieldWriter) {
    json.writeStartObject();
    fieldWriter.accept(json);
    json.writeEndObject().writeRaw('\n');
  }

  public static void writeErrorFields(JsonGenerator json, ErrorCode code, String message) {
    json.writeStringProperty("error", code.name());
    json.writeStringProperty("message", message);
    json.writeBooleanProperty("retryable", code.isRetryable());
  }

  /** JavaScript and jq round numbers above 2^53, so the id is also written as a decimal string. */
  public static void writeRequestId(JsonGenerator json, long requestId) {
    json.writeNumberProperty("request_id", requestId);
    json.writeStringProperty("request_id_text", Long.toString(requestId));
  }
}
