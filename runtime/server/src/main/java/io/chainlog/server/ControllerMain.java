package io.chainlog.server;

import io.chainlog.controllerserver.ControllerServer;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.server.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a controller from a configuration file. */
public final class ControllerMain {
  private ControllerMain() {}

  public static void main(String[] arguments) {
    ServerProcess.runMain(
        arguments,
        file ->
            runController(
                ControllerSettings.createSettings().addFile(file), ControllerInstrumentation.NONE));
  }

  public static ControllerConfig loadConfig(Path file) {
    return ControllerSettings.createConfig(ControllerSettings.createSettings().addFile(file));
  }

  /** Runs the controller until a signal or a failure ends the process. */
  public static void runController(Settings settings, ControllerInstrumentation instrumentation)
      throws IOException {
    ControllerConfig config = ControllerSettings.createConfig(settings);
    if (!settings.isEnabled(CommonSettings.SKIP_WARM_UP)) {
      WarmUp.startControllerWarmUp();
    }
    NativeLibraries.warnIfUnavailable();
    ControllerServer server =
        ServerProcess.startUnlessSignalled(
            () -> {
              ConversionGuard.checkController(config);
              return ControllerServer.startServer(config, instrumentation);
            });
    if (!settings.isEnabled(CommonSettings.SKIP_WARM_UP) && config.peers().size() > 1) {
      WarmUp.startElectionWarmUp(server, config.security().isEnabled());
    }
    ServerProcess.runUntilSignal(server, server::awaitTermination);
  }
}
