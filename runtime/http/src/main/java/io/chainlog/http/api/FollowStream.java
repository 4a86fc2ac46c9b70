package io.chainlog.http.api;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.HttpExchange;
import io.chainlog.http.server.Json;
import io.chainlog.protocol.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * A subscription as a chunked response with one JSON object a line. A reader that falls behind
 * pauses its subscription. The listener methods, and all fields, belong to the client's thread.
 */
final class FollowStream implements SubscriptionListener {
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final long KEEPALIVE_INTERVAL_SECONDS = 5;

  /** Several failovers. Another server may reach the members, if this one is cut off. */
  private static final int MAX_SILENCE_SECONDS = 4;

  /** Its lines share a generator, which costs more to create than a short line does to write. */
  private record Chunk(ByteBuf buffer, JsonGenerator generator) {}

  private final HttpExchange exchange;
  private final ChainlogClient client;
  private final LogName log;
  private final PayloadEncoding encoding;
  private final Channel channel;

  /** Follows the last encoded entry. */
  private StartPosition start;

  private @Nullable Subscription subscription;
  private @Nullable Chunk pendingChunk;
  private boolean flushScheduled;

  /** Whether a member has answered, or the stream has waited for memory, since the last check. */
  private volatile boolean hasProgress;

  /** Only the channel's thread uses it. */
  private int silentCheckCount;

  /** Sends the head of the response. */
  FollowStream(
      HttpExchange exchange,
      ChainlogClient client,
      LogName log,
      PayloadEncoding encoding,
      StartPosition start) {
    this.start = start;
    this.exchange = exchange;
    this.client = client;
    this.log = log;
    this.encoding = encoding;
    channel =
        exchange.beginStream(
            HttpExchange.JSON_LINES_TYPE,
            start instanceof StartPosition.Position(ReadPosition position)
                ? Map.of("chainlog-start-position", position.toString())
                : Map.of());
  }

  void startStream() {
    Future<?> keepalive =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::sendKeepalive,
                KEEPALIVE_INTERVAL_SECONDS,
                KEEPALIVE_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> keepalive.cancel(false));
    Future<?> silenceCheck =
        channel.eventLoop().scheduleWithFixedDelay(this::checkSilence, 1, 1, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> silenceCheck.cancel(false));
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelWritabilityChanged(ChannelHandlerContext context) {
                if (channel.isWritable()) {
                  updateSubscription(Subscription::resumeDelivery);
                }
                context.fireChannelWritabilityChanged();
              }
            });
    client.getEventLoop().execute(this::subscribeToLog);
    channel.closeFuture().addListener(_ -> updateSubscription(Subscription::close));
  }

  @Override
  public void handleEntry(LogEntry entry) {
    recordProgress();
    if (!exchange.getOutputAccount().requestSpace(ReadResponse.estimateEncodedBytes(entry))) {
      // A paused subscription would retain the entry's batch.
      Objects.requireNonNull(subscription).close();
      flushChunk();
      scheduleSubscription();
      return;
    }
    start = StartPosition.atPosition(entry.getNextPosition());
    if (pendingChunk == null) {
      ByteBuf buffer = exchange.allocateBuffer();
      pendingChunk = new Chunk(buffer, Json.createGenerator(buffer));
    }
    Json.writeLine(pendingChunk.generator, json -> encoding.writeEntryFields(json, entry));
    if (pendingChunk.buffer.readableBytes() >= MAX_CHUNK_BYTES) {
      flushChunk();
    } else if (!flushScheduled) {
      flushScheduled = true;
      client.getEventLoop().execute(this::runScheduledFlush);
    }
  }

  @Override
  public void handleLatestOffset(long latestOffset) {
    recordProgress();
  }

  @Override
  public void handleError(ChainlogException error) {
    flushChunk();
    endStream(HttpError.convertClientCode(error.getErrorCode()), error.getMessage());
  }

  private void subscribeToLog() {
    if (channel.isOpen()) {
      subscription = client.subscribe(log, start, this);
    }
  }

  private void updateSubscription(Consumer<Subscription> update) {
    try {
      client
          .getEventLoop()
          .execute(
              () -> {
                if (subscription != null) {
                  update.accept(subscription);
                }
              });
    } catch (RejectedExecutionException _) {
      // The closed client has ended its subscriptions.
    }
  }

  /** Subscribes again once there is space for output. */
  private void scheduleSubscription() {
    Runnable poll =
        () -> {
          if (!channel.isOpen()) {
            return;
          }
          recordProgress();
          if (client.getEventLoop().isShuttingDown()) {
            endStream(ErrorCode.UNAVAILABLE, "the node's client is closed");
          } else if (channel.isWritable()
              && exchange.getOutputAccount().requestSpace(Integer.MAX_VALUE)) {
            updateSubscription(_ -> subscribeToLog());
          } else {
            scheduleSubscription();
          }
        };
    var _ =
        channel
            .eventLoop()
            .schedule(poll, ReadResponse.SPACE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void runScheduledFlush() {
    flushScheduled = false;
    flushChunk();
  }

  private void flushChunk() {
    if (pendingChunk != null) {
      pendingChunk.generator.close();
      int byteCount = pendingChunk.buffer.capacity();
      exchange.getOutputAccount().chargeBytes(byteCount);
      channel
          .writeAndFlush(new DefaultHttpContent(pendingChunk.buffer))
          .addListener(_ -> exchange.getOutputAccount().releaseBytes(byteCount));
      pendingChunk = null;
      if (!channel.isWritable()) {
        Objects.requireNonNull(subscription).pauseDelivery();
      }
    }
  }

  private void recordProgress() {
    if (!hasProgress) {
      hasProgress = true;
    }
  }

  /** Counts checks instead of time, so that a pause of this process ends no stream. */
  private void checkSilence() {
    silentCheckCount = hasProgress || !channel.isWritable() ? 0 : silentCheckCount + 1;
    hasProgress = false;
    if (silentCheckCount > 0) {
      // A new stream would only wait at the end of the same queue.
      updateSubscription(
          current -> {
            if (current.isBehindDownloads()) {
              recordProgress();
            }
          });
    }
    if (silentCheckCount == MAX_SILENCE_SECONDS) {
      endStream(
          ErrorCode.UNAVAILABLE,
          "no member of log %s has answered this server for %d s; continue at another server, or retry"
              .formatted(log, MAX_SILENCE_SECONDS));
    }
  }

  /** An empty line keeps proxies from closing an idle stream. */
  private void sendKeepalive() {
    try {
      ReadEndpoints.checkReadPermission(exchange.authenticateCaller(), log.topic());
    } catch (HttpError error) {
      endStream(error.getCode(), String.valueOf(error.getMessage()));
      return;
    }
    if (channel.isWritable()) {
      var _ =
          channel.writeAndFlush(new DefaultHttpContent(exchange.allocateBuffer().writeByte('\n')));
    }
  }

  private void endStream(ErrorCode code, String message) {
    ByteBuf line =
        Json.writeLine(
            exchange.allocateBuffer(), json -> Json.writeErrorFields(json, code, message));
    channel
        .writeAndFlush(new DefaultLastHttpContent(line))
        .addListener(ChannelFutureListener.CLOSE);
  }
}
