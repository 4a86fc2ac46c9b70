package io.chainlog.examples;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;

/**
 * Times one client on one log: single appends, pipelined appends, their repetition, and a replay
 * that checks every entry. It appends random bytes, so run it on a topic that nothing else uses.
 */
public final class BulkTransfer {
  private static final int LATENCY_SAMPLE_COUNT = 101;

  private final ChainlogClient client;
  private final LogName log;
  private final byte[] payload;
  private final int entryCount;

  private BulkTransfer(ChainlogClient client, LogName log, int payloadBytes, int entryCount) {
    this.client = client;
    this.log = log;
    this.entryCount = entryCount;
    payload = new byte[payloadBytes];
    new Random().nextBytes(payload);
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 5 || !arguments[4].matches("sequential|shuffled")) {
      System.err.println(
          "usage: BulkTransfer HOST:PORT TOPIC PAYLOAD_BYTES ENTRY_COUNT sequential|shuffled");
      System.exit(2);
    }
    ClientOptions options = ClientOptions.builder(arguments[0]).build();
    try (var client = ChainlogClient.connect(options, "bulk-" + UUID.randomUUID())) {
      // Multiplying by an odd number permutes the 32-bit integers.
      LongUnaryOperator selectRequestId =
          arguments[4].equals("shuffled")
              ? index -> (index * 0x9E3779B1L) & 0xffffffffL
              : LongUnaryOperator.identity();
      new BulkTransfer(
              client,
              new LogName(arguments[1], 0),
              Integer.parseInt(arguments[2]),
              Integer.parseInt(arguments[3]))
          .runTransfers(selectRequestId);
    }
  }

  private void runTransfers(LongUnaryOperator selectRequestId) throws InterruptedException {
    long startOffset = ChainlogException.awaitResult(client.getLatestOffset(log));
    timeAppends("append", selectRequestId);
    timeAppends("repeat", selectRequestId);
    timeReplay(startOffset, selectRequestId);
    timeSingleAppends();
  }

  private void timeAppends(String name, LongUnaryOperator selectRequestId)
      throws InterruptedException {
    var finishedAppends = new Semaphore(0);
    var failure = new AtomicReference<AppendResult>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < entryCount; index++) {
      // The call waits while the client's buffer is full, which is all the flow control needed.
      client.append(
          log,
          selectRequestId.applyAsLong(index),
          payload,
          result -> {
            if (!result.isAcknowledged()) {
              failure.set(result);
            }
            finishedAppends.release();
          });
    }
    finishedAppends.acquire(entryCount);
    if (failure.get() != null) {
      throw new IllegalStateException("append failed: " + failure.get());
    }
    printRate(name, startNanos);
  }

  private void timeReplay(long startOffset, LongUnaryOperator selectRequestId)
      throws InterruptedException {
    var completion = new CompletableFuture<Void>();
    var listener =
        new SubscriptionListener() {
          @Override
          public void handleEntry(LogEntry entry) {
            long index = entry.getOffset() - startOffset;
            if (entry.getRequestId() != selectRequestId.applyAsLong(index)
                || !entry.getPayloadBuffer().equals(ByteBuffer.wrap(payload))) {
              throw new IllegalStateException("unexpected " + entry);
            }
            if (index == entryCount - 1) {
              completion.complete(null);
            }
          }

          @Override
          public void handleError(ChainlogException error) {
            completion.completeExceptionally(error);
          }
        };
    long startNanos = System.nanoTime();
    Subscription subscription =
        client.subscribe(log, StartPosition.atOffset(startOffset), listener);
    ChainlogException.awaitResult(completion);
    printRate("replay", startNanos);
    subscription.close();
  }

  private void timeSingleAppends() throws InterruptedException {
    var latencyNanos = new long[LATENCY_SAMPLE_COUNT];
    for (int index = 0; index < latencyNanos.length; index++) {
      long startNanos = System.nanoTime();
      client.appendAndWait(log, payload).getOffsetOrThrow();
      latencyNanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(latencyNanos);
    System.out.printf(
        Locale.ROOT, "single: p50 %.2f ms%n", latencyNanos[latencyNanos.length / 2] / 1e6);
  }

  private void printRate(String name, long startNanos) {
    double entriesPerSecond = entryCount * 1e9 / (double) (System.nanoTime() - startNanos);
    System.out.printf(
        Locale.ROOT,
        "%s: %.0f entries/s, %.0f MB/s%n",
        name,
        entriesPerSecond,
        entriesPerSecond * payload.length / 1e6);
  }
}
