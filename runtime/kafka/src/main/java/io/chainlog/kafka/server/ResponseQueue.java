package io.chainlog.kafka.server;

import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.transport.OutputBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one connection's responses in the order of its requests. */
final class ResponseQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseQueue.class);

  /** Longer than a failover, across which the native client completes a request by itself. */
  private static final long OBSOLETE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record PendingResponse(
      KafkaExchange exchange,
      RequestHeaderData header,
      boolean isExpected,
      CompletableFuture<ApiMessage> body) {}

  private final Channel channel;
  private final KafkaMetrics metrics;
  private final Runnable progressListener;

  /** Ends the connection after a request that has no response. */
  private final Runnable failureListener;

  private final ArrayDeque<PendingResponse> pendingResponses = new ArrayDeque<>();
  private final MemoryPool outputMemory;
  private final OutputBudget.Account outputAccount;
  private boolean isWaitingForMemory;
  private int writingCount;

  ResponseQueue(
      Channel channel,
      KafkaMetrics metrics,
      OutputBudget outputBudget,
      Runnable progressListener,
      Runnable stallListener,
      Runnable failureListener) {
    this.failureListener = failureListener;
    outputMemory = outputBudget.getPool();
    outputAccount = outputBudget.openAccount(channel, stallListener);
    this.metrics = metrics;
    this.channel = channel;
    this.progressListener = progressListener;
  }

  /** Returns the number of requests whose response the socket has not accepted yet. */
  int getUnfinishedCount() {
    return pendingResponses.size() + writingCount;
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
    pendingResponses.add(
        new PendingResponse(exchange, request.header(), request.expectsResponse(), body));
    var _ = body.whenCompleteAsync((_, _) -> writeCompletedResponses(), channel.eventLoop());
  }

  private void writeCompletedResponses() {
    while (!pendingResponses.isEmpty() && pendingResponses.element().body().isDone()) {
      if (!outputMemory.hasCapacity()
          && !outputAccount.requestSpace(computeBytes(pendingResponses.element()))) {
        waitForMemory();
        break;
      }
      PendingResponse response = pendingResponses.remove();
      writeFrame(encodeResponse(response));
      response.exchange().releaseMemory();
    }
    channel.flush();
  }

  private static int computeBytes(PendingResponse response) {
    return response.body().isCompletedExceptionally()
        ? 0
        : response
            .body()
            .join()
            .size(new ObjectSerializationCache(), response.header().requestApiVersion());
  }

  private void waitForMemory() {
    if (!isWaitingForMemory) {
      isWaitingForMemory = true;
      outputMemory.runWhenAvailable(
          () -> {
            isWaitingForMemory = false;
            writeCompletedResponses();
          });
    }
  }

  private void writeFrame(ByteBuf frame) {
    int byteCount = frame.readableBytes();
    writingCount++;
    metrics.sentBytes.add(byteCount);
    outputAccount.chargeBytes(byteCount);
    var _ = channel.write(frame).addListener(_ -> finishWrite(byteCount));
  }

  private ByteBuf encodeResponse(PendingResponse response) {
    try {
      ApiMessage body = response.body().join();
      metrics.recordResponse(body, System.nanoTime() - response.exchange().getStartNanos());
      return response.isExpected()
          ? KafkaCodec.encodeResponse(response.header(), body, channel.alloc())
          : Unpooled.EMPTY_BUFFER;
    } catch (RuntimeException e) {
      if (Results.unwrapFailure(e) instanceof ApiException refusal) {
        metrics.recordCode(
            ApiKeys.forId(response.header().requestApiKey()), Errors.forException(refusal).code());
      } else {
        LOGGER.warn("Cannot answer Kafka client {}", channel.remoteAddress(), e);
      }
      failureListener.run();
      return Unpooled.EMPTY_BUFFER;
    }
  }

  private void finishWrite(int byteCount) {
    writingCount--;
    // Waiting responses must not be written from within this write.
    channel.eventLoop().execute(() -> outputAccount.releaseBytes(byteCount));
    progressListener.run();
  }
}
