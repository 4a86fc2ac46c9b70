package io.chainlog.http.server;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.OutputBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, which has one request in progress at a time.
 *
 * <p>READING goes to HANDLING with the end of a body, and back once the response is written. A
 * stream, or an error before the end of a body, goes to DISCARDING until the connection closes.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements InputBudget.Receiver {
  static final int MAX_BODY_BYTES = 8 << 20;

  /** Closing a socket with unread input resets it, and the client may lose the response. */
  private static final long LINGER_SECONDS = 2;

  private static final long MEMORY_TIMEOUT_SECONDS = 10;
  private static final long MEMORY_POLL_INTERVAL_MS = 200;

  private enum State {
    READING,

    /** A gateway waits for a node's verdict on the token. */
    AUTHENTICATING,

    HANDLING,
    DISCARDING
  }

  private final Channel channel;
  private final Router router;

  private final ConnectionTable connections;

  /** Charged for {@code body}, which is in direct memory. */
  private final InputBudget.Account inputAccount;

  /** Bounds the bodies that handlers hold on the heap. */
  private final BodyBudget handlerBudget;

  private final OutputBudget.Account outputAccount;

  private final Consumer<ErrorCode> errorRecorder;

  private State state = State.READING;
  private Router.@Nullable Match match;
  private @Nullable ByteBuf body;
  private int maxBodyBytes;
  private BodyBudget.@Nullable Reservation reservation;
  private boolean isInputClosed;
  private boolean keepAlive;
  private boolean supportsChunks;
  private boolean headRequest;

  HttpConnection(
      Channel channel,
      Router router,
      ConnectionTable connections,
      InputBudget inputBudget,
      BodyBudget handlerBudget,
      OutputBudget outputBudget,
      Consumer<ErrorCode> errorRecorder) {
    this.channel = channel;
    this.router = router;
    this.connections = connections;
    this.inputAccount = inputBudget.openAccount(this);
    this.handlerBudget = handlerBudget;
    this.outputAccount = outputBudget.openAccount(channel);
    this.errorRecorder = errorRecorder;
  }

  boolean isHeadRequest() {
    return headRequest;
  }

  @Override
  public void resumeReading() {
    channel.eventLoop().execute(this::continueReading);
  }

  @Override
  public void closeStalledConnection() {
    if (state == State.READING) {
      refuseRequest(
          new HttpError(ErrorCode.OVERLOADED, "timed out waiting for the rest of the body"));
    }
  }

  OutputBudget.Account getOutputAccount() {
    return outputAccount;
  }

  Channel getChannel() {
    return channel;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (state == State.READING
        && message instanceof HttpRequest request
        && request.decoderResult().isSuccess()) {
      CompletableFuture<Boolean> verdict = router.prepareRequest(request);
      if (!verdict.isDone()) {
        state = State.AUTHENTICATING;
        updateReadInterest();
        var _ = verdict.thenRunAsync(() -> resumeRequest(request), channel.eventLoop());
      }
    }
    handleMessage(message);
  }

  private void resumeRequest(HttpRequest request) {
    state = State.READING;
    handleMessage(request);
    continueReading();
  }

  private void handleMessage(HttpObject message) {
    if (state != State.READING || !channel.isOpen()) {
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
      refuseRequest(error);
      return;
    }
    if (message instanceof LastHttpContent && match != null) {
      finishBody();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      closeChannel();
    } else if (event instanceof ChannelInputShutdownEvent
        || event.equals(SslCloseCompletionEvent.SUCCESS)) {
      isInputClosed = true;
      if (state == State.DISCARDING) {
        closeChannel();
      } else {
        resumeReading();
      }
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
    errorRecorder.accept(error.getCode());
    ByteBuf content =
        Json.writeLine(
            channel.alloc().buffer(),
            json -> {
              json.writeStringProperty("status", "refused");
              Json.writeErrorFields(json, error.getCode(), String.valueOf(error.getMessage()));
            });
    FullHttpResponse response =
        HttpExchange.createResponse(error.getStatus(), HttpExchange.JSON_TYPE, content);
    if (!error.getAllowedMethods().isEmpty()) {
      response.headers().set(HttpHeaderNames.ALLOW, error.getAllowedMethods());
    }
    sendResponse(response);
  }

  void sendResponse(FullHttpResponse response) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> sendResponse(response));
      return;
    }
    HttpUtil.setContentLength(response, response.content().readableBytes());
    addCommonHeaders(response);
    if (headRequest) {
      response.content().clear();
    }
    // The handler has finished, and a client that does not read must not hold its memory.
    releaseBody();
    int byteCount = response.content().capacity();
    outputAccount.chargeBytes(byteCount);
    if (isInputClosed) {
      // Netty 4.2 removes a socket without read interest from epoll, and then fails a partial
      // write.
      // A new registration adds it again.
      channel
          .deregister()
          .addListener(
              _ ->
                  channel
                      .eventLoop()
                      .register(channel)
                      .addListener(_ -> writeResponse(response, byteCount)));
    } else {
      writeResponse(response, byteCount);
    }
  }

  private void writeResponse(FullHttpResponse response, int byteCount) {
    channel
        .writeAndFlush(response)
        .addListener(
            write -> {
              outputAccount.releaseBytes(byteCount);
              keepAlive &= write.isSuccess();
              finishRequest();
            });
  }

  /** Ends a request for which no response can be built. Must run on the channel's thread. */
  void abortRequest() {
    releaseBody();
    closeChannel();
  }

  /** Must run on the channel's thread. */
  void beginStream(String contentType, Map<String, String> headers) {
    state = State.DISCARDING;
    keepAlive = false;
    releaseBody();
    var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    headers.forEach(response.headers()::set);
    // nginx would otherwise withhold entries until its buffer is full.
    response.headers().set("x-accel-buffering", "no");
    HttpUtil.setTransferEncodingChunked(response, supportsChunks);
    addCommonHeaders(response);
    var _ = channel.writeAndFlush(response);
    channel.config().setAutoRead(true);
  }

  private void beginRequest(HttpRequest request) {
    keepAlive = HttpUtil.isKeepAlive(request);
    supportsChunks = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    headRequest = request.method().equals(HttpMethod.HEAD);
    match = router.matchRequest(request);
    BodyEncodings.checkEncodings(request);
    checkBodySize(HttpUtil.getContentLength(request, 0L));
    // No request limit covers these routes, so a wait for their bodies could take every connection.
    if (!match.route().isApi()
        && (HttpUtil.getContentLength(request, 0L) > 0
            || HttpUtil.isTransferEncodingChunked(request))) {
      throw HttpError.createInvalidArgument(match.route().pathPattern() + " takes no body");
    }
    maxBodyBytes = HttpUtil.getContentLength(request, MAX_BODY_BYTES);
    connections.beginRequest(channel, match.route());
    if (HttpUtil.is100ContinueExpected(request)) {
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void addContent(ByteBuf content) {
    int byteCount = content.readableBytes();
    if (byteCount == 0) {
      return;
    }
    if (body == null) {
      body = channel.alloc().directBuffer(byteCount, maxBodyBytes);
    }
    checkBodySize((long) body.readableBytes() + byteCount);
    body.writeBytes(content);
    inputAccount.recordInput(body.readableBytes(), maxBodyBytes, System.nanoTime());
    updateReadInterest();
  }

  private void updateReadInterest() {
    channel
        .config()
        .setAutoRead(
            state != State.HANDLING && state != State.AUTHENTICATING && !inputAccount.isWaiting());
  }

  private void continueReading() {
    updateReadInterest();
    // That call has delivered any pipelined request, so no complete one remains in this state.
    if (isInputClosed && state == State.READING && !inputAccount.isWaiting()) {
      closeChannel();
    }
  }

  private void refuseRequest(HttpError error) {
    state = State.DISCARDING;
    keepAlive = false;
    sendError(error);
  }

  private void finishBody() {
    state = State.HANDLING;
    updateReadInterest();
    if (body == null) {
      dispatchRequest();
    } else {
      reserveMemory(body.readableBytes());
    }
  }

  private void reserveMemory(int byteCount) {
    Router.Match matched = Objects.requireNonNull(match);
    String destination = matched.route().destinationFinder().apply(matched.parameters());
    BodyBudget.Reservation requested =
        handlerBudget.requestReservation(
            destination, byteCount, () -> channel.eventLoop().execute(this::dispatchRequest));
    reservation = requested;
    refuseIfStalled(requested, System.nanoTime());
  }

  /** A waiting body holds the input budget, which all logs share. */
  private void refuseIfStalled(BodyBudget.Reservation requested, long startNanos) {
    if (!requested.isWaiting()) {
      return;
    }
    long waitNanos = System.nanoTime() - startNanos;
    // Another thread may have granted it by now, and has then queued its dispatch.
    if ((requested.isDestinationStalled()
            || waitNanos > TimeUnit.SECONDS.toNanos(MEMORY_TIMEOUT_SECONDS))
        && requested.cancelWait()) {
      releaseBody();
      sendError(
          new HttpError(
              ErrorCode.OVERLOADED,
              "timed out after %d ms waiting for the memory of earlier appends"
                  .formatted(TimeUnit.NANOSECONDS.toMillis(waitNanos))));
    } else {
      var _ =
          channel
              .eventLoop()
              .schedule(
                  () -> refuseIfStalled(requested, startNanos),
                  MEMORY_POLL_INTERVAL_MS,
                  TimeUnit.MILLISECONDS);
    }
  }

  private void dispatchRequest() {
    Router.Match matched = Objects.requireNonNull(match);
    var exchange =
        new HttpExchange(this, matched, body == null ? new byte[0] : ByteBufUtil.getBytes(body));
    releaseInput();
    try {
      matched.route().handler().accept(exchange);
    } catch (RuntimeException | OutOfMemoryError failure) {
      exchange.sendFailure(failure);
    }
  }

  private void finishRequest() {
    connections.finishRequest(channel);
    if (state == State.DISCARDING) {
      var _ = ((DuplexChannel) channel).shutdownOutput();
      channel.config().setAutoRead(true);
      var _ = channel.eventLoop().schedule(this::closeChannel, LINGER_SECONDS, TimeUnit.SECONDS);
    } else if (keepAlive) {
      // A later task, because pipelined requests would otherwise recurse.
      channel
          .eventLoop()
          .execute(
              () -> {
                state = State.READING;
                continueReading();
              });
    } else {
      closeChannel();
    }
  }

  private void closeChannel() {
    var _ = channel.close();
  }

  void releaseBody() {
    releaseInput();
    if (reservation != null) {
      reservation.releaseBytes();
      reservation = null;
    }
  }

  private void releaseInput() {
    inputAccount.releaseMessage();
    if (body != null) {
      body.release();
      body = null;
    }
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

  private static void checkBodySize(long byteCount) {
    if (byteCount > MAX_BODY_BYTES) {
      throw new HttpError(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "request body of at least %d bytes exceeds %d".formatted(byteCount, MAX_BODY_BYTES));
    }
  }
}
