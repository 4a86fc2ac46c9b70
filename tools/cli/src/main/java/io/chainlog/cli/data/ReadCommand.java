package io.chainlog.cli.data;

import static io.chainlog.launcher.ClientFutures.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.archive.read.ScanRange;
import io.chainlog.archiver.ObjectStores;
import io.chainlog.cli.support.ArchiveOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.KeyFilter;
import io.chainlog.cli.support.KeyedLogOptions;
import io.chainlog.cli.support.LogScanner;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.StandardOutput;
import io.chainlog.cli.support.UsageException;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.checkpoint.CheckpointStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog read}. */
@Command(
    description =
        "Print the payloads of a log, one a line. With --since or --until alone, print all logs.",
    sortOptions = false)
public final class ReadCommand implements Callable<Integer> {
  static final class Start {
    @Option(
        names = "--from",
        paramLabel = "OFFSET",
        converter = Converters.NonNegative.class,
        description = "The first offset. Default: the oldest entry.")
    @Nullable Long offset;

    @Option(
        names = "--position",
        paramLabel = "POSITION",
        description = "Continue at an entry's next_position, unless the log has lost that entry.")
    @Nullable ReadPosition position;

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

    boolean isDefault() {
      return Stream.of(offset, position, time, lastCount, checkpointName).allMatch(Objects::isNull);
    }
  }

  @Mixin KeyedLogOptions logOptions = new KeyedLogOptions();
  @ArgGroup Start start = new Start();

  @Option(
      names = "--count",
      paramLabel = "COUNT",
      converter = Converters.NonNegative.class,
      description = "Print at most this many entries.")
  long maxCount = Long.MAX_VALUE;

  @Option(names = "--until", paramLabel = "TIME", description = "Stop before a time or an age.")
  @Nullable Instant endTime;

  @Option(names = "--follow", description = "Wait for new entries at the end of the log.")
  boolean follows;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      converter = ArchiveOptions.Url.class,
      description = "Read an archive, without a cluster. Without --log and --key, read all logs.")
  @Nullable String archiveUrl;

  @Mixin ArchiveOptions archive = new ArchiveOptions();
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin OutputOptions format = new OutputOptions();

  private long printedCount;
  private boolean hasReachedStartTime;

  @Override
  public Integer call() throws Exception {
    if (archiveUrl != null) {
      readArchive(archiveUrl);
      return 0;
    } else if (archive.hasSelection()) {
      throw new UsageException("--topic-id and --history need --archive");
    }
    if (!selectsAllLogs()) {
      logOptions.checkSelection();
    }
    ChainlogClient client = connection.connectClient();
    if (selectsAllLogs()) {
      int logCount = awaitResult(client.getTopicLayout(logOptions.getTopic())).logCount();
      for (int index = 0; index < logCount && printedCount < maxCount; index++) {
        readLog(client, new LogName(logOptions.getTopic(), index));
      }
    } else {
      readLog(client, logOptions.resolveLog(client));
    }
    return 0;
  }

  /** Only a time is a position in every log, and a follower would never leave the first one. */
  private boolean selectsAllLogs() {
    return logOptions.getIndex() == null
        && logOptions.getKey() == null
        && !follows
        && (start.time != null || (endTime != null && start.isDefault()));
  }

  private void readLog(ChainlogClient client, LogName log)
      throws InterruptedException, ExecutionException {
    // Before the range, so that a checkpoint that advances meanwhile stays inside it.
    Optional<ReadPosition> storedPosition = loadPosition(client, log);
    LogRange range = awaitResult(client.getOffsetRange(log));
    long fromOffset =
        resolveStart(
            client,
            log,
            range,
            storedPosition.map(ReadPosition::offset).orElse(range.startOffset()));
    if (maxCount == 0) {
      return;
    }
    Duration timeout = connection.getTimeout();
    if (storedPosition.isEmpty() && start.offset == null && start.time == null) {
      long entryCount = Objects.requireNonNullElse(start.lastCount, Long.MAX_VALUE);
      printEntries(
          log,
          visitor ->
              LogScanner.scanLastEntries(client, log, entryCount, follows, timeout, visitor));
    } else {
      ReadPosition from = storedPosition.orElse(ReadPosition.ofOffset(fromOffset));
      long endOffset = follows ? Long.MAX_VALUE : range.latestOffset();
      printEntries(
          log, visitor -> LogScanner.scanEntries(client, log, from, endOffset, timeout, visitor));
    }
  }

  private void readArchive(String url) {
    if (follows
        || start.position != null
        || start.lastCount != null
        || start.checkpointName != null) {
      throw new UsageException(
          "--archive does not support --follow, --position, --last or --checkpoint");
    } else if (start.offset != null) {
      logOptions.checkSelection();
    }
    String key = logOptions.getKey();
    var range =
        new ScanRange(
            Objects.requireNonNullElse(start.offset, ScanRange.OLDEST),
            start.time == null ? 0 : start.time.toEpochMilli(),
            endTime == null ? Long.MAX_VALUE : endTime.toEpochMilli(),
            key == null ? null : key.getBytes(UTF_8));
    new ArchivePrinter(format.isJson(), maxCount)
        .printTopic(ObjectStores.openStore(url), logOptions, archive, range);
  }

  private void printEntries(
      LogName log, Function<Predicate<LogEntry>, CompletableFuture<Boolean>> scan)
      throws InterruptedException, ExecutionException {
    var output = new StandardOutput();
    Consumer<LogEntry> printer = createPrinter(output, log);
    hasReachedStartTime = false;
    var filter = new KeyFilter(logOptions.getKey());
    long endTimeMs = endTime == null ? Long.MAX_VALUE : endTime.toEpochMilli();
    Predicate<LogEntry> visitor =
        entry -> {
          if (entry.getTimestampMs() >= endTimeMs) {
            return false;
          }
          // A start time may be later than the end of the log.
          hasReachedStartTime |=
              start.time == null || entry.getTimestampMs() >= start.time.toEpochMilli();
          if (hasReachedStartTime && filter.matchesEntry(entry)) {
            printer.accept(entry);
            printedCount++;
          }
          return printedCount < maxCount;
        };
    Streams.flushUntilComplete(output, scan.apply(visitor));
    filter.printKeylessNotice();
  }

  private Consumer<LogEntry> createPrinter(StandardOutput output, LogName log) {
    if (!format.isJson()) {
      return entry -> output.writeLine(entry.getPayloadBuffer());
    }
    var printer = new EntryPrinter(output);
    return selectsAllLogs() ? entry -> printer.printEntry(entry, log.index()) : printer::printEntry;
  }

  private Optional<ReadPosition> loadPosition(ChainlogClient client, LogName log) {
    if (start.position != null) {
      ReadPosition position = start.position;
      awaitResult(client.checkPosition(log, position));
      return Optional.of(position);
    }
    if (start.checkpointName == null) {
      return Optional.empty();
    }
    Optional<ReadPosition> position =
        awaitResult(new CheckpointStore(client).loadPosition(start.checkpointName, log));
    if (position.isEmpty()) {
      System.err.printf(
          "Log %s has no checkpoint '%s'; reading from the oldest entry.%n",
          log, start.checkpointName);
    }
    return position;
  }

  private long resolveStart(
      ChainlogClient client, LogName log, LogRange range, long defaultOffset) {
    if (start.time != null) {
      return awaitResult(client.findOffsetByTime(log, start.time.toEpochMilli()));
    }

    long offset = start.offset == null ? defaultOffset : start.offset;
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
}
