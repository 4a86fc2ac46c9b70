package io.chainlog.bench.generator;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.report.Interval;
import io.chainlog.bench.report.Measurements;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.traffic.EntryCodec;
import io.chainlog.bench.traffic.EntryIds;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Sends one worker's latest-offset queries and point reads, and records the answers. */
final class QuerySender {
  private final WorkerContext context;
  private final WorkerHistory history;
  private final AppendSender sender;
  private final Measurements measurements;
  private final RunClock clock;
  private final EntryCodec codec;
  private final SplittableRandom random;
  private final Driver.Reader reader;

  /** By query number, the intended times of the queries that have no result yet. */
  private final Map<Long, Long> pendingQueries = new HashMap<>();

  private long queryCount;

  QuerySender(
      WorkerContext context,
      WorkerHistory history,
      AppendSender sender,
      Measurements measurements,
      RunClock clock) {
    this.context = context;
    this.history = history;
    this.sender = sender;
    this.measurements = measurements;
    this.clock = clock;
    this.codec = new EntryCodec(context.getWorkload());
    this.random = context.createRandom("queries");
    this.reader = context.driver().createReader(context.threadIndex());
  }

  /**
   * Asks for the log of the newest acknowledgement, where a stale answer is most likely, or any.
   */
  void sendLatestOffsetQuery(long intendedNanos) {
    int index = sender.getLastAcknowledgedIndex();
    int log = index >= 0 && random.nextBoolean() ? history.getAppends().getLog(index) : drawLog();
    long knownEndOffset = context.knownEndOffsets().getEndOffset(log);
    trackQuery(
        intendedNanos,
        reader.fetchLatestOffset(log),
        answer -> {
          history.addLatestAnswer(new WorkerHistory.LatestAnswer(log, knownEndOffset, answer));
          context.knownEndOffsets().raiseEndOffset(context.threadIndex(), log, answer);
        });
  }

  /** Reads the newest acknowledged offset or, as often, a random older one. */
  void sendPointRead(long intendedNanos) {
    AppendHistory appends = history.getAppends();
    int index = sender.getLastAcknowledgedIndex();
    if (index < 0 || random.nextBoolean()) {
      int log = drawLog();
      long endOffset = context.knownEndOffsets().getEndOffset(log);
      if (endOffset > 0 && context.plan().getShard().ownsLog(log)) {
        long startOffset = Math.min(context.findRetainedOffset(log), endOffset - 1);
        readOffset(intendedNanos, log, random.nextLong(startOffset, endOffset), EntryIds.ABSENT);
        return;
      }
      // This shard does not read the log back, so it can verify only its own entries.
      index = index < 0 ? index : random.nextInt(appends.size());
    }
    if (index >= 0
        && appends.isAcknowledged(index)
        && appends.getResult(index) >= context.findRetainedOffset(appends.getLog(index))) {
      readOffset(
          intendedNanos,
          appends.getLog(index),
          appends.getResult(index),
          appends.getEntryId(index));
    }
  }

  void dropConnections() {
    reader.dropConnections();
  }

  boolean isDrained() {
    return pendingQueries.isEmpty();
  }

  /** Counts the pending queries as unanswered, and ignores their results. */
  void closeSender() {
    pendingQueries.values().forEach(intendedNanos -> recordLatency(intendedNanos, false));
    pendingQueries.clear();
  }

  private void readOffset(long intendedNanos, int log, long offset, long acknowledgedEntryId) {
    var readEntryId = new AtomicLong(EntryIds.ABSENT);
    Driver.EntryVisitor visitor =
        (readOffset, clientIndex, requestId, buffer, index, length) ->
            readEntryId.set(
                readOffset == offset
                    ? codec.identifyEntry(clientIndex, requestId, buffer, index, length)
                    : EntryIds.INVALID);
    trackQuery(
        intendedNanos,
        reader.readEntries(null, log, offset, 1, visitor),
        _ ->
            history.addPointRead(
                new WorkerHistory.PointRead(log, offset, acknowledgedEntryId, readEntryId.get())));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void trackQuery(
      long intendedNanos, CompletableFuture<T> query, Consumer<T> onAnswer) {
    long queryNumber = queryCount++;
    pendingQueries.put(queryNumber, intendedNanos);
    query.whenCompleteAsync(
        (answer, failure) -> {
          if (pendingQueries.remove(queryNumber) != null) {
            recordLatency(intendedNanos, failure == null);
            if (failure == null) {
              onAnswer.accept(answer);
            }
          }
        },
        context.driver().getThread(context.threadIndex()));
  }

  private void recordLatency(long intendedNanos, boolean answered) {
    Interval phase = measurements.getPhase(context.getWorkload().findPhaseIndex(intendedNanos));
    phase.reads.recordNanos(clock.getTimeNanos() - intendedNanos);
    phase.unansweredReadCount += answered ? 0 : 1;
  }

  private int drawLog() {
    return random.nextInt(context.getWorkload().cluster().logs());
  }
}
