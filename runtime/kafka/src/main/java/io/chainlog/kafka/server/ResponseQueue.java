package io.chainlog.kafka.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one connection's responses in the order of its requests. */
final class ResponseQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseQueue.class);

  /** How long an unread response may hold memory for which other requests wait. */
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record PendingResponse(
      KafkaExchange exchange,
      KafkaCodec.DecodedRequest request,
      CompletableFuture<ApiMessage> body) {}

  private final Channel channel;
  private final Runnable progressListener;
  private final ArrayDeque<PendingResponse> pendingResponses = new ArrayDeque<>();
  private final ArrayDeque<KafkaExchange> writingExchanges = new ArrayDeque<>();
  private long writeProgressNanos;

  ResponseQueue(Channel channel, Runnable progressListener) {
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
      var _ =
          channel
              .write(encodeResponse(response))
              .addListener(_ -> finishWrite(response.exchange()));
    }
    channel.flush();
  }

  private ByteBuf encodeResponse(PendingResponse response) {
    try {
      ApiMessage body = response.body().join();
      return response.request().body() instanceof ProduceRequestData produce && produce.acks() == 0
          ? Unpooled.EMPTY_BUFFER
          : KafkaCodec.encodeResponse(response.request().header(), body, channel.alloc());
    } catch (RuntimeException e) {
      if (!(Results.unwrapFailure(e) instanceof ApiException)) {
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
