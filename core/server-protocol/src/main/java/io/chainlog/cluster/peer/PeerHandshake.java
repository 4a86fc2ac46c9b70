package io.chainlog.cluster.peer;

import static io.chainlog.protocol.Fields.readString;
import static io.chainlog.protocol.Fields.writeString;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;

/**
 * The first frame of a peer connection. The acceptor answers with one frame, and after that only
 * the connector sends, except for echoes.
 *
 * <pre>
 * handshake := length:i32 magic:i32 version:i32 clusterId:i64 purpose:u8 sender:identity receiver:identity
 * identity  := nodeId:string storageId:i64 incarnation:i64
 * reply     := length:i32 magic:i32 refusal:string    (empty if the connection is accepted)
 * </pre>
 *
 * @param receiver the process that the sender expects at the address
 */
public record PeerHandshake(
    long clusterId, Purpose purpose, NodeIdentity sender, NodeIdentity receiver) {
  public static final int MAX_FRAME_BYTES = 4096;

  /** The bytes that {@link #isHandshake} needs. */
  public static final int PREFIX_BYTES = 8;

  private static final int MAGIC = 0x43_4c_50_52; // "CLPR"
  private static final int VERSION = 3;

  /** What a connection carries. The ordinal is the wire value. */
  public enum Purpose {
    /** All messages that have no other connection. */
    REPLICATION,
    COPY,
    /** Nothing; its end reports a crash. The acceptor keeps the first and second independent. */
    FIRST_LIVENESS,
    SECOND_LIVENESS,

    /** A gateway asks whether tokens are valid, and the acceptor answers each question. */
    CREDENTIALS,

    /** Echoes, which the acceptor returns, and transfer notices. Only from cluster version 4 on. */
    ECHO,

    /** The streams that have had a batch above 512 KiB. Only from cluster version 4 on. */
    LARGE_BATCHES
  }

  @SuppressWarnings("EnumOrdinal")
  public void encodeHandshake(ByteBuf output) {
    int frameIndex = output.writerIndex();
    output
        .writeInt(0)
        .writeInt(MAGIC)
        .writeInt(VERSION)
        .writeLong(clusterId)
        .writeByte(purpose.ordinal());
    writeIdentity(output, sender);
    writeIdentity(output, receiver);
    FrameFormat.finishFrame(output, frameIndex);
  }

  /** Returns false if the connection begins with another protocol. */
  public static boolean isHandshake(ByteBuf input) {
    return input.getInt(input.readerIndex() + FrameFormat.LENGTH_BYTES) == MAGIC;
  }

  /** Consumes one frame, or throws {@link MalformedDataException}. */
  public static PeerHandshake decodeHandshake(ByteBuf input, int frameBytes) {
    return Fields.readFrame(
        input,
        frameBytes,
        frame -> {
          checkMagic(frame);
          int version = frame.readInt();
          if (version != VERSION) {
            throw new MalformedDataException(
                ("peer protocol version=%d, expected %d; chainlog 1.0.0 sends version 1 or 2 and cannot share a"
                        + " cluster with a later release")
                    .formatted(version, VERSION));
          }
          return new PeerHandshake(
              frame.readLong(), readPurpose(frame), readIdentity(frame), readIdentity(frame));
        });
  }

  public static void encodeReply(String refusal, ByteBuf output) {
    int frameIndex = output.writerIndex();
    writeString(output.writeInt(0).writeInt(MAGIC), refusal);
    FrameFormat.finishFrame(output, frameIndex);
  }

  /** Consumes one frame, and returns the reason for the refusal or an empty string. */
  public static String decodeReply(ByteBuf input, int frameBytes) {
    return Fields.readFrame(input, frameBytes, frame -> readString(checkMagic(frame)));
  }

  private static ByteBuf checkMagic(ByteBuf frame) {
    int magic = frame.readInt();
    if (magic != MAGIC) {
      throw new MalformedDataException("not the peer protocol, magic=0x%08x".formatted(magic));
    }
    return frame;
  }

  private static Purpose readPurpose(ByteBuf frame) {
    int wireValue = frame.readUnsignedByte();
    Purpose[] purposes = Purpose.values();
    if (wireValue >= purposes.length) {
      throw new MalformedDataException("unknown connection purpose=" + wireValue);
    }
    return purposes[wireValue];
  }

  private static void writeIdentity(ByteBuf output, NodeIdentity identity) {
    writeString(output, identity.nodeId());
    output.writeLong(identity.storageId()).writeLong(identity.incarnation());
  }

  private static NodeIdentity readIdentity(ByteBuf frame) {
    return new NodeIdentity(readString(frame), frame.readLong(), frame.readLong());
  }
}
