package io.chainlog.server;

import io.chainlog.gatewayserver.GatewayConfig;
import io.chainlog.gatewayserver.GatewayServer;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.server.warmup.WarmUp;
import java.io.IOException;

/** Runs a gateway from a configuration file. */
public final class GatewayMain {
  private GatewayMain() {}

  public static void main(String[] arguments) {
    ServerProcess.runMain(
        arguments, file -> runGateway(GatewaySettings.createSettings().addFile(file)));
  }

  /** Runs the gateway until a signal or a failure ends the process. */
  public static void runGateway(Settings settings) throws IOException {
    GatewayConfig config = GatewaySettings.createConfig(settings);
    NativeLibraries.warnIfUnavailable();
    GatewayServer server =
        ServerProcess.startUnlessSignalled(
            () -> GatewayServer.startServer(config, NodeInstrumentation.NONE));
    if (settings.isEnabled(CommonSettings.SKIP_WARM_UP)) {
      server.beginService();
    } else {
      WarmUp.startNodeWarmUp(
          config.security().isEnabled(), /* livenessConnections= */ false, server::beginService);
    }
    ServerProcess.runUntilSignal(server, server::awaitTermination);
  }
}
