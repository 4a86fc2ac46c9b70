package io.chainlog.bench.generator;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.traffic.EntryCodec;
import io.chainlog.bench.traffic.EntryIds;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Sends the appends of one worker's clients and records their results.
 *
 * <p>An append beyond the windows waits here as a history index and gets its payload when it is
 * sent. So overload costs little memory, drops nothing, and shows in the latency.
 */
final class AppendSender {
  static final int CLIENT_WINDOW = 1024;

  /** Above this, a client sends only when it has nothing in flight. */
  private static final long WORKER_WINDOW_BYTES = 64 << 20;

  private final WorkerContext context;
  private final WorkerHistory history;
  private final AppendHistory appends;
  private final EntryCodec codec;
  private final SplittableRandom random;
  private final Map<Integer, Driver.Appender> appendersByClientIndex = new HashMap<>();

  private RunClock clock = new RunClock(System.nanoTime());
  private Consumer<LoadClient> resultListener = _ -> {};
  private long inFlightBytes;
  private long outstandingCount;
  private int lastAcknowledgedIndex = -1;
  private boolean closed;

  AppendSender(WorkerContext context, WorkerHistory history) {
    this.context = context;
    this.history = history;
    this.appends = history.getAppends();
    this.codec = new EntryCodec(context.getWorkload());
    this.random = context.createRandom("duplicates");
  }

  LoadClient createClient(int clientIndex, int[] logs, int idCount) {
    Driver.Appender appender = context.driver().createAppender(context.threadIndex(), clientIndex);
    var client = new LoadClient(clientIndex, logs, idCount, appender);
    appendersByClientIndex.put(clientIndex, appender);
    for (int idIndex = 1; idIndex < idCount; idIndex++) {
      int otherIndex = getClientIndex(client, idIndex);
      appendersByClientIndex.put(otherIndex, appender.withClientIndex(otherIndex));
    }
    return client;
  }

  void setClock(RunClock clock) {
    this.clock = clock;
  }

  /** {@code listener} runs after each result of an original append. */
  void setResultListener(Consumer<LoadClient> listener) {
    resultListener = listener;
  }

  void submitAppend(LoadClient client, int log, long intendedNanos) {
    long ordinal = client.submittedCount++;
    long entryId =
        EntryIds.createEntryId(
            getClientIndex(client, (int) (ordinal % client.idCount)), ordinal / client.idCount);
    int index = appends.addAppend(entryId, log, intendedNanos);
    outstandingCount++;
    if (client.backlog.isEmpty() && hasCapacity(client)) {
      sendOriginal(client, index);
    } else {
      client.backlog.add(index);
    }
  }

  /** Counts duplicates too. */
  long getOutstandingCount() {
    return outstandingCount;
  }

  /** Returns a history index, or -1. */
  int getLastAcknowledgedIndex() {
    return lastAcknowledgedIndex;
  }

  /** Ignores all later results. */
  void closeSender() {
    closed = true;
    appends.closeHistory(clock.getTimeNanos());
  }

  private int getClientIndex(LoadClient client, int idIndex) {
    return client.index + idIndex * context.getWorkload().clients().count();
  }

  private boolean hasCapacity(LoadClient client) {
    return client.inFlightCount == 0
        || (client.inFlightCount < CLIENT_WINDOW && inFlightBytes < WORKER_WINDOW_BYTES);
  }

  private void sendOriginal(LoadClient client, int index) {
    client.inFlightCount++;
    inFlightBytes += codec.getPayloadLength(appends.getEntryId(index));
    sendAppend(index, result -> handleResult(client, index, result));
  }

  private void sendAppend(int index, LongConsumer onResult) {
    long entryId = appends.getEntryId(index);
    Objects.requireNonNull(appendersByClientIndex.get(EntryIds.getClientIndex(entryId)))
        .sendAppend(
            appends.getLog(index),
            codec.getRequestId(entryId),
            codec.createPayload(entryId, appends.getIntendedNanos(index)),
            onResult);
  }

  private void handleResult(LoadClient client, int index, long result) {
    if (closed) {
      return;
    }
    appends.setResult(index, result, clock.getTimeNanos());
    outstandingCount--;
    client.inFlightCount--;
    inFlightBytes -= codec.getPayloadLength(appends.getEntryId(index));
    if (result >= 0) {
      lastAcknowledgedIndex = index;
      context
          .knownEndOffsets()
          .raiseEndOffset(context.threadIndex(), appends.getLog(index), result + 1);
      if (appends.getIntendedNanos(index) != AppendHistory.UNTIMED
          && random.nextDouble() < context.getWorkload().clients().duplicateFraction()) {
        sendDuplicate(index);
      }
    }
    while (!client.backlog.isEmpty() && hasCapacity(client)) {
      sendOriginal(client, client.backlog.remove());
    }
    resultListener.accept(client);
  }

  /** Repeats the newest acknowledged append or, as often, one of any retained age. */
  private void sendDuplicate(int newestIndex) {
    int olderIndex = random.nextInt(appends.size());
    int index =
        random.nextBoolean()
                && appends.isAcknowledged(olderIndex)
                && appends.getResult(olderIndex)
                    >= context.findRetainedOffset(appends.getLog(olderIndex))
            ? olderIndex
            : newestIndex;
    outstandingCount++;
    sendAppend(
        index,
        result -> {
          if (!closed) {
            outstandingCount--;
            history.addDuplicate(new WorkerHistory.Duplicate(index, result));
          }
        });
  }
}
