package io.chainlog.server;

import io.chainlog.node.NodeServer;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.server.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a node from a configuration file. */
public final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    ServerProcess.runMain(
        arguments,
        file -> runNode(NodeSettings.createSettings().addFile(file), NodeInstrumentation.NONE));
  }

  public static NodeConfig loadConfig(Path file) {
    return NodeSettings.createConfig(NodeSettings.createSettings().addFile(file));
  }

  /** Runs the node until a signal or a failure ends the process. */
  public static void runNode(Settings settings, NodeInstrumentation instrumentation)
      throws IOException {
    NodeConfig config = NodeSettings.createConfig(settings);
    boolean warmsUp = !settings.isEnabled(CommonSettings.SKIP_WARM_UP);
    NativeLibraries.warnIfUnavailable();
    NodeServer server =
        ServerProcess.startUnlessSignalled(
            () -> {
              ConversionGuard.checkNode(config);
              return NodeServer.startServer(config, instrumentation);
            });
    if (warmsUp) {
      server.setWarmingUp(true);
      WarmUp.startNodeWarmUp(
          config.security().isEnabled(),
          config.livenessConnections(),
          () -> server.setWarmingUp(false));
    }
    ServerProcess.runUntilSignal(server, server::awaitTermination);
  }
}
