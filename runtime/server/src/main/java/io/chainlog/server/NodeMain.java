package io.chainlog.server;

import io.chainlog.node.NodeConfig;
import io.chainlog.node.NodeInstrumentation;
import io.chainlog.node.NodeServer;
import io.chainlog.node.warmup.NodeWarmUp;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a node from a configuration file. */
public final class NodeMain {
  /** Saves a few seconds of CPU at each start, and makes the node's first failover slower. */
  private static final String SKIP_WARM_UP_PROPERTY = "chainlog.skip.warm.up";

  private NodeMain() {}

  public static void main(String[] arguments) {
    ServerProcess.runMain(arguments, file -> runNode(loadConfig(file), NodeInstrumentation.NONE));
  }

  public static NodeConfig loadConfig(Path file) {
    return NodeSettings.createConfig(NodeSettings.createSettings().addFile(file));
  }

  /** Runs the node until a signal or a failure ends the process. */
  public static void runNode(NodeConfig config, NodeInstrumentation instrumentation)
      throws IOException {
    NodeServer server = NodeServer.startServer(config, instrumentation);
    if (!Boolean.getBoolean(SKIP_WARM_UP_PROPERTY)) {
      NodeWarmUp.startThread(config.security().isEnabled());
    }
    ServerProcess.runUntilSignal(server, server::awaitTermination);
  }
}
