package io.chainlog.cluster.peer;

import static io.chainlog.protocol.Fields.readBytes;
import static io.chainlog.protocol.Fields.readList;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.PeerMessage.Commit;
import io.chainlog.cluster.PeerMessage.Fetch;
import io.chainlog.cluster.PeerMessage.FetchReply;
import io.chainlog.cluster.PeerMessage.FetchTrimState;
import io.chainlog.cluster.PeerMessage.Follow;
import io.chainlog.cluster.PeerMessage.FollowReply;
import io.chainlog.cluster.PeerMessage.Heartbeat;
import io.chainlog.cluster.PeerMessage.HeartbeatReply;
import io.chainlog.cluster.PeerMessage.LeaseRelease;
import io.chainlog.cluster.PeerMessage.Progress;
import io.chainlog.cluster.PeerMessage.Replicate;
import io.chainlog.cluster.PeerMessage.TrimStatePage;
import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;

/**
 * The frames of {@link PeerMessage}. Fields are big-endian and in the order of the record's
 * components. A list or a byte array starts with its count, and a batch with its own length.
 *
 * <pre>frame := length:i32 type:u8 logId:i32 epoch:i64 fields</pre>
 */
public final class PeerCodec {
  public static final int MAX_FRAME_BYTES = 32 << 20;

  private static final int MAX_FIXED_FIELD_BYTES = 64;
  private static final int POSITION_BYTES = 16;

  private static final int FOLLOW = 1;
  private static final int FOLLOW_REPLY = 2;
  private static final int REPLICATE = 3;
  private static final int PROGRESS = 4;
  private static final int COMMIT = 5;
  private static final int HEARTBEAT = 6;
  private static final int HEARTBEAT_REPLY = 7;
  private static final int LEASE_RELEASE = 8;
  private static final int FETCH = 9;
  private static final int FETCH_REPLY = 10;
  private static final int FETCH_TRIM_STATE = 11;
  private static final int TRIM_STATE_PAGE = 12;

  private PeerCodec() {}

  /** Returns an upper bound on the size of the frame of {@code message}. */
  public static int estimateFrameBytes(PeerMessage message) {
    return MAX_FIXED_FIELD_BYTES
        + switch (message) {
          case Replicate replicate -> replicate.batch().getByteCount();
          case Follow follow -> POSITION_BYTES * follow.history().markers().size();
          case FollowReply reply -> POSITION_BYTES * reply.headHistory().markers().size();
          case FetchReply reply ->
              reply.batches().stream().mapToInt(RecordBatch::getByteCount).sum();
          case TrimStatePage page -> page.page().length;
          default -> 0;
        };
  }

  /** Appends one whole frame to {@code output}. */
  public static void encodeMessage(PeerMessage message, ByteBuf output) {
    int frameIndex = output.writerIndex();
    switch (message) {
      case Replicate replicate ->
          beginFrame(output, REPLICATE, message)
              .writeLong(replicate.previousEpoch())
              .writeBytes(replicate.batch().getBytes());
      case Progress progress ->
          writePosition(beginFrame(output, PROGRESS, message), progress.sentPosition())
              .writeLong(progress.durableOffset())
              .writeLong(progress.commitOffset());
      case Commit commit -> beginFrame(output, COMMIT, message).writeLong(commit.commitOffset());
      case Heartbeat heartbeat ->
          beginFrame(output, HEARTBEAT, message)
              .writeLong(heartbeat.sequence())
              .writeInt(heartbeat.leaseMs())
              .writeInt(heartbeat.syncDelayMs())
              .writeBoolean(heartbeat.diskFull());
      case HeartbeatReply reply ->
          beginFrame(output, HEARTBEAT_REPLY, message)
              .writeLong(reply.sequence())
              .writeLong(reply.commitOffset());
      case Follow follow ->
          writeHistory(beginFrame(output, FOLLOW, message), follow.history())
              .writeLong(follow.endOffset());
      case FollowReply reply ->
          writeHistory(beginFrame(output, FOLLOW_REPLY, message), reply.headHistory())
              .writeLong(reply.joinOffset());
      case LeaseRelease _ -> beginFrame(output, LEASE_RELEASE, message);
      case Fetch fetch ->
          beginFrame(output, FETCH, message)
              .writeLong(fetch.fetchId())
              .writeLong(fetch.fromOffset())
              .writeLong(fetch.toOffset())
              .writeInt(fetch.maxBytes());
      case FetchReply reply -> {
        beginFrame(output, FETCH_REPLY, message)
            .writeLong(reply.fetchId())
            .writeLong(reply.startOffset())
            .writeBoolean(reply.congested())
            .writeInt(reply.batches().size());
        reply.batches().forEach(batch -> output.writeBytes(batch.getBytes()));
      }
      case FetchTrimState fetch ->
          beginFrame(output, FETCH_TRIM_STATE, message)
              .writeLong(fetch.fetchId())
              .writeInt(fetch.pageIndex());
      case TrimStatePage page ->
          beginFrame(output, TRIM_STATE_PAGE, message)
              .writeLong(page.fetchId())
              .writeLong(page.startOffset())
              .writeInt(page.pageCount())
              .writeInt(page.page().length)
              .writeBytes(page.page());
    }
    FrameFormat.finishFrame(output, frameIndex);
  }

  /**
   * Consumes one frame, and verifies the checksum of each batch in it.
   *
   * @param frameBytes the result of {@link FrameFormat#findFrameBytes}
   * @throws MalformedDataException if the frame is not exactly one message
   */
  public static PeerMessage decodeMessage(ByteBuf input, int frameBytes) {
    return Fields.readFrame(input, frameBytes, PeerCodec::readMessage);
  }

  private static PeerMessage readMessage(ByteBuf frame) {
    int type = frame.readUnsignedByte();
    int logId = frame.readInt();
    long epoch = frame.readLong();
    return switch (type) {
      case REPLICATE -> new Replicate(logId, epoch, frame.readLong(), Fields.readBatch(frame));
      case PROGRESS ->
          new Progress(logId, epoch, readPosition(frame), frame.readLong(), frame.readLong());
      case COMMIT -> new Commit(logId, epoch, frame.readLong());
      case HEARTBEAT ->
          new Heartbeat(
              logId,
              epoch,
              frame.readLong(),
              frame.readInt(),
              frame.readInt(),
              frame.readBoolean());
      case HEARTBEAT_REPLY -> new HeartbeatReply(logId, epoch, frame.readLong(), frame.readLong());
      case FOLLOW -> new Follow(logId, epoch, readHistory(frame), frame.readLong());
      case FOLLOW_REPLY -> new FollowReply(logId, epoch, readHistory(frame), frame.readLong());
      case LEASE_RELEASE -> new LeaseRelease(logId, epoch);
      case FETCH ->
          new Fetch(
              logId, epoch, frame.readLong(), frame.readLong(), frame.readLong(), frame.readInt());
      case FETCH_REPLY ->
          new FetchReply(
              logId,
              epoch,
              frame.readLong(),
              frame.readLong(),
              frame.readBoolean(),
              readList(frame, Fields::readBatch));
      case FETCH_TRIM_STATE -> new FetchTrimState(logId, epoch, frame.readLong(), frame.readInt());
      case TRIM_STATE_PAGE ->
          new TrimStatePage(
              logId,
              epoch,
              frame.readLong(),
              frame.readLong(),
              frame.readInt(),
              readBytes(frame, frame.readInt()));
      default -> throw new MalformedDataException("unknown peer message type=" + type);
    };
  }

  private static ByteBuf beginFrame(ByteBuf output, int type, PeerMessage message) {
    return output.writeInt(0).writeByte(type).writeInt(message.logId()).writeLong(message.epoch());
  }

  private static ByteBuf writePosition(ByteBuf output, LogPosition position) {
    return output.writeLong(position.epoch()).writeLong(position.offset());
  }

  private static LogPosition readPosition(ByteBuf frame) {
    return new LogPosition(frame.readLong(), frame.readLong());
  }

  private static ByteBuf writeHistory(ByteBuf output, EpochHistory history) {
    output.writeInt(history.markers().size());
    history.markers().forEach(marker -> writePosition(output, marker));
    return output;
  }

  private static EpochHistory readHistory(ByteBuf frame) {
    return new EpochHistory(readList(frame, PeerCodec::readPosition));
  }
}
