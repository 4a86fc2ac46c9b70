package io.chainlog.kafka.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Kafka's request and response frames, after their length field. */
final class KafkaCodec {
  static final int LENGTH_BYTES = 4;

  record DecodedRequest(RequestHeaderData header, ApiMessage body) {
    boolean expectsResponse() {
      return !(body instanceof ProduceRequestData produce && produce.acks() == 0);
    }
  }

  private KafkaCodec() {}

  /**
   * Throws a {@link RuntimeException} for a malformed frame. Lengths are checked before allocation.
   */
  static DecodedRequest decodeRequest(ByteBuffer frame) {
    ApiKeys key = ApiKeys.forId(frame.getShort(0));
    short version = frame.getShort(2);
    var input = new BoundedReader(frame);
    var header = new RequestHeaderData(input, key.requestHeaderVersion(version));
    ApiMessage body = key.messageType.newRequest();
    body.read(input, version);
    return new DecodedRequest(header, body);
  }

  /** Returns a whole frame, with its length field. */
  static ByteBuf encodeResponse(
      RequestHeaderData request, ApiMessage body, ByteBufAllocator allocator) {
    short version = request.requestApiVersion();
    short headerVersion = ApiKeys.forId(request.requestApiKey()).responseHeaderVersion(version);
    var header = new ResponseHeaderData().setCorrelationId(request.correlationId());
    var cache = new ObjectSerializationCache();
    int byteCount = header.size(cache, headerVersion) + body.size(cache, version);
    ByteBuf frame = allocator.directBuffer(LENGTH_BYTES + byteCount).writeInt(byteCount);
    var output = new ByteBufferAccessor(frame.nioBuffer(LENGTH_BYTES, byteCount));
    header.write(output, cache, headerVersion);
    body.write(output, cache, version);
    return frame.writerIndex(LENGTH_BYTES + byteCount);
  }
}
