package io.chainlog.server;

import io.chainlog.controllerserver.ControllerConfig;
import io.chainlog.controllerserver.ControllerServer;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a controller from a configuration file. */
public final class ControllerMain {
  private ControllerMain() {}

  public static void main(String[] arguments) {
    ServerProcess.runMain(arguments, file -> runController(loadConfig(file)));
  }

  public static ControllerConfig loadConfig(Path file) {
    return ControllerSettings.createConfig(ControllerSettings.createSettings().addFile(file));
  }

  /** Runs the controller until a signal or a failure ends the process. */
  public static void runController(ControllerConfig config) throws IOException {
    ControllerServer server = ControllerServer.startServer(config);
    ServerProcess.runUntilSignal(server, server::awaitTermination);
  }
}
