package io.chainlog.kafka.server;

import io.chainlog.kafka.cluster.ChainConfirmation;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.server.KafkaMetrics.CloseCause;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.OutputBudget;
import io.chainlog.transport.security.AuthenticationException;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's framing, authentication and flow control. Requests run one at a time, as on a Kafka
 * broker, except that consecutive Produce requests overlap so that they share syncs.
 */
final class KafkaConnection extends ByteToMessageDecoder implements InputBudget.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaConnection.class);

  /** The API key, its version and the correlation id. */
  private static final int MIN_FRAME_BYTES = 8;

  private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 16 << 10;
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final int MAX_PRODUCE_FRAME_BYTES = EntryFormat.MAX_PAYLOAD_BYTES + (1 << 20);
  private static final int MAX_CONCURRENT_PRODUCE_COUNT = 16;

  /** With {@code acks=0}, a slow log does not make a producer's batches larger or fewer. */
  private static final int MAX_UNACKNOWLEDGED_PRODUCE_COUNT = 256;

  private static final long AUTHENTICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Longer than a failover, in which the client's metadata and this node's table may differ. */
  private static final long MISDIRECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MIN_MISDIRECTED_COUNT = 3;

  private static final long HALF_CLOSE_TIMEOUT_MS = 2000;
  private static final long HALF_CLOSE_POLL_INTERVAL_MS = 100;

  // These bound the wait for the rest of a client's send buffer.
  private static final long INPUT_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long FINAL_INPUT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A connection that a quota delays holds this much uncharged input: two reads of a socket. */
  private static final int MAX_THROTTLED_INPUT_BYTES = 128 << 10;

  /** What all connections of a listener share. */
  record Shared(
      ApiTable apis,
      ClusterAccess cluster,
      SecurityContext security,
      InputBudget inputBudget,
      ProduceScheduler produceScheduler,
      OutputBudget outputBudget,
      KafkaMetrics metrics) {}

  private final Channel channel;
  private final Shared shared;
  private final SaslAuthenticator authenticator;
  private final InputBudget.Account inputAccount;
  private final ResponseQueue responses;
  private final ProduceScheduler.Account produceAccount;
  private final long connectNanos = System.nanoTime();
  private final ProduceThrottle throttle;

  /** Whether a frame waits for earlier requests, a quota, memory or the cluster view. */
  private boolean hasWaitingFrame;

  private boolean hasAwaitedVerdict;

  /** The requests for other leaders' partitions since the last one for a partition of this node. */
  private int misdirectedCount;

  private long firstMisdirectedNanos;

  private boolean isResumeRegistered;
  private boolean wasLastRequestProduce;

  /** Whether the node has closed the connection, and discards its input. */
  private boolean isAborted;

  /** Whether the client has sent a batch with {@code acks=0}. */
  private boolean hasUnacknowledgedInput;

  /** Whether the node sends nothing more, and reads until the client closes or a timeout. */
  private boolean isOutputShutDown;

  private long lastInputNanos = connectNanos;

  /** Input that outlives the socket: a producer with {@code acks=0} closes without waiting. */
  private @Nullable ByteBuf remainingInput;

  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  KafkaConnection(Channel channel, Shared shared) {
    this.channel = channel;
    this.shared = shared;
    throttle = new ProduceThrottle(shared.cluster());
    authenticator = new SaslAuthenticator(shared.security());
    inputAccount = shared.inputBudget().openAccount(this);
    produceAccount = shared.produceScheduler().openAccount(this::endWait);
    responses =
        new ResponseQueue(
            channel,
            shared.metrics(),
            shared.outputBudget(),
            this::resumeReading,
            this::closeStalledConnection,
            this::endConnection);
  }

  /** Completes on the loop when the socket is closed and no input remains. */
  CompletableFuture<Boolean> getTermination() {
    return termination;
  }

  /** Closes the connection if a deadline has passed or its credential is no longer valid. */
  void checkConnection(ClusterView view, long nowNanos) {
    try {
      authenticator.checkCredential();
    } catch (AuthenticationException e) {
      closeConnection(CloseCause.UNAUTHENTICATED, String.valueOf(e.getMessage()));
    }
    if (authenticator.getPrincipal() == null
        && nowNanos - connectNanos > AUTHENTICATION_TIMEOUT_NANOS) {
      closeConnection(CloseCause.UNAUTHENTICATED, "timed out waiting for SASL authentication");
    } else if (!isOutputShutDown && responses.isObsolete(view, nowNanos)) {
      // No error code both reports an unknown outcome and makes Java's client look for the leader.
      closeConnection(CloseCause.NOT_LEADER, "the node has lost a partition or the controllers");
    }
  }

  boolean hasUnacknowledgedInput() {
    return hasUnacknowledgedInput;
  }

  /**
   * Makes the client reconnect. Sarama never reads, and notices only the close that follows. A
   * close discards the kernel's input, so that is read from now on, even if its requests must wait.
   */
  void shutDownOutput() {
    if (!isOutputShutDown && channel.isActive()) {
      var _ = ((DuplexChannel) channel.flush()).shutdownOutput();
      channel.config().setAutoRead(true);
      scheduleClose(HALF_CLOSE_TIMEOUT_MS, System.nanoTime() + FINAL_INPUT_TIMEOUT_NANOS);
    }
    isOutputShutDown = true;
  }

  private void scheduleClose(long delayMs, long deadlineNanos) {
    var _ =
        channel
            .eventLoop()
            .schedule(() -> closeAfterInput(deadlineNanos), delayMs, TimeUnit.MILLISECONDS);
  }

  /** A client's close arrives behind its batches, which a slow link can delay. */
  private void closeAfterInput(long deadlineNanos) {
    if (!channel.isActive()) {
      return;
    }
    long nowNanos = System.nanoTime();
    if (!channel.config().isAutoRead()) {
      lastInputNanos = nowNanos;
    }
    if (hasUnacknowledgedInput
        && (channel.attr(KafkaExchange.PROFILE).get().noticesHalfClose() || hasPartialFrame())) {
      if (nowNanos - lastInputNanos < INPUT_IDLE_TIMEOUT_NANOS && nowNanos - deadlineNanos < 0) {
        scheduleClose(HALF_CLOSE_POLL_INTERVAL_MS, deadlineNanos);
        return;
      }
      LOGGER.warn(
          "Closing Kafka client {} before the end of its input, which may have batches with acks=0",
          channel.remoteAddress());
    }
    var _ = channel.close();
  }

  private boolean hasPartialFrame() {
    ByteBuf input = internalBuffer();
    long index = input.readerIndex();
    while (index + KafkaCodec.LENGTH_BYTES <= input.writerIndex()) {
      index += KafkaCodec.LENGTH_BYTES + input.getUnsignedInt((int) index);
    }
    return index != input.writerIndex();
  }

  /**
   * After an orderly close, a producer that never reads writes one more batch successfully, which
   * is lost. A reset fails that write, so the producer retries it. A killed process resets too.
   */
  private void recordUnacknowledgedInput() {
    if (!hasUnacknowledgedInput && channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    hasUnacknowledgedInput = true;
  }

  private void endConnection() {
    if (hasUnacknowledgedInput) {
      shutDownOutput();
    } else {
      var _ = channel.flush().close();
    }
  }

  @Override
  public void resumeReading() {
    if (!channel.config().isAutoRead() || isOutputShutDown || remainingInput != null) {
      channel.eventLoop().execute(this::decodeBufferedFrames);
    }
  }

  @Override
  public void closeStalledConnection() {
    closeConnection(
        CloseCause.STALLED, "its stalled transfer holds memory that other connections need");
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
    if (input instanceof ByteBuf bytes && bytes.isReadable()) {
      lastInputNanos = System.nanoTime();
    }
    super.channelRead(context, input);
  }

  /** Unlike the superclass, requests no further read while reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    decodeRemainingInput();
  }

  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (input.isReadable()) {
      remainingInput = input.readRetainedSlice(input.readableBytes());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing Kafka client {}: {}", channel.remoteAddress(), cause.toString());
    var _ = context.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    decodeFrames(input);
  }

  private void decodeRemainingInput() {
    ByteBuf input = remainingInput;
    if (input != null) {
      decodeFrames(input);
      if (hasWaitingFrame) {
        return;
      }
      remainingInput = null;
      input.release();
    }
    inputAccount.releaseMessage();
    termination.complete(true);
  }

  private void decodeFrames(ByteBuf input) {
    hasWaitingFrame = false;
    try {
      while (!isAborted && decodeFrame(input)) {
        inputAccount.releaseMessage();
      }
    } catch (AuthenticationException e) {
      closeConnection(CloseCause.UNAUTHENTICATED, e.toString());
    } catch (RuntimeException e) {
      // The protocol has no response to a request that cannot be parsed.
      closeConnection(CloseCause.MALFORMED, e.toString());
    }
    if (isAborted) {
      input.skipBytes(input.readableBytes());
    } else if (channel.isActive()) {
      channel
          .config()
          .setAutoRead(
              (!hasWaitingFrame && !inputAccount.isWaiting())
                  || (isOutputShutDown
                      && hasUnacknowledgedInput
                      && input.readableBytes() < MAX_PRODUCE_FRAME_BYTES));
    }
  }

  private void decodeBufferedFrames() {
    if (remainingInput != null) {
      decodeRemainingInput();
      return;
    }
    ChannelHandlerContext context = channel.pipeline().context(this);
    try {
      if (context != null) {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      }
    } catch (Exception e) {
      closeConnection(CloseCause.MALFORMED, e.toString());
    }
  }

  /** Returns whether it consumed a frame. */
  private boolean decodeFrame(ByteBuf input) throws AuthenticationException {
    if (input.readableBytes() < KafkaCodec.LENGTH_BYTES + Short.BYTES) {
      return false;
    }
    int frameBytes = input.getInt(input.readerIndex());
    boolean isProduce =
        input.getShort(input.readerIndex() + KafkaCodec.LENGTH_BYTES) == ApiKeys.PRODUCE.id;
    checkFrameBytes(frameBytes, isProduce);
    // The input budget would close a connection that holds a large frame throughout a throttle.
    if (isProduce && input.readableBytes() <= MAX_THROTTLED_INPUT_BYTES && awaitsQuota()) {
      hasWaitingFrame = true;
      inputAccount.releaseMessage();
      return false;
    }
    boolean isComplete = input.readableBytes() - KafkaCodec.LENGTH_BYTES >= frameBytes;
    ClusterView view = isComplete ? prepareRequest(input, frameBytes, isProduce) : null;
    if (view == null) {
      hasWaitingFrame = isComplete;
      if (frameBytes > MAX_UNAUTHENTICATED_FRAME_BYTES) {
        inputAccount.recordInput(input.readableBytes(), frameBytes, System.nanoTime());
      }
      return false;
    }
    var frame = new byte[frameBytes];
    input.getBytes(input.readerIndex() + KafkaCodec.LENGTH_BYTES, frame);
    if (awaitsVerdict(frame)) {
      hasWaitingFrame = true;
      return false;
    }
    input.skipBytes(KafkaCodec.LENGTH_BYTES + frameBytes);
    shared.metrics().receivedBytes.add(KafkaCodec.LENGTH_BYTES + frameBytes);
    wasLastRequestProduce = isProduce;
    if (authenticator.expectsRawToken()) {
      authenticator.authenticateClient(frame);
      var _ = channel.writeAndFlush(Unpooled.copyInt(0));
    } else {
      startRequest(ByteBuffer.wrap(frame), view);
    }
    return true;
  }

  /** Returns whether a gateway must first hear from a node about the token in {@code frame}. */
  private boolean awaitsVerdict(byte[] frame) {
    byte[] message =
        authenticator.expectsRawToken() ? frame : findSaslMessage(ByteBuffer.wrap(frame));
    if (message == null || hasAwaitedVerdict) {
      hasAwaitedVerdict = false;
      return false;
    }
    CompletableFuture<Boolean> verdict = authenticator.prepareMessage(message);
    if (verdict.isDone()) {
      return false;
    }
    isResumeRegistered = true;
    var _ =
        verdict.thenRunAsync(
            () -> {
              hasAwaitedVerdict = true;
              isResumeRegistered = false;
              resumeReading();
            },
            channel.eventLoop());
    return true;
  }

  private byte @Nullable [] findSaslMessage(ByteBuffer frame) {
    return frame.getShort(0) == ApiKeys.SASL_AUTHENTICATE.id
            && shared.apis().isSupported(frame.getShort(0), frame.getShort(2))
            && KafkaCodec.decodeRequest(frame).body() instanceof SaslAuthenticateRequestData request
        ? request.authBytes()
        : null;
  }

  private void checkFrameBytes(int frameBytes, boolean isProduce) {
    int minBytes = authenticator.expectsRawToken() ? 0 : MIN_FRAME_BYTES;
    int maxBytes = isProduce ? MAX_PRODUCE_FRAME_BYTES : MAX_FRAME_BYTES;
    maxBytes = authenticator.getPrincipal() == null ? MAX_UNAUTHENTICATED_FRAME_BYTES : maxBytes;
    if (frameBytes < minBytes || frameBytes > maxBytes) {
      throw new MalformedDataException(
          "frameBytes=%d is outside %d..%d".formatted(frameBytes, minBytes, maxBytes));
    }
  }

  /** Returns the view with which the next request can start, or null if it must wait. */
  private @Nullable ClusterView prepareRequest(ByteBuf input, int frameBytes, boolean isProduce) {
    int maxProduceCount =
        hasUnacknowledgedInput && produceAccount.hasSmallBacklog()
            ? MAX_UNACKNOWLEDGED_PRODUCE_COUNT
            : MAX_CONCURRENT_PRODUCE_COUNT;
    int maxUnfinishedCount = isProduce && wasLastRequestProduce ? maxProduceCount : 1;
    if (isResumeRegistered
        || responses.getUnfinishedCount() >= maxUnfinishedCount
        || (isProduce && awaitsQuota())) {
      return null;
    }
    CompletableFuture<ClusterView> view = shared.cluster().getView();
    Principal principal = authenticator.getPrincipal();
    if (!view.isDone()) {
      var _ = view.whenCompleteAsync((_, _) -> endWait(), channel.eventLoop());
    } else if (!isProduce
        || principal == null
        || produceAccount.requestTurn(
            principal.credential().id(), () -> estimateEntryBytes(input, frameBytes))) {
      return view.join();
    }
    isResumeRegistered = true;
    return null;
  }

  /** Returns whether a quota delays the next Produce request. Reading resumes afterwards. */
  private boolean awaitsQuota() {
    boolean isThrottled = throttle.isActive();
    if (isThrottled && !isResumeRegistered) {
      isResumeRegistered = true;
      var _ = throttle.awaitChange().whenCompleteAsync((_, _) -> endWait(), channel.eventLoop());
    }
    return isThrottled || !produceAccount.allowsOverlap();
  }

  private void endWait() {
    isResumeRegistered = false;
    resumeReading();
  }

  private long estimateEntryBytes(ByteBuf input, int frameBytes) {
    if (frameBytes > ProduceScheduler.MAX_LIGHT_BYTES) {
      return frameBytes;
    }
    byte[] frame =
        ByteBufUtil.getBytes(input, input.readerIndex() + KafkaCodec.LENGTH_BYTES, frameBytes);
    return shared
        .produceScheduler()
        .estimateEntryBytes(
            (ProduceRequestData) KafkaCodec.decodeRequest(ByteBuffer.wrap(frame)).body());
  }

  private void startRequest(ByteBuffer frame, ClusterView view) throws AuthenticationException {
    short apiKey = frame.getShort(0);
    short version = frame.getShort(2);
    boolean isSupported = shared.apis().isSupported(apiKey, version);
    if (!isSupported && apiKey != ApiKeys.API_VERSIONS.id) {
      throw new MalformedDataException(
          "apiKey=%d with version=%d is not supported".formatted(apiKey, version));
    }
    // A newer client learns the supported versions from a response of version 0.
    KafkaCodec.DecodedRequest request =
        isSupported
            ? KafkaCodec.decodeRequest(frame)
            : new KafkaCodec.DecodedRequest(
                new RequestHeaderData().setRequestApiKey(apiKey).setCorrelationId(frame.getInt(4)),
                new ApiVersionsRequestData());
    if (!request.expectsResponse()) {
      recordUnacknowledgedInput();
    } else if (!channel.isActive() || isOutputShutDown) {
      return;
    }
    if (request.body() instanceof ApiVersionsRequestData versions) {
      channel
          .attr(KafkaExchange.PROFILE)
          .set(
              new ClientProfile(
                  versions.clientSoftwareName(), versions.clientSoftwareVersion(), version));
    } else if (!channel.hasAttr(KafkaExchange.PROFILE)) {
      channel.attr(KafkaExchange.PROFILE).set(new ClientProfile());
    }
    var exchange =
        new KafkaExchange(
            channel,
            request.header(),
            authenticator.getPrincipal(),
            view,
            shared.outputBudget().getPool());
    CompletableFuture<ApiMessage> response =
        switch (request.body()) {
          case ApiVersionsRequestData _ -> describeVersions(exchange, isSupported);
          case SaslHandshakeRequestData handshake ->
              CompletableFuture.completedFuture(authenticator.handleHandshake(handshake, version));
          case SaslAuthenticateRequestData token ->
              CompletableFuture.completedFuture(authenticator.handleToken(token));
          case ApiMessage _ when authenticator.getPrincipal() == null ->
              throw new AuthenticationException("this cluster requires security.protocol=SASL_SSL");
          case ApiMessage body -> shared.apis().handleRequest(exchange, body);
        };
    if (apiKey == ApiKeys.PRODUCE.id) {
      Runnable release =
          produceAccount.recordRequest(exchange.getEntryBytes(), exchange.hasQuota());
      var _ =
          response.whenCompleteAsync(
              (_, _) -> {
                release.run();
                throttle.extendThrottle(exchange, hasUnacknowledgedInput);
              },
              channel.eventLoop());
    }
    responses.addResponse(exchange, request, response);
    checkDirection(exchange);
  }

  /** A failure closes the connection, so that the client sends its Metadata request elsewhere. */
  private CompletableFuture<ApiMessage> describeVersions(
      KafkaExchange exchange, boolean isSupported) {
    return (exchange.getProfile().prefersConnectedBroker()
            ? ChainConfirmation.detectTotalIsolation(shared.cluster(), exchange.getView())
            : CompletableFuture.completedFuture(false))
        .thenApply(
            isIsolated -> {
              if (isIsolated) {
                throw Errors.BROKER_NOT_AVAILABLE.exception();
              }
              return shared
                  .apis()
                  .describeVersions()
                  .setErrorCode((isSupported ? Errors.NONE : Errors.UNSUPPORTED_VERSION).code());
            });
  }

  /**
   * A client keeps its connection to a broker whose address another one has taken. It then asks for
   * the former's partitions for ever, unless it must reconnect.
   */
  private void checkDirection(KafkaExchange exchange) {
    long nowNanos = System.nanoTime();
    if (exchange.hasLedPartition()) {
      misdirectedCount = 0;
    } else if (exchange.isMisdirected()) {
      if (misdirectedCount++ == 0) {
        firstMisdirectedNanos = nowNanos;
      }
      if (misdirectedCount >= MIN_MISDIRECTED_COUNT
          && nowNanos - firstMisdirectedNanos > MISDIRECTION_TIMEOUT_NANOS) {
        closeConnection(CloseCause.NOT_LEADER, "it asks only for partitions of other leaders");
      }
    }
  }

  private void closeConnection(CloseCause cause, String reason) {
    if (isAborted) {
      return;
    }
    shared.metrics().recordClose(cause);
    LOGGER.info("Closing Kafka client {}: {}", channel.remoteAddress(), reason);
    if (cause == CloseCause.NOT_LEADER && hasUnacknowledgedInput) {
      shutDownOutput();
      return;
    }
    isAborted = true;
    resumeReading();
    var _ = channel.close();
  }
}
