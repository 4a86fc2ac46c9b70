package io.chainlog.http.server;

import io.chainlog.protocol.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, which has one request in progress at a time.
 *
 * <p>READING goes to HANDLING with the end of a body, and back once the response is written. A
 * stream, or an error before the end of a body, goes to DISCARDING until the connection closes.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  static final int MAX_BODY_BYTES = 8 << 20;

  /** Closing a socket with unread input resets it, and the client may lose the response. */
  private static final long LINGER_SECONDS = 2;

  private enum State {
    READING,
    HANDLING,
    DISCARDING
  }

  private final Channel channel;
  private final Router router;

  /** Bytes of request bodies that all connections together may still hold. */
  private final Semaphore bodyBudget;

  private State state = State.READING;
  private Router.@Nullable Match match;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private int reservedBytes;
  private boolean keepAlive;
  private boolean supportsChunks;

  HttpConnection(Channel channel, Router router, Semaphore bodyBudget) {
    this.channel = channel;
    this.router = router;
    this.bodyBudget = bodyBudget;
  }

  Channel getChannel() {
    return channel;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (state != State.READING) {
      return;
    }
    try {
      if (message.decoderResult().isFailure()) {
        throw new HttpError(
            ErrorCode.MALFORMED_FRAME,
            "malformed HTTP request: " + message.decoderResult().cause().getMessage());
      }
      if (message instanceof HttpRequest request) {
        beginRequest(request);
      }
      if (message instanceof HttpContent content) {
        addContent(content.content());
      }
    } catch (HttpError error) {
      state = State.DISCARDING;
      keepAlive = false;
      sendError(error);
      return;
    }
    if (message instanceof LastHttpContent && match != null) {
      dispatchRequest(match);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      closeChannel();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // A request in progress holds its body until its response is attempted.
    if (state != State.HANDLING) {
      releaseBody();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeChannel();
  }

  void sendError(HttpError error) {
    ByteBuf content =
        Json.writeLine(
            channel.alloc().buffer(),
            json -> {
              json.writeStringProperty("status", "refused");
              Json.writeErrorFields(json, error.getCode(), String.valueOf(error.getMessage()));
            });
    sendResponse(Exchange.createResponse(error.getStatus(), Exchange.JSON_TYPE, content));
  }

  void sendResponse(FullHttpResponse response) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> sendResponse(response));
      return;
    }
    HttpUtil.setContentLength(response, response.content().readableBytes());
    addCommonHeaders(response);
    channel.writeAndFlush(response).addListener(_ -> finishRequest());
  }

  /** Must run on the channel's thread. */
  void beginStream(String contentType) {
    state = State.DISCARDING;
    keepAlive = false;
    releaseBody();
    var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    HttpUtil.setTransferEncodingChunked(response, supportsChunks);
    addCommonHeaders(response);
    var _ = channel.writeAndFlush(response);
    channel.config().setAutoRead(true);
  }

  private void beginRequest(HttpRequest request) {
    keepAlive = HttpUtil.isKeepAlive(request);
    supportsChunks = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    match = router.matchRequest(request);
    checkContentEncoding(request);
    checkBodySize(HttpUtil.getContentLength(request, 0L));
    if (HttpUtil.is100ContinueExpected(request)) {
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void addContent(ByteBuf content) {
    int byteCount = content.readableBytes();
    if (byteCount > 0 && match != null && match.permissions() == null) {
      throw HttpError.createInvalidArgument(match.route().pathPattern() + " takes no body");
    }
    checkBodySize((long) reservedBytes + byteCount);
    if (!bodyBudget.tryAcquire(byteCount)) {
      throw new HttpError(ErrorCode.OVERLOADED, "the node holds too many request bodies");
    }
    reservedBytes += byteCount;
    body.writeBytes(ByteBufUtil.getBytes(content));
  }

  private void dispatchRequest(Router.Match matched) {
    state = State.HANDLING;
    channel.config().setAutoRead(false);
    var exchange = new Exchange(this, matched, body.toByteArray());
    body = new ByteArrayOutputStream(0);
    try {
      matched.route().handler().accept(exchange);
    } catch (RuntimeException failure) {
      exchange.sendFailure(failure);
    }
  }

  private void finishRequest() {
    releaseBody();
    if (state == State.DISCARDING) {
      var _ = ((DuplexChannel) channel).shutdownOutput();
      channel.config().setAutoRead(true);
      var _ = channel.eventLoop().schedule(this::closeChannel, LINGER_SECONDS, TimeUnit.SECONDS);
    } else if (keepAlive) {
      state = State.READING;
      // A later task, because pipelined requests would otherwise recurse.
      channel.eventLoop().execute(() -> channel.config().setAutoRead(true));
    } else {
      closeChannel();
    }
  }

  private void closeChannel() {
    var _ = channel.close();
  }

  private void releaseBody() {
    bodyBudget.release(reservedBytes);
    reservedBytes = 0;
    body = new ByteArrayOutputStream(0);
  }

  private void addCommonHeaders(HttpResponse response) {
    response.headers().set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
    response.headers().set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    response.headers().set("x-content-type-options", "nosniff");
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      response.headers().set(HttpHeaderNames.RETRY_AFTER, 1);
    }
  }

  /** Compressed bytes would be stored as the payload, and no reader would learn their encoding. */
  private static void checkContentEncoding(HttpRequest request) {
    String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    if (!encoding.equalsIgnoreCase("identity")) {
      throw new HttpError(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          ErrorCode.INVALID_ARGUMENT,
          "Content-Encoding '%s' is not supported; send the body uncompressed".formatted(encoding));
    }
  }

  private static void checkBodySize(long byteCount) {
    if (byteCount > MAX_BODY_BYTES) {
      throw new HttpError(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "request body of at least %d bytes exceeds %d".formatted(byteCount, MAX_BODY_BYTES));
    }
  }
}
