package io.chainlog.cluster.peer;

import static io.chainlog.cluster.wire.RandomMessages.createBatch;
import static io.chainlog.cluster.wire.RandomMessages.createMessages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PeerCodecTest {
  private static final PeerHandshake HANDSHAKE =
      new PeerHandshake(
          7, PeerHandshake.Purpose.COPY, new NodeIdentity("a", 1, 2), new NodeIdentity("b", 3, 4));

  @Property(seed = "1", tries = 200)
  void decodesWhatItEncoded(@ForAll long seed) {
    for (PeerMessage message : createMessages(PeerMessage.class, seed)) {
      byte[] frame = encodeFrame(message);
      assertThat(decodeFrame(frame)).usingRecursiveComparison().isEqualTo(message);
      assertThat(BigEndian.getInt(frame, 0)).isEqualTo(frame.length - 4);
      if (message instanceof PeerMessage.Replicate) {
        assertThat(frame.length).isLessThanOrEqualTo(PeerCodec.estimateFrameBytes(message));
      }
    }
  }

  @Property(seed = "2", tries = 10)
  void rejectsTruncatedAndExtendedFrames(@ForAll long seed) {
    for (PeerMessage message : createMessages(PeerMessage.class, seed)) {
      byte[] frame = encodeFrame(message);
      for (int length = 4; length <= frame.length + 1; length++) {
        if (length != frame.length) {
          assertMalformed(Arrays.copyOf(frame, length));
        }
      }
    }
  }

  @Property(seed = "3", tries = 20)
  void rejectsAnyChangedByteOfBatch(@ForAll long seed) {
    RecordBatch batch = createBatch(new Random(seed));
    byte[] frame =
        encodeFrame(new PeerMessage.Replicate(1, 1, 1, batch, /* continuesTerm= */ false));
    for (int index = frame.length - batch.getByteCount(); index < frame.length; index++) {
      byte[] damaged = frame.clone();
      damaged[index] ^= 1;
      assertMalformed(damaged);
    }
  }

  @Example
  void rejectsByteCountPastFrameBeforeAllocating() {
    assertMalformed(ByteBufUtil.decodeHexDump("000000081a0622ffffffff07"));
  }

  @Example
  void decodesHandshakeAndReply() {
    ByteBuf frame = Unpooled.buffer();
    HANDSHAKE.encodeHandshake(frame);
    assertThat(PeerHandshake.decodeHandshake(frame, frame.readableBytes())).isEqualTo(HANDSHAKE);
    PeerHandshake.encodeReply("reason", frame);
    assertThat(PeerHandshake.decodeReply(frame, frame.readableBytes())).isEqualTo("reason");
  }

  @Example
  void namesUnknownHandshakeVersion() {
    ByteBuf frame = Unpooled.buffer();
    HANDSHAKE.encodeHandshake(frame);
    frame.setInt(8, 1);
    assertThatThrownBy(() -> PeerHandshake.decodeHandshake(frame, frame.readableBytes()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContainingAll("version=1", "1.0.0");
  }

  static PeerMessage decodeFrame(byte[] frame) {
    return PeerCodec.decodeMessage(Unpooled.wrappedBuffer(frame), frame.length).orElseThrow();
  }

  static byte[] encodeFrame(PeerMessage message) {
    ByteBuf frame = Unpooled.buffer();
    PeerCodec.encodeMessage(message, frame);
    return ByteBufUtil.getBytes(frame);
  }

  private static void assertMalformed(byte[] frame) {
    assertThatThrownBy(() -> decodeFrame(frame)).isInstanceOf(MalformedDataException.class);
  }
}
