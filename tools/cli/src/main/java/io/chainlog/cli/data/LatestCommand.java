package io.chainlog.cli.data;

import static io.chainlog.launcher.ClientFutures.awaitResult;

import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.LogOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code chainlog latest}. */
@Command(
    description = "Print a log's next offset. It is no entry count, because offsets can have gaps.",
    sortOptions = false)
public final class LatestCommand implements Runnable {
  record Offsets(String topic, int log, long offset, long startOffset) {}

  @Mixin LogOptions logOptions = new LogOptions();
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin OutputOptions format = new OutputOptions();

  @Override
  public void run() {
    LogName log = logOptions.getLogName();
    LogRange range = awaitResult(connection.connectClient().getOffsetRange(log));
    format.printResult(
        new Offsets(log.topic(), log.index(), range.latestOffset(), range.startOffset()),
        () -> List.of(Long.toString(range.latestOffset())));
  }
}
