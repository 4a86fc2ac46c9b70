package io.chainlog.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.wire.RandomMessages;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ControlCodecTest {
  static final List<ControlMessage> MESSAGES =
      LongStream.range(0, 25)
          .mapToObj(seed -> RandomMessages.createMessages(ControlMessage.class, seed))
          .flatMap(List::stream)
          .toList();

  /** Returns the frame without its length field. */
  static byte[] encodeBody(ControlMessage message) {
    return ByteBufUtil.getBytes(
        ControlCodec.encodeMessage(message, Unpooled.buffer()).skipBytes(Integer.BYTES));
  }

  static ControlMessage decodeBody(byte[] body) {
    ByteBuf frame = Unpooled.buffer().writeInt(body.length).writeBytes(body);
    return ControlCodec.decodeMessage(frame, frame.readableBytes());
  }

  @Test
  void decodesEveryEncodedMessage() {
    for (ControlMessage message : MESSAGES) {
      assertThat(decodeBody(encodeBody(message))).usingRecursiveComparison().isEqualTo(message);
    }
  }

  @Test
  void rejectsUnknownVersion() {
    byte[] frame = encodeBody(MESSAGES.getFirst());
    frame[0] = 2;
    assertThatThrownBy(() -> decodeBody(frame)).hasMessageContainingAll("version=2", "1.0.0");
  }

  @Test
  void decodesAbsentTableUpdateAsNull() {
    var response =
        (ControlMessage.PollResponse) decodeBody(ByteBufUtil.decodeHexDump("04120412020a00"));
    assertThat(((PollReply.Accepted) response.reply()).update()).isNull();
  }

  @Test
  void rejectsEveryTruncatedFrame() {
    for (ControlMessage message : MESSAGES) {
      byte[] frame = encodeBody(message);
      for (int length = 0; length < frame.length; length++) {
        byte[] prefix = Arrays.copyOf(frame, length);
        assertThatThrownBy(() -> decodeBody(prefix)).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void throwsOnlyMalformedDataExceptionForMutatedFrames() {
    var random = new Random(1);
    int rejectedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] frame = encodeBody(MESSAGES.get(round % MESSAGES.size()));
      for (int flipCount = 1 + random.nextInt(3); flipCount > 0; flipCount--) {
        frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      }
      try {
        decodeBody(frame);
      } catch (MalformedDataException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isPositive();
  }
}
