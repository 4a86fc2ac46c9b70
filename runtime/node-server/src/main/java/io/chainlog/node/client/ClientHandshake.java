package io.chainlog.node.client;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.transport.security.AuthenticationException;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates a new connection by its Hello. It runs on a handshake thread, as the TLS handshake
 * before it does, so that a reconnect storm delays no append on an established connection.
 */
final class ClientHandshake extends ByteToMessageDecoder {
  private static final long TIMEOUT_SECONDS = 30;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClientPort port;
  private final @Nullable String limitMessage;

  /** Whether the connection has come through the peer port. */
  private final boolean isInternal;

  private final BiConsumer<ClientSession, Response.Welcome> successHandler;
  private @Nullable Future<?> timeout;
  private boolean finished;
  private boolean hasHello;

  /**
   * {@code limitMessage} is set past the node's connection limit. That refusal waits for Hello,
   * because closing a socket with unread input resets it, and under TLS nothing can be sent before
   * the handshake. {@code successHandler} replaces this handler, which passes on any further input.
   */
  ClientHandshake(
      ClientPort port,
      boolean isInternal,
      @Nullable String limitMessage,
      BiConsumer<ClientSession, Response.Welcome> successHandler) {
    this.port = port;
    this.isInternal = isInternal;
    this.limitMessage = limitMessage;
    this.successHandler = successHandler;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () ->
                    refuseConnection(context, ErrorCode.UNAVAILABLE, "timed out waiting for Hello"),
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    finishHandshake();
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    ClientErrors.closeAfterError(context.channel(), thrown);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      int frameBytes =
          finished || hasHello
              ? -1
              : FrameFormat.findFrameBytes(input, RequestDecoder.MAX_REQUEST_BYTES);
      if (frameBytes < 0) {
        return;
      }
      if (!(RequestCodec.decodeRequest(input, frameBytes) instanceof Request.Hello hello)) {
        throw new MalformedDataException("Hello must be the first request");
      }
      hasHello = true;
      prepareHello(context, hello);
    } catch (MalformedDataException exception) {
      refuseConnection(context, ErrorCode.MALFORMED_FRAME, String.valueOf(exception.getMessage()));
    }
  }

  /** The superclass would go on reading while a gateway waits for a node's verdict. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  private void prepareHello(ChannelHandlerContext context, Request.Hello hello) {
    CompletableFuture<Boolean> verdict =
        port.sockets().getSecurity().prepareAuthentication(hello.credential());
    context.channel().config().setAutoRead(verdict.isDone());
    var _ =
        verdict.thenRunAsync(
            () -> {
              if (finished) {
                return;
              }
              context.channel().config().setAutoRead(true);
              try {
                handleHello(context, hello);
              } catch (AuthenticationException exception) {
                refuseConnection(
                    context, exception.getErrorCode(), String.valueOf(exception.getMessage()));
              }
            },
            context.executor());
  }

  private void handleHello(ChannelHandlerContext context, Request.Hello hello)
      throws AuthenticationException {
    if (limitMessage != null) {
      refuseConnection(context, ErrorCode.TOO_MANY_CONNECTIONS, limitMessage);
      return;
    }
    if (hello.protocolVersion() != FrameFormat.PROTOCOL_VERSION || !hello.options().isSupported()) {
      refuseConnection(
          context,
          ErrorCode.UNSUPPORTED_VERSION,
          "protocolVersion=%d with options=%#x, expected %d with at least %#x; use a client of release 1.1.0 or later"
              .formatted(
                  hello.protocolVersion(),
                  hello.options().bits(),
                  FrameFormat.PROTOCOL_VERSION,
                  ProtocolOptions.REQUIRED.bits()));
      return;
    }
    SecurityContext security = port.sockets().getSecurity();
    // Read first, so that a concurrent reload causes another verification.
    int keyGeneration = security.getKeyGeneration();
    var session =
        new ClientSession(
            hello.credential(),
            isInternal && hello.credential().isEmpty()
                ? CertificateRole.getRemoteCredential(context.channel())
                : security.authenticateClient(hello.credential()),
            keyGeneration,
            port.topicGeneration().get(),
            port.role() == CertificateRole.GATEWAY
                ? hello.options().selectGatewayOptions()
                : hello.options().selectKnownOptions(),
            port.maxPayloadBytes(),
            isInternal);
    finishHandshake();
    successHandler.accept(
        session,
        new Response.Welcome(
            hello.correlationId(),
            port.clusterId().get(),
            port.serverId(),
            session.maxPayloadBytes(),
            session.topicGeneration(),
            session.options(),
            RANDOM.nextLong() | 1,
            port.site()));
  }

  private void refuseConnection(ChannelHandlerContext context, ErrorCode code, String message) {
    port.refusals().recordEvent(code);
    finishHandshake();
    ByteBuf frame = context.alloc().directBuffer();
    ResponseCodec.encodeResponse(new Response.Refused(0, code, message, null), frame);
    var _ = context.writeAndFlush(frame);
    var _ = context.close();
  }

  private void finishHandshake() {
    finished = true;
    Objects.requireNonNull(timeout).cancel(false);
  }
}
