package io.chainlog.cli.admin;

import static java.util.Objects.requireNonNullElseGet;

import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.LocalDirectories;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ChangeId;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.launcher.LocalProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code chainlog cluster}. */
@Command(description = "Start and stop a local cluster; inspect and balance any cluster.")
public final class ClusterCommand {
  record Started(
      String bootstrap,
      String dir,
      String http,
      String kafkaBootstrap,
      String archive,
      String gatewayBootstrap) {}

  record Stopped(String dir, long stoppedProcesses) {}

  static final class DirectoryOption {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "Default: ~/.local/state/chainlog/cluster.")
    @Nullable Path directory;

    Path getDirectory() {
      return requireNonNullElseGet(directory, LocalDirectories::getDefaultClusterDirectory);
    }
  }

  static final class ShapeOptions {
    @Option(
        names = "--sites",
        paramLabel = "LABEL",
        split = ",",
        description = "Sites to which the nodes and the controllers belong in turn. Default: none.")
    List<String> sites = List.of();

    @Option(
        names = "--nodes",
        paramLabel = "COUNT",
        description = "Default: 4, or 2 for each site.")
    @Nullable Integer nodeCount;

    @Option(names = "--controllers", paramLabel = "COUNT", description = "Default: 3.")
    @Nullable Integer controllerCount;

    @Option(
        names = "--logs",
        paramLabel = "COUNT",
        description = "Logs of the topic 'default', or 0 for no topic. Default: 4.")
    @Nullable Integer logCount;

    @Option(names = "--gateways", paramLabel = "COUNT", description = "Default: none.")
    @Nullable Integer gatewayCount;

    @Option(names = "--chain-length", paramLabel = "COUNT", description = "Default: 3.")
    @Nullable Integer chainLength;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The first of three ports for each process. Default: a free range.")
    @Nullable Integer basePort;

    @Option(names = "--secure", description = "Use TLS and credentials, from DIR/authority.")
    boolean isSecure;

    @Option(
        names = "--archive",
        description = "Run an archiver, and archive the topic 'default' to DIR/archive.")
    boolean hasArchive;
  }

  @Command(
      name = "start",
      description = "Start or resume a cluster of background processes on loopback.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Mixin ShapeOptions shape,
      @Option(
              names = "--kafka-allow-non-idempotent",
              description = "Accept Kafka producers whose retries can duplicate records.")
          boolean allowsNonIdempotent,
      @Mixin OutputOptions output) {
    LocalClusterOptions options =
        LocalClusterOptions.createBuilder(directory.getDirectory())
            .setNodeCount(shape.nodeCount)
            .setControllerCount(shape.controllerCount)
            .setGatewayCount(shape.gatewayCount)
            .setLogCount(shape.logCount)
            .setChainLength(shape.chainLength)
            .setBasePort(shape.basePort)
            .setSites(shape.sites)
            .setSecure(shape.isSecure)
            .setDetached(true)
            .setDevelopment(true)
            .setServesKafka(true)
            .putNodeSetting("kafka-allow-non-idempotent", String.valueOf(allowsNonIdempotent))
            .build();
    LocalCluster cluster = LocalCluster.startCluster(options);
    LocalDirectories.recordLastStart(cluster.getDirectory());
    String scheme = cluster.isSecure() ? "https://" : "http://";
    var started =
        new Started(
            String.join(",", cluster.getBootstrap()),
            cluster.getDirectory().toString(),
            scheme + cluster.getNodes().getFirst().getHttpAddress(),
            String.join(",", cluster.getKafkaBootstrap()),
            shape.hasArchive ? cluster.startArchive() : "",
            String.join(",", cluster.getGatewayBootstrap()));
    output.printResult(
        started,
        () ->
            Stream.of(
                    "Bootstrap:   " + started.bootstrap(),
                    started.gatewayBootstrap().isEmpty()
                        ? ""
                        : "Gateways:    " + started.gatewayBootstrap(),
                    "Kafka:       " + started.kafkaBootstrap(),
                    "Directory:   " + started.dir(),
                    "HTTP API:    " + started.http(),
                    "Status page: " + started.http() + "/",
                    started.archive().isEmpty() ? "" : "Archive:     " + started.archive())
                .filter(line -> !line.isEmpty())
                .toList());
    if (cluster.fetchStatus().logs().stream().anyMatch(LocalCluster::awaitsOperator)) {
      System.err.println(
          "Some logs wait, because their only member was not shut down, or their directories were copied. Unless a directory is an older copy, run: chainlog log resume --all --yes");
    }
  }

  @Command(name = "stop", description = "Stop a local cluster and keep its data.")
  void stopCluster(@Mixin DirectoryOption directory, @Mixin OutputOptions output) {
    Optional<LocalCluster> running =
        directory.directory == null ? LocalDirectories.findRunningCluster() : Optional.empty();
    LocalCluster cluster =
        running.orElseGet(() -> LocalCluster.openCluster(directory.getDirectory()));
    long runningCount =
        Stream.concat(cluster.getProcesses().stream(), Stream.of(cluster.getArchiver()))
            .filter(LocalProcess::isRunning)
            .count();
    cluster.stopCluster();
    output.printResult(
        new Stopped(cluster.getDirectory().toString(), runningCount),
        () ->
            List.of(
                "Stopped %d processes. The data stays in %s"
                    .formatted(runningCount, cluster.getDirectory())));
  }

  @Command(
      name = "status",
      description = "Show nodes and chains. Exits 0 only if every chain is whole.")
  void printStatus(@Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    ClusterStatus status = connection.fetchStatus();
    output.printResult(
        StatusJson.createJson(status, connection.findLocalCluster()),
        () -> StatusText.formatStatus(status));
    if (!status.halt().isEmpty()) {
      throw new CommandException("the controllers have stopped deciding: " + status.halt());
    }
    List<LogStatus> brokenLogs =
        status.logs().stream().filter(log -> log.state() != LogStatus.State.WHOLE).toList();
    if (!brokenLogs.isEmpty()) {
      throw new CommandException(
          "%d of %d chains are not whole; %s"
              .formatted(
                  brokenLogs.size(),
                  status.logs().size(),
                  StatusText.describeWait(brokenLogs.getFirst())));
    }
  }

  @Command(name = "changes", description = "List recent reconfigurations and their reasons.")
  void printChanges(@Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    List<Reconfiguration> changes = connection.fetchStatus().changes();
    output.printResults(changes, () -> StatusText.formatChanges(changes));
  }

  @Command(
      name = "history",
      description = "List recent changes by operators, with their credentials.")
  void printHistory(@Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    List<AdminChange> changes =
        connection
            .connectAdmin()
            .sendRequest(new AdminRequest.GetHistory(), AdminResponse.History.class)
            .changes();
    output.printResults(changes, () -> StatusText.formatHistory(changes));
  }

  @Command(
      name = "cancel-change",
      description = "Cancel a change with an unknown outcome, or report that it was applied.")
  void cancelChange(
      @Parameters(paramLabel = "CHANGE_ID", description = "From the failed command's error.")
          String changeId,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    record Outcome(boolean applied, List<String> effects) {}
    var request = new AdminRequest.CancelChange(ChangeId.parseId(changeId));
    AdminResponse.Result result =
        connection.connectAdmin().sendRequest(request, AdminResponse.Result.class);
    output.printResult(new Outcome(result.applied(), result.effects()), result::effects);
  }

  @Command(
      name = "rebalance",
      description = "Move replicas from the fullest nodes to the emptiest.")
  void rebalanceCluster(
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.Rebalance(change.isPreview()), output);
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Turn on the formats and features of the release that all servers run. This ends rollback.")
  void finalizeUpgrade(
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    // A leader of 1.2.0 reports success for its own version.
    AdminResponse.Result preview =
        connection
            .connectAdmin()
            .sendRequest(new AdminRequest.FinalizeUpgrade(true), AdminResponse.Result.class);
    if (preview.effects().contains("The cluster is already at version 4.")) {
      throw new CommandException(
          "the cluster stays at version 4, because the controller leader is a server of an earlier release; upgrade all servers first");
    }
    connection.sendChange(new AdminRequest.FinalizeUpgrade(change.isPreview()), output);
  }

  @Command(name = "set-copy-limit", description = "Cap the rate at which each replica is copied.")
  void setCopyLimit(
      @Parameters(
              paramLabel = "SIZE",
              converter = Converters.Size.class,
              description = "Bytes a second, such as 100MB. 0 removes the cap.")
          long bytesPerSecond,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.SetCopyLimit(bytesPerSecond), output);
  }
}
