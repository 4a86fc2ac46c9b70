package io.chainlog.http.api;

import io.chainlog.client.LogEntry;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.HttpExchange;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import io.chainlog.transport.OutputBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The response to a read. Entries keep their whole batches on the heap, so they are encoded on the
 * thread that receives them, and only the encoding, which the {@link OutputBudget} bounds, is
 * retained. Without space they are discarded and read again later.
 */
final class ReadResponse {
  static final long SPACE_POLL_INTERVAL_MS = 100;

  private static final long SPACE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private final HttpExchange exchange;
  private final OutputBudget.Account account;
  private final long startNanos = System.nanoTime();
  private ByteBuf content = Unpooled.EMPTY_BUFFER;
  private int chargedBytes;
  private boolean isClosed;

  ReadResponse(HttpExchange exchange) {
    this.exchange = exchange;
    account = exchange.getOutputAccount();
  }

  static long estimateEncodedBytes(LogEntry entry) {
    EntryExtension extension = entry.getExtension();
    long byteCount = (long) ENTRY_OVERHEAD_BYTES + entry.getPayloadLength();
    byteCount += extension.key() == null ? 0 : extension.key().length;
    for (Header header : extension.headers()) {
      byteCount += header.name().length() + (header.value() == null ? 0L : header.value().length);
    }
    return byteCount;
  }

  /**
   * Runs {@code query}, which calls {@link #encodeEntries}, and sends the content with what {@code
   * suffixWriter} appends.
   */
  <T> void sendResult(
      String contentType,
      Supplier<CompletableFuture<T>> query,
      BiConsumer<T, ByteBuf> suffixWriter) {
    exchange.respondWhenDone(
        runQuery(query),
        result -> {
          suffixWriter.accept(result, content);
          exchange.sendResponse(
              HttpExchange.createResponse(HttpResponseStatus.OK, contentType, content.retain()));
        },
        this::closeResponse);
  }

  /** Replaces the content of an earlier attempt, or throws {@code OVERLOADED}. */
  synchronized void encodeEntries(List<LogEntry> entries, Consumer<ByteBuf> encoder) {
    releaseContent();
    long estimatedBytes = entries.stream().mapToLong(ReadResponse::estimateEncodedBytes).sum();
    if (isClosed || !account.requestSpace(estimatedBytes)) {
      throw new HttpError(ErrorCode.OVERLOADED, "the memory for unsent responses is full");
    }
    content = exchange.allocateBuffer();
    encoder.accept(content.ensureWritable(Math.toIntExact(estimatedBytes)));
    chargedBytes = content.capacity();
    account.chargeBytes(chargedBytes);
  }

  private <T> CompletableFuture<T> runQuery(Supplier<CompletableFuture<T>> query) {
    return TopicRetries.runQuery(query).exceptionallyCompose(failure -> retryQuery(query, failure));
  }

  private <T> CompletableFuture<T> retryQuery(
      Supplier<CompletableFuture<T>> query, Throwable failure) {
    boolean lacksSpace =
        failure.getCause() instanceof HttpError error && error.getCode() == ErrorCode.OVERLOADED;
    if (!lacksSpace || System.nanoTime() - startNanos > SPACE_TIMEOUT_NANOS) {
      return CompletableFuture.failedFuture(failure);
    }
    return CompletableFuture.supplyAsync(
            () -> account.requestSpace(Integer.MAX_VALUE),
            CompletableFuture.delayedExecutor(SPACE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS))
        .thenCompose(hasSpace -> hasSpace ? runQuery(query) : retryQuery(query, failure));
  }

  private synchronized void closeResponse() {
    isClosed = true;
    releaseContent();
  }

  private void releaseContent() {
    content.release();
    content = Unpooled.EMPTY_BUFFER;
    account.releaseBytes(chargedBytes);
    chargedBytes = 0;
  }
}
