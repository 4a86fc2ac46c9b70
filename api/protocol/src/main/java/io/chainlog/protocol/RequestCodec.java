package io.chainlog.protocol;

import static io.chainlog.protocol.Fields.readString;
import static io.chainlog.protocol.Fields.writeString;
import static io.chainlog.protocol.FrameFormat.beginFrame;

import io.netty.buffer.ByteBuf;

/**
 * The frames of {@link Request}, as {@code docs/wire-protocol.md} specifies them. A node reads an
 * append without an allocation through the {@code APPEND} constants.
 */
public final class RequestCodec {
  public static final int APPEND_TYPE = 5;
  public static final int ADMIN_TYPE = 14;
  public static final int APPEND_LOG_ID_INDEX = FrameFormat.HEADER_BYTES;
  public static final int APPEND_PREVIOUS_REQUEST_ID_INDEX = APPEND_LOG_ID_INDEX + 4;

  /** The entry fills the frame from this index to its end. */
  public static final int APPEND_ENTRY_INDEX = APPEND_PREVIOUS_REQUEST_ID_INDEX + 8;

  /** The most by which the frame of an append exceeds its payload. */
  public static final int MAX_APPEND_OVERHEAD_BYTES =
      APPEND_ENTRY_INDEX
          + EntryFormat.HEADER_BYTES
          + EntryFormat.MAX_CLIENT_ID_BYTES
          + EntryFormat.MAX_EXTENSION_BYTES;

  /** It has the layout of an append, with several entries. */
  public static final int APPEND_GROUP_TYPE = 20;

  /** A group with {@code maxPriorRequestId} before its entries. */
  public static final int APPEND_CONDITIONAL_GROUP_TYPE = 21;

  private static final int HELLO = 1;
  private static final int PING = 2;
  private static final int GET_TOPIC = 3;
  private static final int GET_ROUTE = 4;
  private static final int READ = 6;
  private static final int GET_OFFSET_RANGE = 7;
  private static final int FIND_TIMESTAMP = 8;
  private static final int GET_HIGHEST_REQUEST_ID = 9;
  private static final int FIND_REQUEST = 10;
  private static final int SUBSCRIBE = 11;
  private static final int GRANT_CREDIT = 12;
  private static final int UNSUBSCRIBE = 13;
  private static final int FIND_SIZE_BOUNDARY = 15;
  private static final int FIND_PRODUCER_TIMESTAMP = 16;
  private static final int LIST_REQUEST_IDS = 17;
  private static final int DECLARE_STREAM = 22;
  private static final int DECLARE_SENDER = 23;
  private static final int WATCH_ROUTE = 40;
  private static final int REPORT_LATE_APPEND = 41;

  private static final int SELECT_STREAM = 60;
  private static final int GET_CREDIT = 61;
  private static final int CONNECTED_FLAG = 1;
  private static final int REJECTED_FLAG = 2;
  private static final int QUEUED_FLAG = 4;

  private RequestCodec() {}

  /** Appends one whole frame to {@code output}. */
  public static void encodeRequest(Request request, ByteBuf output) {
    int frameIndex = output.writerIndex();
    int correlationId = request.correlationId();
    if (request instanceof Request.Append append) {
      beginLogFrame(output, APPEND_TYPE, append)
          .writeLong(append.previousRequestId())
          .writeBytes(append.entry());
    } else if (request instanceof Request.AppendGroup group) {
      boolean isConditional = group.maxPriorRequestId() != Request.AppendGroup.NO_LIMIT;
      beginLogFrame(
              output, isConditional ? APPEND_CONDITIONAL_GROUP_TYPE : APPEND_GROUP_TYPE, group)
          .writeLong(group.previousRequestId());
      if (isConditional) {
        output.writeLong(group.maxPriorRequestId());
      }
      output.writeBytes(group.entries());
    } else if (request instanceof Request.SelectStream selection) {
      beginFrame(output, SELECT_STREAM, correlationId)
          .writeInt(selection.streamIndex())
          .writeBoolean(selection.isNew());
      writeString(output, selection.principal());
    } else if (request instanceof Request.DeclareSender declaration) {
      writeString(beginFrame(output, DECLARE_SENDER, correlationId), declaration.credentialId());
    } else if (request instanceof Request.GetCredit) {
      beginFrame(output, GET_CREDIT, correlationId);
    } else if (request instanceof Request.DeclareStream declaration) {
      beginLogFrame(output, DECLARE_STREAM, declaration)
          .writeLong(declaration.headEpoch())
          .writeLong(declaration.formerConnectionId());
    } else if (request instanceof Request.Hello hello) {
      beginFrame(output, HELLO, correlationId)
          .writeShort(hello.options().bits())
          .writeShort(hello.protocolVersion());
      writeString(output, hello.credential());
    } else if (request instanceof Request.Ping) {
      beginFrame(output, PING, correlationId);
    } else if (request instanceof Request.GetTopic topic) {
      writeString(beginFrame(output, GET_TOPIC, correlationId), topic.name());
    } else if (request instanceof Request.GetRoute route) {
      beginLogFrame(output, GET_ROUTE, route);
    } else if (request instanceof Request.WatchRoute watch) {
      beginLogFrame(output, WATCH_ROUTE, watch)
          .writeLong(watch.epoch())
          .writeInt(watch.addressCount())
          .writeBoolean(watch.watchesAllMembers());
    } else if (request instanceof Request.ReportLateAppend report) {
      writeString(beginLogFrame(output, REPORT_LATE_APPEND, report), report.headAddress());
      output
          .writeInt(report.waitedMs())
          .writeByte(
              (report.isConnected() ? CONNECTED_FLAG : 0)
                  | (report.isRejected() ? REJECTED_FLAG : 0)
                  | (report.isQueued() ? QUEUED_FLAG : 0));
    } else if (request instanceof Request.Read read) {
      beginLogFrame(output, READ, read)
          .writeLong(read.fromOffset())
          .writeInt(read.maxEntries())
          .writeInt(read.maxBytes());
    } else if (request instanceof Request.GetOffsetRange range) {
      beginLogFrame(output, GET_OFFSET_RANGE, range);
    } else if (request instanceof Request.FindSizeBoundary find) {
      beginLogFrame(output, FIND_SIZE_BOUNDARY, find).writeLong(find.byteCount());
    } else if (request instanceof Request.FindTimestamp find) {
      beginLogFrame(
              output,
              find.includesProducerTimestamps() ? FIND_PRODUCER_TIMESTAMP : FIND_TIMESTAMP,
              find)
          .writeLong(find.timestampMs());
    } else if (request instanceof Request.GetHighestRequestId highest) {
      writeString(beginLogFrame(output, GET_HIGHEST_REQUEST_ID, highest), highest.clientId());
    } else if (request instanceof Request.ListRequestIds list) {
      beginLogFrame(output, LIST_REQUEST_IDS, list)
          .writeLong(list.endOffset())
          .writeBoolean(list.exact());
      Fields.writeSizedBytes(output, list.resumeKey());
    } else if (request instanceof Request.FindRequest find) {
      writeString(beginLogFrame(output, FIND_REQUEST, find), find.clientId());
      output.writeLong(find.requestId());
    } else if (request instanceof Request.Subscribe subscribe) {
      beginLogFrame(output, SUBSCRIBE, subscribe)
          .writeLong(subscribe.fromOffset())
          .writeInt(subscribe.creditBytes());
    } else if (request instanceof Request.GrantCredit grant) {
      beginLogFrame(output, GRANT_CREDIT, grant).writeInt(grant.creditBytes());
    } else if (request instanceof Request.Unsubscribe unsubscribe) {
      beginLogFrame(output, UNSUBSCRIBE, unsubscribe);
    } else {
      writeString(beginFrame(output, ADMIN_TYPE, correlationId), ((Request.Admin) request).json());
    }
    FrameFormat.finishFrame(output, frameIndex);
  }

  /**
   * Consumes one frame. An append's entry is well formed; its checksum is not verified.
   *
   * @param frameBytes the result of {@link FrameFormat#findFrameBytes}
   * @throws MalformedDataException if the frame is not exactly one request
   */
  public static Request decodeRequest(ByteBuf input, int frameBytes) {
    return Fields.readFrame(input, frameBytes, RequestCodec::readRequest);
  }

  /**
   * Checks that {@code [index, limit)}, the rest of an append's frame, is exactly one entry.
   *
   * @throws MalformedDataException if it is not
   */
  public static void checkEntry(byte[] buffer, int index, int limit) {
    if (!EntryFormat.isWellFormed(buffer, index, limit)
        || EntryFormat.getEntryLength(buffer, index) != limit - index) {
      throw new MalformedDataException(
          "append does not hold exactly one valid entry in byteCount=" + (limit - index));
    }
  }

  private static ByteBuf beginLogFrame(ByteBuf output, int type, Request.LogRequest request) {
    return beginFrame(output, type, request.correlationId()).writeInt(request.logId());
  }

  private static Request readRequest(ByteBuf frame) {
    int type = frame.readUnsignedByte();
    int id = frame.readInt();
    return switch (type) {
      case HELLO -> {
        var options = new ProtocolOptions(frame.readUnsignedShort());
        yield new Request.Hello(id, frame.readUnsignedShort(), readString(frame), options);
      }
      case PING -> new Request.Ping(id);
      case GET_TOPIC -> new Request.GetTopic(id, readString(frame));
      case GET_ROUTE -> new Request.GetRoute(id, frame.readInt());
      case WATCH_ROUTE ->
          new Request.WatchRoute(
              id, frame.readInt(), frame.readLong(), frame.readInt(), frame.readBoolean());
      case REPORT_LATE_APPEND -> readLateAppend(id, frame);
      case APPEND_TYPE ->
          new Request.Append(id, frame.readInt(), frame.readLong(), readEntry(frame));
      case APPEND_GROUP_TYPE ->
          new Request.AppendGroup(id, frame.readInt(), frame.readLong(), readGroup(frame));
      case APPEND_CONDITIONAL_GROUP_TYPE ->
          new Request.AppendGroup(
              id, frame.readInt(), frame.readLong(), frame.readLong(), readGroup(frame));
      case DECLARE_SENDER -> new Request.DeclareSender(id, readString(frame));
      case SELECT_STREAM ->
          new Request.SelectStream(id, frame.readInt(), frame.readBoolean(), readString(frame));
      case GET_CREDIT -> new Request.GetCredit(id);
      case DECLARE_STREAM ->
          new Request.DeclareStream(id, frame.readInt(), frame.readLong(), frame.readLong());
      case READ ->
          new Request.Read(id, frame.readInt(), frame.readLong(), frame.readInt(), frame.readInt());
      case GET_OFFSET_RANGE -> new Request.GetOffsetRange(id, frame.readInt());
      case FIND_SIZE_BOUNDARY ->
          new Request.FindSizeBoundary(id, frame.readInt(), frame.readLong());
      case FIND_TIMESTAMP, FIND_PRODUCER_TIMESTAMP ->
          new Request.FindTimestamp(
              id, frame.readInt(), frame.readLong(), type == FIND_PRODUCER_TIMESTAMP);
      case GET_HIGHEST_REQUEST_ID ->
          new Request.GetHighestRequestId(id, frame.readInt(), readString(frame));
      case LIST_REQUEST_IDS ->
          new Request.ListRequestIds(
              id,
              frame.readInt(),
              frame.readLong(),
              frame.readBoolean(),
              Fields.readSizedBytes(frame));
      case FIND_REQUEST ->
          new Request.FindRequest(id, frame.readInt(), readString(frame), frame.readLong());
      case SUBSCRIBE ->
          new Request.Subscribe(id, frame.readInt(), frame.readLong(), frame.readInt());
      case GRANT_CREDIT -> new Request.GrantCredit(id, frame.readInt(), frame.readInt());
      case UNSUBSCRIBE -> new Request.Unsubscribe(id, frame.readInt());
      case ADMIN_TYPE -> new Request.Admin(id, readString(frame));
      default -> throw new MalformedDataException("unknown request type=" + type);
    };
  }

  private static byte[] readEntry(ByteBuf frame) {
    byte[] entry = Fields.readBytes(frame, frame.readableBytes());
    checkEntry(entry, 0, entry.length);
    return entry;
  }

  private static byte[] readGroup(ByteBuf frame) {
    byte[] entries = Fields.readBytes(frame, frame.readableBytes());
    EntryGroups.checkGroup(entries);
    return entries;
  }

  private static Request readLateAppend(int correlationId, ByteBuf frame) {
    int logId = frame.readInt();
    String headAddress = readString(frame);
    int waitedMs = frame.readInt();
    int flags = frame.readByte();
    return new Request.ReportLateAppend(
        correlationId,
        logId,
        headAddress,
        waitedMs,
        (flags & CONNECTED_FLAG) != 0,
        (flags & REJECTED_FLAG) != 0,
        (flags & QUEUED_FLAG) != 0);
  }
}
