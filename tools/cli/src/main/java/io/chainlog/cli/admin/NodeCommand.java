package io.chainlog.cli.admin;

import io.chainlog.cli.data.DumpCommand;
import io.chainlog.cli.data.RebuildCommand;
import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.server.NodeMain;
import io.chainlog.server.NodeSettings;
import io.chainlog.server.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code chainlog node}. */
@Command(
    description = "Run, drain and remove nodes, and dump their data files.",
    subcommands = {NodeCommand.Run.class, DumpCommand.class, RebuildCommand.class})
public final class NodeCommand {
  record StopSafety(boolean safe, List<String> reasons) {}

  @Command(name = "run", description = "Run a node in the foreground.", sortOptions = false)
  static final class Run extends ServerCommand {
    Run() {
      super(NodeSettings.createSettings());
    }

    @Override
    void runServer(Settings settings) throws IOException {
      NodeMain.runNode(settings, NodeInstrumentation.NONE);
    }
  }

  @Command(
      name = "safe-to-stop",
      description = "Exit 0 only if every log keeps accepting appends without the node.")
  void checkSafeToStop(
      @Parameters(paramLabel = "NODE") String node,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    AdminResponse.StopSafety safety =
        connection
            .connectAdmin()
            .sendRequest(new AdminRequest.CheckSafeToStop(node), AdminResponse.StopSafety.class);
    output.printResult(
        new StopSafety(safety.safe(), safety.reasons()),
        () -> safety.safe() ? List.of(node + " is safe to stop") : safety.reasons());
    if (!safety.safe()) {
      throw new CommandException(node + " is not safe to stop: " + safety.reasons().getFirst());
    }
  }

  static final class MaintenanceTarget {
    @Parameters(paramLabel = "NODE")
    String node = "";

    @Option(names = "--rack", paramLabel = "RACK", description = "Every node of this rack.")
    String rack = "";
  }

  @Command(
      name = "begin-maintenance",
      description =
          "Reserve the right to stop a node or rack, which is then not replaced. Fails if a log would stop.")
  void beginMaintenance(
      @ArgGroup(multiplicity = "1") MaintenanceTarget target,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              defaultValue = "30m",
              description = "After this time, stopped nodes are replaced. Default: 30m.")
          Duration duration,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(
        new AdminRequest.BeginMaintenance(target.node, target.rack, duration.toMillis()), output);
  }

  @Command(name = "end-maintenance", description = "End the maintenance of a node or rack.")
  void endMaintenance(
      @ArgGroup(multiplicity = "1") MaintenanceTarget target,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.EndMaintenance(target.node, target.rack), output);
  }

  @Command(name = "drain", description = "Move every replica off the node.")
  void drainNode(
      @Parameters(paramLabel = "NODE") String node,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.DrainNode(node, change.isPreview()), output);
  }

  @Command(name = "undrain", description = "Let the node take replicas again.")
  void undrainNode(
      @Parameters(paramLabel = "NODE") String node,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.UndrainNode(node), output);
  }

  @Command(name = "remove", description = "Forget a node on which no log depends.")
  void removeNode(
      @Parameters(paramLabel = "NODE") String node,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    // A node that misses its removal would go on serving deleted topics under reused names.
    connection.recordBaseRevision();
    SilentNodeProbe.checkNodesStopped(connection, status -> status.id().equals(node));
    connection.sendChange(new AdminRequest.RemoveNode(node, change.isPreview()), output);
  }

  @Command(name = "declare-lost", description = "State that the node's disk will never return.")
  void declareNodeLost(
      @Parameters(paramLabel = "NODE") String node,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.recordBaseRevision();
    SilentNodeProbe.checkNodesStopped(connection, status -> status.id().equals(node));
    connection.sendChange(new AdminRequest.DeclareNodeLost(node, change.isPreview()), output);
  }
}
