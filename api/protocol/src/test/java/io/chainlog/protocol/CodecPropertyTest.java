package io.chainlog.protocol;

import static io.chainlog.protocol.MessageSamples.encodeFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CodecPropertyTest {
  @Example
  void samplesCoverEveryMessageType() {
    var samples = new MessageSamples(1);

    assertThat(samples.createRequests().stream().<Class<?>>map(Object::getClass))
        .containsAll(Arrays.stream(Request.class.getClasses()).filter(Class::isRecord).toList());
    assertThat(samples.createResponses().stream().<Class<?>>map(Object::getClass))
        .containsAll(List.of(Response.class.getClasses()));
  }

  @Property(seed = "1", tries = 200)
  void decodesEveryMessageFromAStreamOfFrames(@ForAll long seed) {
    var samples = new MessageSamples(seed);
    List<Request> requests = samples.createRequests();
    List<Response> responses = samples.createResponses();
    ByteBuf stream = Unpooled.buffer();
    requests.forEach(request -> RequestCodec.encodeRequest(request, stream));
    responses.forEach(response -> ResponseCodec.encodeResponse(response, stream));

    for (Request request : requests) {
      assertThat(RequestCodec.decodeRequest(stream, FrameFormat.findFrameBytes(stream, 9999)))
          .usingRecursiveComparison()
          .withStrictTypeChecking()
          .isEqualTo(request);
    }
    for (Response response : responses) {
      assertThat(ResponseCodec.decodeResponse(stream, FrameFormat.findFrameBytes(stream, 9999)))
          .usingRecursiveComparison()
          .withStrictTypeChecking()
          .isEqualTo(response);
    }
    assertThat(stream.readableBytes()).isZero();
  }

  @Property(seed = "2", tries = 5)
  void waitsForAPartialFrameAndRejectsAShortOrLongOne(@ForAll long seed) {
    for (byte[] frame : new MessageSamples(seed).createFrames().toList()) {
      for (int length = 0; length <= frame.length + 1; length++) {
        ByteBuf input = Unpooled.wrappedBuffer(Arrays.copyOf(frame, length));
        int frameBytes = length;
        assertThat(FrameFormat.findFrameBytes(input, 9999))
            .isEqualTo(length < frame.length ? -1 : frame.length);
        if (length != frame.length && length != findLengthWithoutOptions(frame)) {
          assertThatThrownBy(() -> RequestCodec.decodeRequest(input.duplicate(), frameBytes))
              .isInstanceOf(MalformedDataException.class);
          assertThatThrownBy(() -> ResponseCodec.decodeResponse(input, frameBytes))
              .isInstanceOf(MalformedDataException.class);
        }
      }
    }
  }

  @Property(seed = "3")
  void decodesOrRejectsMutatedFrames(@ForAll long seed) {
    var random = new Random(seed);
    for (byte[] frame : new MessageSamples(seed).createFrames().toList()) {
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      CodecFuzzTest.checkBytes(frame);
    }
  }

  @Property(seed = "4")
  void rejectsABatchWithAnyFlippedBit(@ForAll long seed) {
    var random = new Random(seed);
    byte[] bytes = new MessageSamples(seed).createBatch().getBytes();
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));

    assertThatThrownBy(() -> RecordBatch.parseBatch(bytes))
        .isInstanceOf(MalformedDataException.class);
  }

  @Example
  void encodesAGapOfAnyLengthInOneHeader() {
    for (long count : new long[] {1, Integer.MAX_VALUE, 1L << 31, 1L << 32, Long.MAX_VALUE - 5}) {
      byte[] bytes = RecordBatch.createGap(count, 1, 5, 0).getBytes();
      RecordBatch gap = RecordBatch.parseBatch(bytes);

      assertThat(gap.isGap() && !gap.isMarker()).isTrue();
      assertThat(gap.getEndOffset()).isEqualTo(5 + count);
      assertThat(bytes).hasSize(RecordBatch.HEADER_BYTES);
      // Release 1.1.0 reads only the version 2.
      assertThat(BigEndian.getInt(bytes, 8) == 2).isEqualTo(count <= Integer.MAX_VALUE);
    }
  }

  @Example
  void rejectsHugeLengthsBeforeItWaitsOrAllocates() {
    for (int length : new int[] {-1, 4, 9999, Integer.MAX_VALUE}) {
      assertThatThrownBy(() -> FrameFormat.findFrameBytes(Unpooled.copyInt(length), 9999))
          .isInstanceOf(MalformedDataException.class);
    }
    ByteBuf frame = Unpooled.wrappedBuffer(encodeFrame(new Request.GetTopic(1, "t")));
    frame.setInt(FrameFormat.HEADER_BYTES, Integer.MAX_VALUE);

    assertThatThrownBy(() -> RequestCodec.decodeRequest(frame, frame.readableBytes()))
        .hasMessageContaining("length=2147483647");
  }

  /** A Topic frame is also complete without its trailing field. */
  private static int findLengthWithoutOptions(byte[] frame) {
    int topicType = 67;
    return frame[FrameFormat.TYPE_INDEX] == topicType
        ? frame.length - Byte.BYTES - Long.BYTES
        : frame.length;
  }
}
