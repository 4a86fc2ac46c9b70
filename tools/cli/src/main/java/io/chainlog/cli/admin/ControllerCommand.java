package io.chainlog.cli.admin;

import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controllerserver.ControllerRecovery;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.server.ControllerMain;
import io.chainlog.server.ControllerSettings;
import io.chainlog.server.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code chainlog controller}. */
@Command(
    description = "Run, add, replace and restore controllers.",
    subcommands = ControllerCommand.Run.class)
public final class ControllerCommand {
  @Command(name = "run", description = "Run a controller in the foreground.", sortOptions = false)
  static final class Run extends ServerCommand {
    Run() {
      super(ControllerSettings.createSettings());
    }

    @Override
    void runServer(Settings settings) throws IOException {
      ControllerMain.runController(settings, ControllerInstrumentation.NONE);
    }
  }

  @Command(name = "add", description = "Add a new controller that is running to the group.")
  void addController(
      @Parameters(paramLabel = "ID=HOST:POLL_PORT:RAFT_PORT") String controller,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    replaceController(/* oldId= */ "", controller, change, connection, output);
  }

  @Command(name = "replace", description = "Replace a controller with a new one that is running.")
  void replaceController(
      @Parameters(paramLabel = "OLD_ID") String oldId,
      @Option(names = "--with", paramLabel = "ID=HOST:POLL_PORT:RAFT_PORT", required = true)
          String replacement,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    ControllerPeer peer = ControllerPeer.parsePeer(replacement);
    connection.sendChange(
        new AdminRequest.ReplaceController(
            oldId, peer.id(), peer.raftAddress(), peer.pollAddress(), change.isPreview()),
        output);
  }

  @Command(
      name = "adopt-node-state",
      description = "Rebuild a stale or empty chain table from the nodes.")
  void adoptNodeState(
      @Option(
              names = "--trust-nodes",
              paramLabel = "ID",
              split = ",",
              description =
                  "Nodes that the command takes for those of a restored copy, but that are not.")
          @Nullable List<String> trustedNodes,
      @Option(
              names = "--from-backup",
              description =
                  "The nodes run on restored directories. Every log continues after a gap.")
          boolean isFromBackup,
      @Option(
              names = "--current-disks",
              description = "The nodes have restarted on directories with all their synced writes.")
          boolean hasCurrentDisks,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.recordBaseRevision();
    SilentNodeProbe.checkNodesStopped(connection, _ -> true);
    connection.sendChange(
        new AdminRequest.AdoptNodeState(
            Objects.requireNonNullElse(trustedNodes, List.of()),
            change.isPreview(),
            isFromBackup,
            hasCurrentDisks),
        output);
    if (isFromBackup && !change.isPreview()) {
      OmittedTopics.printWarnings(connection.connectAdmin());
    }
  }

  @Command(
      name = "restore",
      description = "Restore a lost majority from one stopped controller's data.")
  void restoreMajority(
      @Option(names = "--data-dir", paramLabel = "DIR", required = true) Path dataDirectory,
      @Mixin ChangeOptions change,
      @Mixin OutputOptions output)
      throws IOException {
    List<String> effects = ControllerRecovery.restoreMajority(dataDirectory, change.isPreview());
    ChangeOptions.printEffects(new AdminResponse.Result(!change.isPreview(), effects), output);
  }
}
