package io.chainlog.client.netty;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.ResponseCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One socket. The requests of one event-loop iteration share a buffer and a system call. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through exceptionCaught.
final class NettyConnection extends ByteToMessageDecoder implements Connection {
  private static final int SMALL_REQUEST_BYTES = 128;
  private static final int MAX_COALESCED_BYTES = 64 << 10;

  private final NettyConnector connector;
  private final ConnectionListener listener;
  private @Nullable Channel channel;
  private @Nullable ByteBuf unsentRequests;
  private boolean isConnected;
  private boolean isFlushRequested;
  private boolean isClosed;
  private boolean hasResponse;

  /** That of the response that has arrived in part, or 0. */
  private int partialCorrelationId;

  private boolean hasDecodedInRead;

  NettyConnection(NettyConnector connector, ConnectionListener listener) {
    this.connector = connector;
    this.listener = listener;
  }

  boolean isClosed() {
    return isClosed;
  }

  /**
   * Runs {@code initializer} once the socket has connected, before the first request is written.
   */
  void attachChannel(ChannelFuture connectFuture, Consumer<Channel> initializer) {
    // A socket that could not be created, for lack of descriptors, has no event loop to report on.
    if (connectFuture.isDone() && !connectFuture.isSuccess()) {
      reportClose(connectFuture.cause());
      return;
    }
    channel = connectFuture.channel();
    connectFuture.addListener(
        future -> {
          if (future.isSuccess()) {
            initializer.accept(connectFuture.channel());
            isConnected = true;
            // A local connection may complete inside the call that opens it.
            connector.runLater(listener::handleConnect);
            flushRequests();
          } else {
            reportClose(future.cause());
          }
        });
  }

  @Override
  public void sendRequest(Request request) {
    if (isClosed) {
      return;
    }
    int frameBytes =
        request instanceof Request.Append append
            ? RequestCodec.APPEND_ENTRY_INDEX + append.entry().length
            : SMALL_REQUEST_BYTES;
    int capacity = frameBytes;
    if (unsentRequests != null && isConnected && unsentRequests.writableBytes() < frameBytes) {
      // A new buffer of twice the size avoids the copy that growing this one would need.
      capacity = Math.max(frameBytes, Math.min(2 * unsentRequests.capacity(), MAX_COALESCED_BYTES));
      writeUnsentRequests();
    }
    if (unsentRequests == null) {
      unsentRequests = ByteBufAllocator.DEFAULT.ioBuffer(capacity);
    }
    RequestCodec.encodeRequest(request, unsentRequests);
    if (!isFlushRequested) {
      isFlushRequested = true;
      connector.requestFlush(this);
    }
  }

  void flushRequests() {
    isFlushRequested = false;
    if (isConnected && unsentRequests != null) {
      writeUnsentRequests();
      Objects.requireNonNull(channel).flush();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    if (unsentRequests != null) {
      unsentRequests.release();
      unsentRequests = null;
    }
    if (channel != null) {
      EventLoops.abortChannel(channel);
    }
  }

  /** Closes the socket, and tells the listener outside the current call stack. */
  void reportClose(Throwable failure) {
    if (isClosed) {
      return;
    }
    close();
    ErrorCode code = ErrorCode.UNAVAILABLE;
    Throwable rootCause = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      rootCause = cause;
      if (cause instanceof CertificateException) {
        code = ErrorCode.UNAUTHENTICATED;
      }
    }
    String message = Objects.requireNonNullElse(rootCause.getMessage(), rootCause.toString());
    var cause = new ChainlogException(code, message, failure);
    connector.runLater(() -> listener.handleClose(cause));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    hasDecodedInRead = true;
    partialCorrelationId = 0;
    while (!isClosed && input.isReadable()) {
      int frameBytes = FrameFormat.findFrameBytes(input, FrameFormat.MAX_RESPONSE_BYTES);
      if (frameBytes < 0) {
        if (input.readableBytes() >= FrameFormat.HEADER_BYTES) {
          partialCorrelationId =
              input.getInt(input.readerIndex() + FrameFormat.CORRELATION_ID_INDEX);
        }
        listener.handlePartialResponse(partialCorrelationId);
        return;
      }
      hasResponse = true;
      listener.handleResponse(ResponseCodec.decodeResponse(input, frameBytes));
    }
    input.skipBytes(input.readableBytes());
  }

  /** TLS passes on only whole records. One can take seconds on a narrow link, and is no silence. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (!hasDecodedInRead && !isClosed) {
      listener.handlePartialResponse(partialCorrelationId);
    }
    hasDecodedInRead = false;
    super.channelReadComplete(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (!isClosed) {
      String hint =
          hasResponse || context.pipeline().get(SslHandler.class) != null
              ? ""
              : " before its first response; it may require TLS";
      reportClose(new IOException("the node closed the connection" + hint));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    reportClose(cause);
  }

  private void writeUnsentRequests() {
    Channel openChannel = Objects.requireNonNull(channel);
    ByteBuf requests = unsentRequests;
    unsentRequests = null;
    openChannel.write(requests, openChannel.voidPromise());
  }
}
