package io.chainlog.cluster.peer;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** One message of each type, with fields drawn from a seed. */
final class PeerMessageSamples {
  private PeerMessageSamples() {}

  static List<PeerMessage> createMessages(long seed) {
    var random = new Random(seed);
    int logId = random.nextInt();
    long epoch = random.nextLong();
    long first = random.nextLong();
    long second = random.nextLong();
    var history =
        new EpochHistory(
            Stream.generate(() -> new LogPosition(random.nextLong(), random.nextLong()))
                .limit(random.nextInt(20))
                .toList());
    List<RecordBatch> batches =
        Stream.generate(() -> createBatch(random)).limit(random.nextInt(4)).toList();
    return List.of(
        new PeerMessage.Follow(logId, epoch, history, first),
        new PeerMessage.FollowReply(logId, epoch, history, first),
        new PeerMessage.Replicate(logId, epoch, first, createBatch(random)),
        new PeerMessage.Progress(
            logId, epoch, new LogPosition(first, second), random.nextLong(), random.nextLong()),
        new PeerMessage.Commit(logId, epoch, first),
        new PeerMessage.Heartbeat(
            logId, epoch, first, random.nextInt(), random.nextInt(), random.nextBoolean()),
        new PeerMessage.HeartbeatReply(logId, epoch, first, second),
        new PeerMessage.LeaseRelease(logId, epoch),
        new PeerMessage.Fetch(logId, epoch, first, second, random.nextLong(), random.nextInt()),
        new PeerMessage.FetchReply(logId, epoch, first, second, random.nextBoolean(), batches),
        new PeerMessage.FetchTrimState(logId, epoch, first, random.nextInt()),
        new PeerMessage.TrimStatePage(
            logId, epoch, first, second, random.nextInt(), createBytes(random)));
  }

  static byte[] encodeFrame(PeerMessage message) {
    ByteBuf frame = Unpooled.buffer();
    PeerCodec.encodeMessage(message, frame);
    return ByteBufUtil.getBytes(frame);
  }

  static RecordBatch createBatch(Random random) {
    ByteBuf bytes = Unpooled.buffer().writeZero(RecordBatch.HEADER_BYTES);
    int entryCount = random.nextInt(4);
    for (int index = 0; index < entryCount; index++) {
      bytes.writeBytes(EntryFormat.encodeEntry(new byte[] {'c'}, index, createBytes(random)));
    }
    return RecordBatch.sealBatch(
        ByteBufUtil.getBytes(bytes), entryCount, 1, random.nextInt(1000), random.nextLong());
  }

  private static byte[] createBytes(Random random) {
    var bytes = new byte[random.nextInt(100)];
    random.nextBytes(bytes);
    return bytes;
  }
}
