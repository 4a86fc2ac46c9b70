package io.chainlog.cli.support;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Passes a range of a log to a visitor. A blocked visitor blocks it, which withholds credit. */
public final class LogScanner implements SubscriptionListener {
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final long endOffset;
  private final Predicate<LogEntry> visitor;

  private LogScanner(long endOffset, Predicate<LogEntry> visitor) {
    this.endOffset = endOffset;
    this.visitor = visitor;
  }

  /** Completes at {@code endOffset} (exclusive), or when {@code visitor} returns false. */
  public static CompletableFuture<Boolean> scanEntries(
      ChainlogClient client,
      LogName log,
      ReadPosition start,
      long endOffset,
      Predicate<LogEntry> visitor) {
    if (start.offset() >= endOffset) {
      return CompletableFuture.completedFuture(true);
    }
    var scanner = new LogScanner(endOffset, visitor);
    Subscription subscription = client.subscribe(log, StartPosition.atPosition(start), scanner);
    return scanner.completion.whenComplete((_, _) -> subscription.close());
  }

  @Override
  public void handleEntry(LogEntry entry) {
    try {
      if (!completion.isDone() && (!visitor.test(entry) || entry.getOffset() + 1 == endOffset)) {
        completion.complete(true);
      }
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
    }
  }

  @Override
  public void handleError(ChainlogException error) {
    completion.completeExceptionally(error);
  }
}
