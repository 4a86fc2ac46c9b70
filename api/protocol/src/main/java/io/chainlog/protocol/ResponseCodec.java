package io.chainlog.protocol;

import static io.chainlog.protocol.Fields.readList;
import static io.chainlog.protocol.Fields.readString;
import static io.chainlog.protocol.Fields.writeString;
import static io.chainlog.protocol.FrameFormat.beginFrame;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames of {@link Response}, as {@code docs/wire-protocol.md} specifies them. */
public final class ResponseCodec {
  public static final int ACKNOWLEDGED_FRAME_BYTES = FrameFormat.HEADER_BYTES + 16;

  private static final int WELCOME = 65;
  private static final int PONG = 66;
  private static final int TOPIC = 67;
  private static final int ROUTE = 68;
  private static final int ACKNOWLEDGED = 69;
  private static final int REFUSED = 70;
  private static final int OUTCOME_UNKNOWN = 71;
  private static final int ENTRIES = 72;
  private static final int OFFSET_RANGE = 73;
  private static final int QUERY_RESULT = 74;
  private static final int ADMIN = 75;
  private static final int STOPPING = 76;
  private static final int WELCOME_WITH_OPTIONS = 77;
  private static final int THROTTLED = 78;
  private static final int REQUEST_ID_PAGE = 79;

  private ResponseCodec() {}

  /** Returns whether a connection's first response can have {@code messageType}. */
  public static boolean isHandshakeType(int messageType) {
    return messageType == WELCOME || messageType == WELCOME_WITH_OPTIONS || messageType == REFUSED;
  }

  /** Appends the frame of {@link Response.Acknowledged} without an allocation. */
  public static void encodeAcknowledgement(
      int correlationId, long requestId, long offset, ByteBuf output) {
    int frameIndex = output.writerIndex();
    beginFrame(output, ACKNOWLEDGED, correlationId).writeLong(requestId).writeLong(offset);
    FrameFormat.finishFrame(output, frameIndex);
  }

  /** Appends one whole frame for a connection that has requested every option. */
  public static void encodeResponse(Response response, ByteBuf output) {
    encodeResponse(response, ProtocolOptions.ALL, output);
  }

  /** Appends one whole frame for a connection with {@code options}. */
  public static void encodeResponse(Response response, ProtocolOptions options, ByteBuf output) {
    int frameIndex = output.writerIndex();
    int correlationId = response.correlationId();
    if (response instanceof Response.Acknowledged acknowledged) {
      encodeAcknowledgement(correlationId, acknowledged.requestId(), acknowledged.offset(), output);
    } else if (response instanceof Response.Entries entries) {
      beginFrame(output, ENTRIES, correlationId)
          .writeLong(entries.latestOffset())
          .writeInt(entries.batches().size());
      entries.batches().forEach(batch -> output.writeBytes(batch.getBytes()));
    } else if (response instanceof Response.Welcome welcome) {
      beginFrame(
              output,
              welcome.options().hasGrantedOptions() ? WELCOME_WITH_OPTIONS : WELCOME,
              correlationId)
          .writeLong(welcome.clusterId());
      writeString(output, welcome.nodeId());
      output.writeInt(welcome.maxPayloadBytes()).writeLong(welcome.topicGeneration());
      if (welcome.options().hasGrantedOptions()) {
        output.writeShort(welcome.options().bits());
      }
      if (welcome.options().hasStreamDeclarations()) {
        output.writeLong(welcome.connectionId());
      }
      if (welcome.options().hasSiteLabel()) {
        writeString(output, welcome.site());
      }
    } else if (response instanceof Response.Pong) {
      beginFrame(output, PONG, correlationId);
    } else if (response instanceof Response.Throttled throttled) {
      beginFrame(output, THROTTLED, correlationId).writeInt(throttled.delayMs());
    } else if (response instanceof Response.Stopping) {
      beginFrame(output, STOPPING, correlationId);
    } else if (response instanceof Response.Topic topic) {
      writeString(beginFrame(output, TOPIC, correlationId), topic.name());
      output.writeInt(topic.logs().size());
      topic.logs().forEach(route -> writeRoute(output, route));
      output.writeByte(topic.keyHash().getWireValue()).writeLong(topic.topicId());
    } else if (response instanceof Response.Route route) {
      writeRoute(beginFrame(output, ROUTE, correlationId), route.route());
    } else if (response instanceof Response.Refused refused) {
      beginFrame(output, REFUSED, correlationId)
          .writeShort(refused.code().convertCode(options).getWireValue());
      writeString(output, refused.message());
      writeOptionalRoute(output, refused.route());
    } else if (response instanceof Response.OutcomeUnknown unknown) {
      writeRoute(beginFrame(output, OUTCOME_UNKNOWN, correlationId), unknown.route());
    } else if (response instanceof Response.OffsetRange range) {
      beginFrame(output, OFFSET_RANGE, correlationId)
          .writeLong(range.startOffset())
          .writeLong(range.latestOffset());
      if (options.hasTrimmedGaps() && !range.trimmedGaps().isEmpty()) {
        writeGaps(output, range.gaps());
        writeGaps(output, range.trimmedGaps());
      } else if (options.hasGrantedOptions() && !range.gaps().isEmpty()) {
        writeGaps(output, range.gaps());
      }
    } else if (response instanceof Response.RequestIdPage page) {
      Fields.writeSizedBytes(beginFrame(output, REQUEST_ID_PAGE, correlationId), page.rows());
      Fields.writeSizedBytes(output, page.resumeKey());
    } else if (response instanceof Response.QueryResult result) {
      beginFrame(output, QUERY_RESULT, correlationId).writeLong(result.value());
    } else {
      writeString(beginFrame(output, ADMIN, correlationId), ((Response.Admin) response).json());
    }
    FrameFormat.finishFrame(output, frameIndex);
  }

  /**
   * Consumes one frame, and verifies the checksum of each batch in it.
   *
   * @param frameBytes the result of {@link FrameFormat#findFrameBytes}
   * @throws MalformedDataException if the frame is not exactly one response
   */
  public static Response decodeResponse(ByteBuf input, int frameBytes) {
    return Fields.readFrame(input, frameBytes, ResponseCodec::readResponse);
  }

  private static Response readResponse(ByteBuf frame) {
    int type = frame.readUnsignedByte();
    int id = frame.readInt();
    return switch (type) {
      case WELCOME, WELCOME_WITH_OPTIONS -> readWelcome(id, type == WELCOME_WITH_OPTIONS, frame);
      case PONG -> new Response.Pong(id);
      case THROTTLED -> new Response.Throttled(id, frame.readInt());
      case STOPPING -> new Response.Stopping(id);
      case TOPIC -> readTopic(id, frame);
      case ROUTE -> new Response.Route(id, readRoute(frame));
      case ACKNOWLEDGED -> new Response.Acknowledged(id, frame.readLong(), frame.readLong());
      case REFUSED ->
          new Response.Refused(
              id, readErrorCode(frame), readString(frame), readOptionalRoute(frame));
      case OUTCOME_UNKNOWN -> new Response.OutcomeUnknown(id, readRoute(frame));
      case ENTRIES -> {
        long latestOffset = frame.readLong();
        yield new Response.Entries(id, readList(frame, Fields::readBatch), latestOffset);
      }
      case OFFSET_RANGE ->
          new Response.OffsetRange(
              id,
              frame.readLong(),
              frame.readLong(),
              readOptionalGaps(frame),
              readOptionalGaps(frame));
      case QUERY_RESULT -> new Response.QueryResult(id, frame.readLong());
      case REQUEST_ID_PAGE ->
          new Response.RequestIdPage(
              id, Fields.readSizedBytes(frame), Fields.readSizedBytes(frame));
      case ADMIN -> new Response.Admin(id, readString(frame));
      default -> throw new MalformedDataException("unknown response type=" + type);
    };
  }

  private static Response readWelcome(int correlationId, boolean hasOptions, ByteBuf frame) {
    long clusterId = frame.readLong();
    String nodeId = readString(frame);
    int maxPayloadBytes = frame.readInt();
    long topicGeneration = frame.readLong();
    ProtocolOptions options = hasOptions ? readGrantedOptions(frame) : ProtocolOptions.RELEASE_1_1;
    long connectionId = options.hasStreamDeclarations() ? frame.readLong() : 0;
    String site = options.hasSiteLabel() ? readString(frame) : "";
    return new Response.Welcome(
        correlationId,
        clusterId,
        nodeId,
        maxPayloadBytes,
        topicGeneration,
        options,
        connectionId,
        site);
  }

  private static ProtocolOptions readGrantedOptions(ByteBuf frame) {
    var options = new ProtocolOptions(frame.readUnsignedShort());
    if (!options.hasGrantedOptions()) {
      throw new MalformedDataException(
          "Welcome has options=%#x without their own bit".formatted(options.bits()));
    }
    return options;
  }

  private static void writeGaps(ByteBuf output, List<LogGap> gaps) {
    output.writeInt(gaps.size());
    for (LogGap gap : gaps) {
      output.writeLong(gap.fromOffset()).writeLong(gap.toOffset()).writeByte(gap.kind().getCode());
    }
  }

  private static List<LogGap> readOptionalGaps(ByteBuf frame) {
    return frame.isReadable() ? readList(frame, ResponseCodec::readGap) : List.of();
  }

  private static LogGap readGap(ByteBuf frame) {
    long fromOffset = frame.readLong();
    long toOffset = frame.readLong();
    return new LogGap(fromOffset, toOffset, LogGap.Kind.parseCode(frame.readUnsignedByte()));
  }

  private static void writeRoute(ByteBuf output, LogRoute route) {
    output.writeInt(route.logId()).writeLong(route.epoch()).writeInt(route.addresses().size());
    route.addresses().forEach(address -> writeString(output, address));
  }

  private static LogRoute readRoute(ByteBuf frame) {
    return new LogRoute(frame.readInt(), frame.readLong(), readList(frame, Fields::readString));
  }

  private static void writeOptionalRoute(ByteBuf output, @Nullable LogRoute route) {
    output.writeBoolean(route != null);
    if (route != null) {
      writeRoute(output, route);
    }
  }

  private static @Nullable LogRoute readOptionalRoute(ByteBuf frame) {
    return frame.readBoolean() ? readRoute(frame) : null;
  }

  private static ErrorCode readErrorCode(ByteBuf frame) {
    int wireValue = frame.readUnsignedShort();
    for (ErrorCode code : ErrorCode.values()) {
      if (code.getWireValue() == wireValue) {
        return code;
      }
    }
    throw new MalformedDataException("unknown error code=" + wireValue);
  }

  private static Response.Topic readTopic(int correlationId, ByteBuf frame) {
    String name = readString(frame);
    List<LogRoute> logs = readList(frame, ResponseCodec::readRoute);
    return new Response.Topic(correlationId, name, logs, readKeyHash(frame), frame.readLong());
  }

  private static KeyHashType readKeyHash(ByteBuf frame) {
    int wireValue = frame.readUnsignedByte();
    for (KeyHashType type : KeyHashType.values()) {
      if (type.getWireValue() == wireValue) {
        return type;
      }
    }
    throw new MalformedDataException("unknown key hash=" + wireValue);
  }
}
