package io.chainlog.cluster.peer;

import static io.chainlog.cluster.peer.PeerMessageSamples.createBatch;
import static io.chainlog.cluster.peer.PeerMessageSamples.createMessages;
import static io.chainlog.cluster.peer.PeerMessageSamples.encodeFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PeerCodecTest {
  private static final PeerHandshake HANDSHAKE =
      new PeerHandshake(
          7, PeerHandshake.Purpose.COPY, new NodeIdentity("a", 1, 2), new NodeIdentity("b", 3, 4));

  @Example
  void hasSampleOfEveryMessageType() {
    var types =
        Stream.of(PeerMessage.class, PeerMessage.CopyMessage.class)
            .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
            .filter(Class::isRecord)
            .toArray(Class<?>[]::new);
    assertThat(createMessages(0))
        .<Class<?>>extracting(Object::getClass)
        .containsExactlyInAnyOrder(types);
  }

  @Property(seed = "1", tries = 200)
  void decodesWhatItEncodedWithinEstimatedSize(@ForAll long seed) {
    for (PeerMessage message : createMessages(seed)) {
      byte[] frame = encodeFrame(message);
      assertThat(decodeFrame(frame)).usingRecursiveComparison().isEqualTo(message);
      assertThat(BigEndian.getInt(frame, 0)).isEqualTo(frame.length - 4);
      assertThat(frame.length).isLessThanOrEqualTo(PeerCodec.estimateFrameBytes(message));
    }
  }

  @Property(seed = "2", tries = 10)
  void rejectsTruncatedAndExtendedFrames(@ForAll long seed) {
    for (PeerMessage message : createMessages(seed)) {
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
    byte[] frame = encodeFrame(new PeerMessage.Replicate(1, 1, 1, batch));
    for (int index = frame.length - batch.getByteCount(); index < frame.length; index++) {
      byte[] damaged = frame.clone();
      damaged[index] ^= 1;
      assertMalformed(damaged);
    }
  }

  @Example
  void rejectsElementCountPastFrameBeforeAllocating() {
    byte[] frame = encodeFrame(new PeerMessage.Follow(1, 1, EpochHistory.EMPTY, 0));
    BigEndian.putInt(frame, 17, Integer.MAX_VALUE);
    assertMalformed(frame);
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
    frame.setInt(8, 2);
    assertThatThrownBy(() -> PeerHandshake.decodeHandshake(frame, frame.readableBytes()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("version=2");
  }

  private static PeerMessage decodeFrame(byte[] frame) {
    return PeerCodec.decodeMessage(Unpooled.wrappedBuffer(frame), frame.length);
  }

  private static void assertMalformed(byte[] frame) {
    assertThatThrownBy(() -> decodeFrame(frame)).isInstanceOf(MalformedDataException.class);
  }
}
