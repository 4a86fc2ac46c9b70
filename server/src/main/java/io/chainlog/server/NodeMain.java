package io.chainlog.server;

import io.chainlog.node.NodeConfig;
import io.chainlog.node.NodeInstrumentation;
import io.chainlog.node.NodeServer;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a node from a configuration file. */
public final class NodeMain {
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
    ServerProcess.runUntilSignal(server, server::awaitTermination);
  }
}
