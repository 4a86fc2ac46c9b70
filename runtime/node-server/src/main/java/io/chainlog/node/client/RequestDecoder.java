package io.chainlog.node.client;

import io.chainlog.node.NodeRuntime;
import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ByteBudget;
import io.chainlog.transport.security.AuthenticationException;
import io.chainlog.transport.security.Credential;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The incoming side of a client's connection: its handshake, framing and flow control. */
final class RequestDecoder extends ByteToMessageDecoder implements ByteBudget.Requester {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDecoder.class);

  /** The limit of every frame but an append. */
  private static final int MAX_REQUEST_BYTES = 16 << 10;

  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A connection reads the rest of a frame of this size only with a reservation for all of it. */
  private static final int MIN_RESERVED_FRAME_BYTES = 16 << 10;

  /** How long a connection may hold a reservation while others wait for one. */
  private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeRuntime runtime;
  private final ClientLoop loop;
  private final ClientChannel client;
  private final int maxPayloadBytes;
  private final long connectNanos = System.nanoTime();

  /** Null until the handshake has succeeded. */
  private @Nullable EntryValidator validator;

  /** The rest of an oversized append, which is discarded as it arrives. */
  private long skipBytes;

  private String token = "";
  private int keyGeneration;

  private boolean paused;
  private boolean waitingForReservation;
  private int reservedBytes;
  private long reservationNanos;

  RequestDecoder(NodeRuntime runtime, ClientLoop loop, ClientChannel client) {
    this.runtime = runtime;
    this.loop = loop;
    this.client = client;
    this.maxPayloadBytes = runtime.config().maxPayloadBytes();
  }

  @Override
  public void handleReservation(int byteCount) {
    waitingForReservation = false;
    reservedBytes = byteCount;
    reservationNanos = System.nanoTime();
    updateReadInterest();
  }

  /**
   * Closes the connection if a deadline has passed, or its credential or its log ids are outdated.
   */
  void checkConnection(long nowNanos) {
    Credential credential = client.credential;
    if (credential == null) {
      if (nowNanos - connectNanos > HANDSHAKE_TIMEOUT_NANOS) {
        client.refuseConnection(ErrorCode.UNAVAILABLE, "timed out waiting for Hello");
      }
    } else if (client.topicGeneration != runtime.topicGeneration().get()) {
      client.refuseConnection(ErrorCode.UNAVAILABLE, client.formatGenerationChange());
    } else if (reservedBytes > 0
        && nowNanos - reservationNanos > RESERVATION_TIMEOUT_NANOS
        && loop.getLargeFrameBudget().hasWaiters()) {
      client.refuseConnection(
          ErrorCode.OVERLOADED, "timed out waiting for the rest of frameBytes=" + reservedBytes);
    } else {
      try {
        if (keyGeneration != runtime.sockets().getSecurity().getKeyGeneration()) {
          authenticateClient();
        }
        runtime.sockets().getSecurity().checkCredential(credential);
      } catch (AuthenticationException exception) {
        client.refuseConnection(ErrorCode.UNAUTHENTICATED, String.valueOf(exception.getMessage()));
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      while (context.channel().isActive() && decodeFrame(input)) {
        releaseReservation();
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
    discardSomeReadBytes();
    ByteBuf partialFrame = internalBuffer();
    // The start of a small frame must not keep a large read buffer on each connection.
    if (partialFrame.capacity() > MIN_RESERVED_FRAME_BYTES && !hasRequestedReservation()) {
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
    releaseReservation();
    loop.removeClient(this, client);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    Throwable cause = thrown instanceof DecoderException ? thrown.getCause() : thrown;
    LOGGER
        .atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log("Closing client {}: {}", context.channel().remoteAddress(), thrown.toString());
    var _ = context.close();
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
    if (validator != null
        && input.getByte(input.readerIndex() + FrameFormat.TYPE_INDEX)
            == RequestCodec.APPEND_TYPE) {
      return decodeAppend(input, validator);
    }
    int frameBytes = FrameFormat.findFrameBytes(input, MAX_REQUEST_BYTES);
    if (frameBytes < 0) {
      return false;
    }
    Request request = RequestCodec.decodeRequest(input, frameBytes);
    if (validator == null && request instanceof Request.Hello hello) {
      handleHello(hello);
    } else if (validator == null || request instanceof Request.Hello) {
      throw new MalformedDataException("Hello must be the first request, and only the first");
    } else {
      loop.reserveChunk(frameBytes).addEvent(client, request, frameBytes);
    }
    return true;
  }

  private boolean decodeAppend(ByteBuf input, EntryValidator validator) {
    int maxFrameBytes = maxPayloadBytes + RequestCodec.MAX_APPEND_OVERHEAD_BYTES;
    long declaredBytes = FrameFormat.LENGTH_BYTES + input.getUnsignedInt(input.readerIndex());
    if (declaredBytes > maxFrameBytes) {
      return refuseOversizedAppend(input, declaredBytes);
    }
    int frameBytes = FrameFormat.findFrameBytes(input, maxFrameBytes);
    if (frameBytes < 0) {
      if (declaredBytes >= MIN_RESERVED_FRAME_BYTES && !hasRequestedReservation()) {
        waitingForReservation = true;
        loop.getLargeFrameBudget().requestReservation(this, (int) declaredBytes);
        updateReadInterest();
      }
      return false;
    }
    if (frameBytes > RequestChunk.CAPACITY_BYTES) {
      var append = (Request.Append) RequestCodec.decodeRequest(input, frameBytes);
      if (validator.admitEntry(append.correlationId(), append.entry(), 0)) {
        loop.reserveChunk(frameBytes).addEvent(client, append, frameBytes);
      }
      return true;
    }
    RequestChunk chunk = loop.reserveChunk(frameBytes);
    int frameIndex = chunk.copyFrame(input, frameBytes);
    byte[] frames = chunk.getFrames();
    int entryIndex = frameIndex + RequestCodec.APPEND_ENTRY_INDEX;
    RequestCodec.checkEntry(frames, entryIndex, frameIndex + frameBytes);
    int correlationId = BigEndian.getInt(frames, frameIndex + FrameFormat.CORRELATION_ID_INDEX);
    if (validator.admitEntry(correlationId, frames, entryIndex)) {
      chunk.addAppend(client, frameBytes);
    }
    return true;
  }

  private boolean refuseOversizedAppend(ByteBuf input, long frameBytes) {
    if (input.readableBytes() < FrameFormat.HEADER_BYTES) {
      return false;
    }
    client.refuseRequest(
        input.getInt(input.readerIndex() + FrameFormat.CORRELATION_ID_INDEX),
        ErrorCode.PAYLOAD_TOO_LARGE,
        "append of frameBytes=%d exceeds maxPayloadBytes=%d"
            .formatted(frameBytes, maxPayloadBytes));
    skipBytes = frameBytes;
    return true;
  }

  private void handleHello(Request.Hello hello) {
    if (client.limitMessage != null) {
      client.refuseConnection(ErrorCode.TOO_MANY_CONNECTIONS, client.limitMessage);
      return;
    }
    if (hello.protocolVersion() != FrameFormat.PROTOCOL_VERSION || !hello.options().isSupported()) {
      client.refuseConnection(
          ErrorCode.UNSUPPORTED_VERSION,
          "protocolVersion=%d with options=%#x, expected %d with a subset of %#x"
              .formatted(
                  hello.protocolVersion(),
                  hello.options().bits(),
                  FrameFormat.PROTOCOL_VERSION,
                  ProtocolOptions.ALL.bits()));
      return;
    }
    token = hello.credential();
    Credential credential;
    try {
      credential = authenticateClient();
    } catch (AuthenticationException exception) {
      client.refuseConnection(ErrorCode.UNAUTHENTICATED, String.valueOf(exception.getMessage()));
      return;
    }
    client.credential = credential;
    client.topicGeneration = runtime.topicGeneration().get();
    client.protocolOptions = hello.options();
    validator = new EntryValidator(client, credential.permissions(), maxPayloadBytes);
    client.sendLocalResponse(
        new Response.Welcome(
            hello.correlationId(),
            runtime.clusterId().get(),
            runtime.identity().nodeId(),
            maxPayloadBytes,
            client.topicGeneration));
  }

  /** Reads the generation first, so that a concurrent reload causes another verification. */
  private Credential authenticateClient() throws AuthenticationException {
    keyGeneration = runtime.sockets().getSecurity().getKeyGeneration();
    return runtime.sockets().getSecurity().authenticateClient(token);
  }

  private boolean hasRequestedReservation() {
    return waitingForReservation || reservedBytes > 0;
  }

  private void releaseReservation() {
    if (hasRequestedReservation()) {
      int grantedBytes = reservedBytes;
      waitingForReservation = false;
      reservedBytes = 0;
      loop.getLargeFrameBudget().releaseReservation(this, grantedBytes);
    }
  }

  /** A paused connection resumes when its responses have drained to Netty's low water mark. */
  private void updateReadInterest() {
    boolean reading =
        !waitingForReservation && client.getUnsentBytes() < ClientChannel.UNSENT_LIMIT_BYTES;
    if (reading == paused) {
      paused = !reading;
      client.getChannel().config().setAutoRead(reading);
    }
  }
}
