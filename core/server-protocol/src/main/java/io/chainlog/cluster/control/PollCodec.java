package io.chainlog.cluster.control;

import static io.chainlog.cluster.control.ControlFields.readEnum;
import static io.chainlog.cluster.control.ControlFields.writeEnum;
import static io.chainlog.cluster.control.ControlFields.writeList;
import static io.chainlog.protocol.Fields.readList;
import static io.chainlog.protocol.Fields.readString;
import static io.chainlog.protocol.Fields.writeString;

import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.netty.buffer.ByteBuf;

/** The fields of a {@link Poll}, in the format of {@link ControlCodec}. */
final class PollCodec {
  private PollCodec() {}

  static void writePoll(ByteBuf output, Poll poll) {
    output.writeLong(poll.clusterId());
    ControlFields.writeNode(output, poll.node());
    output
        .writeLong(poll.sequence())
        .writeLong(poll.tableVersion())
        .writeBoolean(poll.stopping())
        .writeBoolean(poll.diskFull())
        .writeBoolean(poll.majorityContact())
        .writeLong(poll.freeDiskBytes())
        .writeShort(poll.extraDelayMs())
        .writeInt(poll.delay().syncMicros())
        .writeInt(poll.delay().roundTripMicros())
        .writeInt(poll.delay().clientMicros());
    writeList(output, poll.replicas(), PollCodec::writeReport);
    writeList(output, poll.topics(), TableUpdateCodec::writeTopic);
  }

  static Poll readPoll(ByteBuf input) {
    return new Poll(
        input.readLong(),
        ControlFields.readNode(input),
        input.readLong(),
        input.readLong(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readLong(),
        input.readUnsignedShort(),
        new NodeDelay(input.readInt(), input.readInt(), input.readInt()),
        readList(input, PollCodec::readReport),
        readList(input, TableUpdateCodec::readTopic));
  }

  private static void writeReport(ByteBuf output, ReplicaReport report) {
    output.writeInt(report.logId()).writeLong(report.epoch());
    writeEnum(output, report.status());
    output
        .writeLong(report.durablePosition().epoch())
        .writeLong(report.durablePosition().offset())
        .writeLong(report.startOffset())
        .writeLong(report.commitOffset());
    writeList(output, report.missingRanges(), PollCodec::writeRange);
    output
        .writeBoolean(report.complete())
        .writeBoolean(report.damagedSuffix())
        .writeLong(report.storedBytes())
        .writeLong(report.retentionOffset())
        .writeLong(report.appendBytesPerSecond())
        .writeLong(report.appendsPerSecond())
        .writeLong(report.copy().remainingBytes())
        .writeLong(report.copy().copiedBytes())
        .writeLong(report.copy().bytesPerSecond());
    writeString(output, report.copy().blocker());
    writeList(output, report.suspicions(), PollCodec::writeSuspicion);
  }

  private static ReplicaReport readReport(ByteBuf input) {
    return new ReplicaReport(
        input.readInt(),
        input.readLong(),
        readEnum(input, ReplicaReport.Status.values()),
        new LogPosition(input.readLong(), input.readLong()),
        input.readLong(),
        input.readLong(),
        readList(input, PollCodec::readRange),
        input.readBoolean(),
        input.readBoolean(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        new CopyProgress(input.readLong(), input.readLong(), input.readLong(), readString(input)),
        readList(input, PollCodec::readSuspicion));
  }

  private static void writeRange(ByteBuf output, OffsetRange range) {
    output.writeLong(range.fromOffset()).writeLong(range.toOffset());
  }

  private static OffsetRange readRange(ByteBuf input) {
    return new OffsetRange(input.readLong(), input.readLong());
  }

  private static void writeSuspicion(ByteBuf output, Suspicion suspicion) {
    writeString(output, suspicion.nodeId());
    writeEnum(output, suspicion.reason());
  }

  private static Suspicion readSuspicion(ByteBuf input) {
    return new Suspicion(readString(input), readEnum(input, Suspicion.Reason.values()));
  }
}
