package io.chainlog.node.client;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The incoming side of an authenticated connection: its framing and flow control. */
final class RequestDecoder extends ByteToMessageDecoder implements InputBudget.Receiver {
  /** The limit of every other frame. */
  static final int MAX_REQUEST_BYTES = 16 << 10;

  /**
   * An append up to this size reaches the head although it exceeds the node's limit, because it may
   * be the retry of an entry that was stored under a higher limit.
   */
  private static final int MAX_APPEND_BYTES =
      EntryFormat.MAX_PAYLOAD_BYTES + RequestCodec.MAX_APPEND_OVERHEAD_BYTES;

  /** For an admin of all topics, whose restore or expiry lists every log, in up to 300 bytes. */
  private static final int MAX_ADMIN_BYTES = 8 << 20;

  private final ClientLoop loop;
  private final ClientChannel client;
  private final EntryValidator validator;
  private final InputBudget.Account inputAccount;

  /** The rest of an oversized append, which is discarded as it arrives. */
  private long skipBytes;

  private boolean paused;

  RequestDecoder(ClientLoop loop, ClientChannel client, InputBudget inputBudget) {
    this.loop = loop;
    this.client = client;
    this.validator = new EntryValidator(client.getSession().credential().permissions());
    this.inputAccount = inputBudget.openAccount(this);
  }

  @Override
  public void resumeReading() {
    updateReadInterest();
  }

  @Override
  public void closeStalledConnection() {
    client.refuseConnection(ErrorCode.OVERLOADED, "timed out waiting for the rest of an append");
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      while (context.channel().isActive() && decodeFrame(input)) {
        inputAccount.releaseMessage();
      }
    } catch (MalformedDataException exception) {
      client.refuseConnection(ErrorCode.MALFORMED_FRAME, String.valueOf(exception.getMessage()));
    }
    if (!context.channel().isActive()) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Unlike the superclass, requests no further read while reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    AcknowledgementCoalescer coalescer = client.findCoalescer();
    if (coalescer != null) {
      coalescer.finishRead();
    }
    discardSomeReadBytes();
    ByteBuf partialFrame = internalBuffer();
    // The start of a frame must not keep a large read buffer on each connection.
    if (partialFrame.capacity() > Math.max(MAX_REQUEST_BYTES, 2 * partialFrame.readableBytes())) {
      partialFrame.discardReadBytes().capacity(partialFrame.readableBytes());
    }
    updateReadInterest();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateReadInterest();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    inputAccount.releaseMessage();
    loop.removeClient(client);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    ClientErrors.closeAfterError(context.channel(), thrown);
  }

  /** Returns whether it consumed a frame, or the rest of one. */
  private boolean decodeFrame(ByteBuf input) {
    if (skipBytes > 0) {
      int byteCount = (int) Math.min(skipBytes, input.readableBytes());
      input.skipBytes(byteCount);
      skipBytes -= byteCount;
      return skipBytes == 0;
    }
    if (input.readableBytes() <= FrameFormat.TYPE_INDEX) {
      return false;
    }
    byte type = input.getByte(input.readerIndex() + FrameFormat.TYPE_INDEX);
    if (type == RequestCodec.APPEND_TYPE) {
      return decodeAppend(input);
    }
    if (type == RequestCodec.APPEND_GROUP_TYPE
        || type == RequestCodec.APPEND_CONDITIONAL_GROUP_TYPE) {
      return decodeGroup(input, type == RequestCodec.APPEND_GROUP_TYPE ? 0 : Long.BYTES);
    }
    boolean isAdmin =
        type == RequestCodec.ADMIN_TYPE
            && client
                .getSession()
                .credential()
                .permissions()
                .allowsActionOnAllTopics(Permissions.Action.ADMIN);
    int frameBytes =
        FrameFormat.findFrameBytes(input, isAdmin ? MAX_ADMIN_BYTES : MAX_REQUEST_BYTES);
    if (frameBytes < 0) {
      recordPartialFrame(input);
      return false;
    }
    Request request = RequestCodec.decodeRequest(input, frameBytes);
    if (request instanceof Request.Hello) {
      throw new MalformedDataException("Hello must be only the first request");
    }
    if (request instanceof Request.SelectStream) {
      client.enableCoalescing();
    }
    loop.submitRequest(client, request, frameBytes);
    return true;
  }

  private void recordPartialFrame(ByteBuf input) {
    long declaredBytes = FrameFormat.LENGTH_BYTES + input.getUnsignedInt(input.readerIndex());
    if (declaredBytes > MAX_REQUEST_BYTES) {
      inputAccount.recordInput(input.readableBytes(), (int) declaredBytes, System.nanoTime());
    }
  }

  private boolean decodeAppend(ByteBuf input) {
    long declaredBytes = FrameFormat.LENGTH_BYTES + input.getUnsignedInt(input.readerIndex());
    if (declaredBytes > MAX_APPEND_BYTES) {
      return refuseOversizedAppend(input, declaredBytes);
    }
    int frameBytes = FrameFormat.findFrameBytes(input, MAX_APPEND_BYTES);
    if (frameBytes < 0) {
      recordPartialFrame(input);
      return false;
    }
    int correlationId = input.getInt(input.readerIndex() + FrameFormat.CORRELATION_ID_INDEX);
    int logId = input.getInt(input.readerIndex() + RequestCodec.APPEND_LOG_ID_INDEX);
    AcknowledgementCoalescer coalescer = client.findCoalescer();
    if (coalescer != null) {
      coalescer.recordAppend(correlationId);
    }
    Response.Refused refusal;
    if (frameBytes > RequestChunk.CAPACITY_BYTES) {
      var append = (Request.Append) RequestCodec.decodeRequest(input, frameBytes);
      refusal = validator.findRefusal(correlationId, append.entry(), 0);
      if (refusal == null) {
        loop.submitRequest(client, append, frameBytes);
      }
    } else {
      RequestChunk chunk = loop.reserveChunk(frameBytes);
      int frameIndex = chunk.copyFrame(input, frameBytes);
      int entryIndex = frameIndex + RequestCodec.APPEND_ENTRY_INDEX;
      RequestCodec.checkEntry(chunk.getFrames(), entryIndex, frameIndex + frameBytes);
      refusal = validator.findRefusal(correlationId, chunk.getFrames(), entryIndex);
      if (refusal == null) {
        chunk.addAppend(client, frameBytes);
      }
    }
    if (refusal != null) {
      input.readerIndex(input.readerIndex() - frameBytes);
      loop.submitRefusal(client, logId, Objects.requireNonNull(findClientId(input)), refusal);
      input.skipBytes(frameBytes);
    }
    return true;
  }

  private boolean decodeGroup(ByteBuf input, int conditionBytes) {
    int frameBytes =
        FrameFormat.findFrameBytes(
            input, RequestCodec.APPEND_ENTRY_INDEX + conditionBytes + EntryGroups.MAX_BYTES);
    if (frameBytes < 0) {
      inputAccount.recordInput(
          input.readableBytes(), input.getInt(input.readerIndex()), System.nanoTime());
      return false;
    }
    var group = (Request.AppendGroup) RequestCodec.decodeRequest(input, frameBytes);
    Response.Refused refusal = validator.findRefusal(group);
    if (refusal == null) {
      loop.submitRequest(client, group, frameBytes);
    } else {
      loop.submitRefusal(
          client, group.logId(), EntryFormat.getClientId(group.entries(), 0), refusal);
    }
    return true;
  }

  private boolean refuseOversizedAppend(ByteBuf input, long frameBytes) {
    String clientId = findClientId(input);
    if (clientId == null) {
      return false;
    }
    loop.submitRefusal(
        client,
        input.getInt(input.readerIndex() + RequestCodec.APPEND_LOG_ID_INDEX),
        clientId,
        new Response.Refused(
            input.getInt(input.readerIndex() + FrameFormat.CORRELATION_ID_INDEX),
            ErrorCode.PAYLOAD_TOO_LARGE,
            "append of frameBytes=%d exceeds maxPayloadBytes=%d"
                .formatted(frameBytes, client.getMaxPayloadBytes()),
            null));
    skipBytes = frameBytes;
    return true;
  }

  /** Returns the client id of the append at the reader index, or null if it has not arrived. */
  private static @Nullable String findClientId(ByteBuf input) {
    int idIndex = input.readerIndex() + RequestCodec.APPEND_ENTRY_INDEX + EntryFormat.HEADER_BYTES;
    if (input.writerIndex() < idIndex) {
      return null;
    }
    int idLength = input.getUnsignedByte(idIndex - 1);
    return input.writerIndex() < idIndex + idLength
        ? null
        : input.toString(idIndex, idLength, StandardCharsets.UTF_8);
  }

  /** A paused connection resumes when its responses have drained to Netty's low water mark. */
  private void updateReadInterest() {
    boolean reading =
        !inputAccount.isWaiting() && client.getUnsentBytes() < ClientChannel.UNSENT_LIMIT_BYTES;
    if (reading == paused) {
      paused = !reading;
      client.getChannel().config().setAutoRead(reading);
    }
  }
}
