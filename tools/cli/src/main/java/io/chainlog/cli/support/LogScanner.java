package io.chainlog.cli.support;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Passes a range of a log to a visitor. A blocked visitor blocks it, which withholds credit. */
public final class LogScanner implements SubscriptionListener {
  private static final int MAX_RETRY_COUNT = 20;

  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final long endOffset;
  private final Predicate<LogEntry> visitor;

  private volatile long nextOffset;
  private volatile boolean visiting;

  private LogScanner(long endOffset, Predicate<LogEntry> visitor) {
    this.endOffset = endOffset;
    this.visitor = visitor;
  }

  /**
   * Completes at {@code endOffset} (exclusive), or when {@code visitor} returns false. Unless
   * {@code endOffset} is {@link Long#MAX_VALUE}, it fails after {@code timeout} without an entry.
   */
  public static CompletableFuture<Boolean> scanEntries(
      ChainlogClient client,
      LogName log,
      ReadPosition start,
      long endOffset,
      Duration timeout,
      Predicate<LogEntry> visitor) {
    if (start.offset() >= endOffset) {
      return CompletableFuture.completedFuture(true);
    }
    var scanner = new LogScanner(endOffset, visitor);
    scanner.nextOffset = start.offset();
    if (endOffset != Long.MAX_VALUE) {
      scanner.scheduleProgressCheck(log, timeout);
    }
    Subscription subscription = client.subscribe(log, StartPosition.atPosition(start), scanner);
    return scanner.completion.whenComplete((_, _) -> subscription.close());
  }

  /** Like {@link #scanEntries}, for the last {@code entryCount} entries that the log retains. */
  public static CompletableFuture<Boolean> scanLastEntries(
      ChainlogClient client,
      LogName log,
      long entryCount,
      boolean follows,
      Duration timeout,
      Predicate<LogEntry> visitor) {
    var canRetry = new AtomicBoolean();
    Predicate<LogEntry> recorder =
        entry -> {
          canRetry.set(false);
          return visitor.test(entry);
        };
    Supplier<CompletableFuture<Boolean>> scan =
        () ->
            client
                .getOffsetRange(log)
                .thenCompose(
                    range -> {
                      long offset = range.findOffsetBeforeEnd(entryCount);
                      canRetry.set(offset < range.latestOffset());
                      return scanEntries(
                          client,
                          log,
                          ReadPosition.ofOffset(offset),
                          follows ? Long.MAX_VALUE : range.latestOffset(),
                          timeout,
                          recorder);
                    });
    CompletableFuture<Boolean> result = scan.get();
    // A trim may overtake the chosen offset. A follower of new entries must not skip them.
    for (int index = 0; index < MAX_RETRY_COUNT; index++) {
      result =
          result.exceptionallyCompose(
              failure ->
                  canRetry.get()
                          && ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_TRIMMED
                      ? scan.get()
                      : CompletableFuture.failedFuture(failure));
    }
    return result;
  }

  @Override
  public void handleEntry(LogEntry entry) {
    visiting = true;
    try {
      if (!completion.isDone() && (!visitor.test(entry) || entry.getOffset() + 1 >= endOffset)) {
        completion.complete(true);
      }
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
    }
    nextOffset = entry.getOffset() + 1;
    visiting = false;
  }

  @Override
  public boolean handleLostEnd(long offset, long resumeOffset) {
    System.err.printf(
        "An operator accepted the loss of any entries from offset %d on; continuing at offset %d.%n",
        offset, resumeOffset);
    nextOffset = resumeOffset;
    if (resumeOffset >= endOffset) {
      completion.complete(true);
    }
    return true;
  }

  @Override
  public void handleError(ChainlogException error) {
    completion.completeExceptionally(error);
  }

  private void scheduleProgressCheck(LogName log, Duration timeout) {
    long offset = nextOffset;
    CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!visiting && nextOffset == offset) {
                completion.completeExceptionally(
                    new CommandException(
                        "no member of log %s returned offset %d within %d ms; see `chainlog cluster status`"
                            .formatted(log, offset, timeout.toMillis())));
              } else if (!completion.isDone()) {
                scheduleProgressCheck(log, timeout);
              }
            });
  }
}
