package io.chainlog.cli.admin;

import static io.chainlog.launcher.ClientFutures.awaitResult;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.KeyFilter;
import io.chainlog.cli.support.KeyedLogOptions;
import io.chainlog.cli.support.LogOptions;
import io.chainlog.cli.support.LogScanner;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog log}. */
@Command(description = "Inspect, trim and repair one log.")
public final class LogCommand {
  record FoundRequest(
      String topic, int log, String clientId, long requestId, String requestIdText, long offset) {
    FoundRequest(String topic, int log, String clientId, long requestId, long offset) {
      this(topic, log, clientId, requestId, Long.toString(requestId), offset);
    }
  }

  @Command(
      name = "find-request",
      description =
          "Print the offset of a request, or of each one with a key. Exits 1 if there is none.")
  void findRequest(
      @Mixin KeyedLogOptions logOptions,
      @Option(names = "--client-id", paramLabel = "ID", description = "Required without --key.")
          @Nullable String clientId,
      @Option(
              names = "--request-id",
              paramLabel = "R",
              converter = Converters.NonNegative.class,
              description = "Default: the client's highest, or with --key all that have the key.")
          @Nullable Long givenRequestId,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    logOptions.checkSelection();
    String key = logOptions.getKey();
    boolean scansLog = key != null && givenRequestId == null;
    if (clientId == null && !scansLog) {
      throw new CommandException("missing option: give --client-id");
    }
    ChainlogClient client = connection.connectClient();
    LogName log = logOptions.resolveLog(client);
    List<FoundRequest> requests =
        scansLog
            ? scanForKey(client, log, requireNonNull(key), clientId, connection.getTimeout())
            : List.of(lookUpRequest(client, log, requireNonNull(clientId), givenRequestId));
    output.printResults(
        requests, () -> requests.stream().map(request -> Long.toString(request.offset())).toList());
  }

  private static List<FoundRequest> scanForKey(
      ChainlogClient client, LogName log, String key, @Nullable String clientId, Duration timeout) {
    var requests = new ArrayList<FoundRequest>();
    var filter = new KeyFilter(key);
    Predicate<LogEntry> collector =
        entry -> {
          if (filter.matchesEntry(entry)
              && (clientId == null || clientId.equals(entry.getClientId()))) {
            requests.add(
                new FoundRequest(
                    log.topic(),
                    log.index(),
                    entry.getClientId(),
                    entry.getRequestId(),
                    entry.getOffset()));
          }
          return true;
        };
    awaitResult(LogScanner.scanLastEntries(client, log, Long.MAX_VALUE, false, timeout, collector));
    filter.printKeylessNotice();
    if (requests.isEmpty()) {
      throw new CommandException("%s holds no such request with key '%s'".formatted(log, key));
    }
    return requests;
  }

  private static FoundRequest lookUpRequest(
      ChainlogClient client, LogName log, String clientId, @Nullable Long givenRequestId) {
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
    return new FoundRequest(log.topic(), log.index(), clientId, requestId, offset);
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

  @Command(name = "trim", description = "Delete the entries below an offset.")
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
    connection.recordBaseRevision();
    connection.sendChange(
        new AdminRequest.TrimLog(log.topic(), log.index(), offset, change.isPreview()),
        CheckpointEffects.describeTrim(connection, log, offset),
        output);
  }

  @Command(
      name = "accept-data-loss",
      description = "Give up the entries of which no running node has an intact copy.")
  void acceptDataLoss(
      @Mixin LogOptions logOptions,
      @Option(
              names = "--resume-offset",
              paramLabel = "OFFSET",
              converter = Converters.NonNegative.class,
              description = "The offset at which the preview resumes the log, if it does.")
          @Nullable Long resumeOffset,
      @Option(
              names = "--lost-entries",
              paramLabel = "COUNT",
              converter = Converters.NonNegative.class,
              description = "The number of entries that the preview gives up, if it does.")
          @Nullable Long lostEntryCount,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    if (resumeOffset == null && lostEntryCount == null && !change.isPreview()) {
      throw new CommandException(
          "--yes requires --resume-offset with the offset at which the preview resumes the log, or --lost-entries with the number of entries that it gives up");
    }
    // The offset does not limit the number of entries after it, so it cannot identify a preview.
    if (resumeOffset != null && change.getRevision() == null && !change.isPreview()) {
      throw new CommandException(
          "--yes with --resume-offset requires the --revision that the preview printed");
    }
    long defaultResumeOffset = change.isPreview() ? 0 : Long.MAX_VALUE;
    LogName log = logOptions.getLogName();
    connection.recordBaseRevision();
    SilentNodeProbe.checkNodesStopped(connection, _ -> true);
    connection.sendChange(
        new AdminRequest.AcceptDataLoss(
            log.topic(),
            log.index(),
            resumeOffset == null ? defaultResumeOffset : resumeOffset,
            lostEntryCount == null ? 0 : lostEntryCount,
            change.isPreview(),
            requireNonNullElse(change.getRevision(), 0L)),
        output);
  }

  @Command(
      name = "clear-losses",
      description = "Stop telling the readers of a compacted log of its accepted losses.")
  void clearLosses(
      @Mixin LogOptions logOptions,
      @Option(names = "--yes", description = "Apply the change. Without it, only show its effects.")
          boolean isConfirmed,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    List<String> effects =
        new LossClearing(connection.connectClient(), logOptions.getLogName())
            .clearLosses(!isConfirmed);
    ChangeOptions.printEffects(new AdminResponse.Result(isConfirmed, effects), output);
  }

  @Command(
      name = "resume",
      description =
          "State that no disk has lost synced writes, so that a log waits for no node that is down.")
  void resumeLog(
      @Option(names = "--topic", paramLabel = "TOPIC", description = "Default: default.")
          @Nullable String topic,
      @Option(names = "--log", paramLabel = "N", description = "The log's index, from 0.")
          @Nullable Integer index,
      @Option(names = "--all", description = "Every waiting log of every topic.")
          boolean selectsAllLogs,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    if (selectsAllLogs ? topic != null || index != null : index == null) {
      throw new CommandException("give either --log, or --all without --topic and --log");
    }
    connection.sendChange(
        index == null
            ? new AdminRequest.ResumeAllLogs(change.isPreview())
            : new AdminRequest.ResumeLog(
                requireNonNullElse(topic, LocalCluster.DEFAULT_TOPIC), index, change.isPreview()),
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
