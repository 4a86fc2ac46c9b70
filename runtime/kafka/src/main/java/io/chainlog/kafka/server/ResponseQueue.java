package io.chainlog.kafka.server;

import io.chainlog.kafka.cluster.ClusterView;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one connection's responses in the order of its requests. */
final class ResponseQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseQueue.class);

  /** How long an unread response may hold memory for which other requests wait. */
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Longer than a failover, across which the native client completes a request by itself. */
  private static final long OBSOLETE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record PendingResponse(
      KafkaExchange exchange,
      KafkaCodec.DecodedRequest request,
      CompletableFuture<ApiMessage> body) {}

  private final Channel channel;
  private final KafkaMetrics metrics;
  private final Runnable progressListener;
  private final ArrayDeque<PendingResponse> pendingResponses = new ArrayDeque<>();
  private final ArrayDeque<KafkaExchange> writingExchanges = new ArrayDeque<>();
  private long writeProgressNanos;

  ResponseQueue(Channel channel, KafkaMetrics metrics, Runnable progressListener) {
    this.metrics = metrics;
    this.channel = channel;
    this.progressListener = progressListener;
  }

  /** Returns the number of requests whose response the socket has not accepted yet. */
  int getUnfinishedCount() {
    return pendingResponses.size() + writingExchanges.size();
  }

  boolean isStalled(long nowNanos) {
    return nowNanos - writeProgressNanos > WRITE_TIMEOUT_NANOS
        && writingExchanges.stream().anyMatch(KafkaExchange::isBlockingOthers);
  }

  /** Returns whether the oldest request has waited long, and another node may have to answer it. */
  boolean isObsolete(ClusterView view, long nowNanos) {
    PendingResponse oldest = pendingResponses.peek();
    return oldest != null
        && nowNanos - oldest.exchange().getStartNanos() > OBSOLETE_TIMEOUT_NANOS
        && oldest.exchange().isObsolete(view);
  }

  void addResponse(
      KafkaExchange exchange,
      KafkaCodec.DecodedRequest request,
      CompletableFuture<ApiMessage> body) {
    pendingResponses.add(new PendingResponse(exchange, request, body));
    var _ = body.whenCompleteAsync((_, _) -> writeCompletedResponses(), channel.eventLoop());
  }

  private void writeCompletedResponses() {
    while (!pendingResponses.isEmpty() && pendingResponses.element().body().isDone()) {
      PendingResponse response = pendingResponses.remove();
      writingExchanges.add(response.exchange());
      writeProgressNanos = System.nanoTime();
      ByteBuf frame = encodeResponse(response);
      metrics.sentBytes.add(frame.readableBytes());
      var _ = channel.write(frame).addListener(_ -> finishWrite(response.exchange()));
    }
    channel.flush();
  }

  private ByteBuf encodeResponse(PendingResponse response) {
    try {
      ApiMessage body = response.body().join();
      metrics.recordResponse(body, writeProgressNanos - response.exchange().getStartNanos());
      return response.request().body() instanceof ProduceRequestData produce && produce.acks() == 0
          ? Unpooled.EMPTY_BUFFER
          : KafkaCodec.encodeResponse(response.request().header(), body, channel.alloc());
    } catch (RuntimeException e) {
      if (Results.unwrapFailure(e) instanceof ApiException refusal) {
        metrics.recordCode(
            ApiKeys.forId(response.request().body().apiKey()), Errors.forException(refusal).code());
      } else {
        LOGGER.warn("Cannot answer Kafka client {}", channel.remoteAddress(), e);
      }
      var _ = channel.flush().close();
      return Unpooled.EMPTY_BUFFER;
    }
  }

  private void finishWrite(KafkaExchange exchange) {
    writingExchanges.remove(exchange);
    exchange.releaseMemory();
    progressListener.run();
  }
}
