package io.chainlog.cli.data;

import static io.chainlog.launcher.ClientFutures.awaitResult;

import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.LogOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.StandardOutput;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.checkpoint.CheckpointStore;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog read}. */
@Command(description = "Print the payloads of a log, one a line.", sortOptions = false)
public final class ReadCommand implements Callable<Integer> {
  static final class Start {
    @Option(
        names = "--from",
        paramLabel = "OFFSET",
        converter = Converters.NonNegative.class,
        description = "The first offset. Default: the oldest entry.")
    @Nullable Long offset;

    @Option(
        names = "--since",
        paramLabel = "TIME",
        description = "Start at a time such as 2027-01-31T08:00:00Z, or an age such as 15m.")
    @Nullable Instant time;

    @Option(
        names = "--last",
        paramLabel = "COUNT",
        converter = Converters.NonNegative.class,
        description = "Start this many entries before the end.")
    @Nullable Long lastCount;

    @Option(
        names = "--checkpoint",
        paramLabel = "NAME",
        description = "Start at this checkpoint. Only 'checkpoint set' advances it.")
    @Nullable String checkpointName;
  }

  @Mixin LogOptions logOptions = new LogOptions();
  @ArgGroup Start start = new Start();

  @Option(
      names = "--count",
      paramLabel = "COUNT",
      converter = Converters.NonNegative.class,
      description = "Print at most this many entries.")
  long maxCount = Long.MAX_VALUE;

  @Option(names = "--follow", description = "Wait for new entries at the end of the log.")
  boolean follows;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin OutputOptions format = new OutputOptions();

  @Override
  public Integer call() throws Exception {
    ChainlogClient client = connection.connectClient();
    LogName log = logOptions.getLogName();
    // Before the range, so that a checkpoint that advances meanwhile stays inside it.
    OptionalLong checkpoint =
        start.checkpointName == null
            ? OptionalLong.empty()
            : awaitResult(new CheckpointStore(client).loadOffset(start.checkpointName, log));
    LogRange range = awaitResult(client.getOffsetRange(log));
    long fromOffset = resolveStart(client, log, range, checkpoint);
    long entryCount = follows ? maxCount : Math.min(maxCount, range.latestOffset() - fromOffset);
    if (entryCount > 0) {
      var output = new StandardOutput();
      Consumer<LogEntry> printer =
          format.isJson()
              ? new EntryPrinter(output)::printEntry
              : entry -> output.writeLine(entry.getPayloadBuffer());
      var listener = new CountingListener(printer, entryCount);
      client.subscribe(log, StartPosition.atOffset(fromOffset), listener);
      Streams.flushUntilComplete(output, listener.completion);
    }
    return 0;
  }

  private long resolveStart(
      ChainlogClient client, LogName log, LogRange range, OptionalLong checkpoint) {
    if (start.time != null) {
      return awaitResult(client.findOffsetByTime(log, start.time.toEpochMilli()));
    }
    if (start.lastCount != null) {
      return Math.max(range.startOffset(), range.latestOffset() - start.lastCount);
    }
    long offset = start.offset == null ? checkpoint.orElse(range.startOffset()) : start.offset;
    if (offset < range.startOffset() || offset > range.latestOffset()) {
      throw new CommandException(
          "offset %d is %s; the valid range is %d to %d"
              .formatted(
                  offset,
                  offset < range.startOffset() ? "trimmed" : "out of range",
                  range.startOffset(),
                  range.latestOffset()));
    }
    return offset;
  }

  /** Prints a fixed number of entries. A blocked output blocks it, which withholds credit. */
  private static final class CountingListener implements SubscriptionListener {
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final Consumer<LogEntry> printer;
    private long remainingCount;

    CountingListener(Consumer<LogEntry> printer, long entryCount) {
      this.printer = printer;
      this.remainingCount = entryCount;
    }

    @Override
    public void handleEntry(LogEntry entry) {
      if (completion.isDone()) {
        return;
      }
      try {
        printer.accept(entry);
      } catch (RuntimeException e) {
        completion.completeExceptionally(e);
      }
      if (--remainingCount == 0) {
        completion.complete(true);
      }
    }

    @Override
    public void handleError(ChainlogException error) {
      completion.completeExceptionally(error);
    }
  }
}
