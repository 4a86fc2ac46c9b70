package io.chainlog.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ControlCodecTest {
  private static final NodeIdentity IDENTITY = new NodeIdentity("n1", Long.MIN_VALUE, -7);
  private static final NodeDescriptor NODE =
      new NodeDescriptor(IDENTITY, "a:1", "a:2", "", "host", "räck");
  private static final ReplicaReport REPORT =
      new ReplicaReport(
          3,
          4,
          ReplicaReport.Status.ACTIVE,
          new LogPosition(4, 90),
          7,
          80,
          List.of(new OffsetRange(1, 5)),
          true,
          false,
          1000,
          8,
          10,
          1,
          new CopyProgress(11, 12, 13, "disk"),
          List.of(new Suspicion("n2", Suspicion.Reason.SILENT)));
  private static final ChainConfiguration CHAIN =
      new ChainConfiguration(
          3,
          4,
          ChainConfiguration.Mode.RUNNING,
          List.of(new ChainMember(IDENTITY, ChainMember.State.SERVING)),
          List.of(IDENTITY),
          List.of("n1"),
          true,
          6,
          List.of(5L));
  private static final TableUpdate UPDATE =
      new TableUpdate(
          0,
          9,
          List.of(NODE),
          List.of(new TopicDescriptor("t", List.of(3), 3, 2, 14, 15)),
          List.of(CHAIN),
          List.of("c:1"),
          16,
          17);
  static final List<ControlMessage> MESSAGES =
      List.of(
          new ControlMessage.PollRequest(
              new Poll(
                  1,
                  NODE,
                  2,
                  3,
                  false,
                  true,
                  true,
                  4,
                  400,
                  new NodeDelay(5, 6, 7),
                  List.of(REPORT),
                  UPDATE.topics())),
          new ControlMessage.PollResponse(new PollReply.Accepted(1, 2, 3, UPDATE)),
          new ControlMessage.PollResponse(4, new PollReply.Accepted(1, 2, 3, null)),
          new ControlMessage.PollResponse(new PollReply.NotLeader("")),
          new ControlMessage.PollResponse(new PollReply.Rejected(2, "removed")),
          new ControlMessage.PollResponse(new PollReply.Elected()),
          new ControlMessage.PollResponse(new PollReply.Halted()),
          new ControlMessage.AdminRequest(7, "{}"),
          new ControlMessage.AdminResponse(7, "{}"),
          new ControlMessage.AdminRedirect(7, "c:1"));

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
      assertThat(decodeBody(encodeBody(message))).isEqualTo(message);
    }
  }

  @Test
  void rejectsUnknownVersion() {
    byte[] frame = encodeBody(MESSAGES.getFirst());
    frame[0] = 9;
    assertThatThrownBy(() -> decodeBody(frame)).hasMessageContaining("version=9");
  }

  @Test
  void skipsFieldsThatALaterReleaseAppends() {
    for (ControlMessage message : MESSAGES) {
      byte[] body = encodeBody(message);
      assertThat(decodeBody(Arrays.copyOf(body, body.length + 8))).isEqualTo(message);
    }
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
