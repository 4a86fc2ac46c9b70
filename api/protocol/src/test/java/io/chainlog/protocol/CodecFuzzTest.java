package io.chainlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.Unpooled;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class CodecFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    var samples = new MessageSamples(1);
    return Stream.concat(samples.createFrames(), Stream.of(samples.createBatch().getBytes()))
        .map(bytes -> Arguments.of((Object) bytes));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyBytes(byte[] bytes) {
    if (bytes != null) {
      checkBytes(bytes);
    }
  }

  static void checkBytes(byte[] bytes) {
    checkDecoder(
        bytes, () -> RequestCodec.decodeRequest(Unpooled.wrappedBuffer(bytes), bytes.length));
    checkDecoder(
        bytes, () -> ResponseCodec.decodeResponse(Unpooled.wrappedBuffer(bytes), bytes.length));
    if (bytes.length >= RecordBatch.HEADER_BYTES) {
      checkBatch(bytes.clone());
    }
  }

  private static void checkDecoder(byte[] frame, Supplier<Object> decoder) {
    try {
      assertThat(MessageSamples.encodeFrame(decoder.get())).hasSameSizeAs(frame);
    } catch (MalformedDataException expected) {
      // The only permitted failure.
    }
  }

  /** Corrects the length and checksum, which would otherwise hide the rest of the parser. */
  private static void checkBatch(byte[] bytes) {
    BigEndian.putInt(bytes, 0, bytes.length);
    BigEndian.putInt(bytes, 4, BigEndian.computeCrc32c(bytes, 8, bytes.length - 8));
    try {
      RecordBatch batch = RecordBatch.parseBatch(bytes);
      assertThat(batch.findEntryIndex(batch.getFirstOffset() + batch.getEntryCount()))
          .isEqualTo(bytes.length);
    } catch (MalformedDataException expected) {
      // The only permitted failure.
    }
  }
}
