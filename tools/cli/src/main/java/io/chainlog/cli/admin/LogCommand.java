package io.chainlog.cli.admin;

import static io.chainlog.launcher.ClientFutures.awaitResult;

import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.LogOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.cluster.admin.AdminRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog log}. */
@Command(description = "Inspect, trim and repair one log.")
public final class LogCommand {
  record FoundRequest(String topic, int log, String clientId, long requestId, long offset) {}

  @Command(
      name = "find-request",
      description = "Print the offset of a request. Exits 1 if the log lacks it.")
  void findRequest(
      @Mixin LogOptions logOptions,
      @Option(names = "--client-id", paramLabel = "ID", required = true) String clientId,
      @Option(
              names = "--request-id",
              paramLabel = "R",
              converter = Converters.NonNegative.class,
              description = "Default: the client's highest.")
          @Nullable Long givenRequestId,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    ChainlogClient client = connection.connectClient();
    LogName log = logOptions.getLogName();
    long requestId =
        givenRequestId != null
            ? givenRequestId
            : awaitResult(client.getHighestRequestId(log, clientId));
    long offset = requestId < 0 ? -1 : awaitResult(client.findRequest(log, clientId, requestId));
    if (offset < 0) {
      throw new CommandException(
          "%s/%d holds no request%s of client '%s'"
              .formatted(log.topic(), log.index(), requestId < 0 ? "" : " " + requestId, clientId));
    }
    output.printResult(
        new FoundRequest(log.topic(), log.index(), clientId, requestId, offset),
        () -> List.of(Long.toString(offset)));
  }

  @Command(
      name = "compare",
      description = "Read the log from each serving member. Exits 1 if they differ.")
  void compareReplicas(
      @Mixin LogOptions logOptions,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    var comparison =
        ReplicaComparison.compareReplicas(connection.connectClient(), logOptions.getLogName());
    output.printResult(comparison, () -> List.of(comparison.formatSummary()));
    if (!comparison.identical()) {
      throw new CommandException(comparison.formatSummary());
    }
  }

  @Command(name = "trim", description = "Delete the batches of entries that lie below an offset.")
  void trimLog(
      @Mixin LogOptions logOptions,
      @Option(
              names = "--before",
              paramLabel = "OFFSET",
              required = true,
              converter = Converters.NonNegative.class,
              description = "The first offset to keep.")
          long offset,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    LogName log = logOptions.getLogName();
    connection.sendChange(
        new AdminRequest.TrimLog(log.topic(), log.index(), offset, change.isPreview()), output);
  }

  @Command(
      name = "accept-data-loss",
      description = "Resume a waiting log from its longest reachable replica, whatever that lacks.")
  void acceptDataLoss(
      @Mixin LogOptions logOptions,
      @Option(
              names = "--resume-offset",
              paramLabel = "OFFSET",
              converter = Converters.NonNegative.class,
              description = "The offset in the preview. Required with --yes.")
          @Nullable Long resumeOffset,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    if (resumeOffset == null && !change.isPreview()) {
      throw new CommandException(
          "--yes requires --resume-offset with the offset at which the preview resumes the log");
    }
    LogName log = logOptions.getLogName();
    SilentNodeProbe.checkNodesStopped(connection, _ -> true);
    connection.sendChange(
        new AdminRequest.AcceptDataLoss(
            log.topic(), log.index(), resumeOffset == null ? 0 : resumeOffset, change.isPreview()),
        output);
  }

  @Command(name = "delete-replica", description = "Delete a diverged replica.")
  void deleteReplica(
      @Mixin LogOptions logOptions,
      @Option(names = "--node", paramLabel = "NODE", required = true) String node,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    LogName log = logOptions.getLogName();
    connection.sendChange(
        new AdminRequest.DeleteReplica(log.topic(), log.index(), node, change.isPreview()), output);
  }
}
