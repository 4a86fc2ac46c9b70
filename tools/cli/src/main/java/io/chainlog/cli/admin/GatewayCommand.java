package io.chainlog.cli.admin;

import io.chainlog.server.GatewayMain;
import io.chainlog.server.GatewaySettings;
import io.chainlog.server.Settings;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code chainlog gateway}. */
@Command(
    description = "Run a gateway, through which devices reach all logs on one connection.",
    subcommands = GatewayCommand.Run.class)
public final class GatewayCommand {
  @Command(name = "run", description = "Run a gateway in the foreground.", sortOptions = false)
  static final class Run extends ServerCommand {
    Run() {
      super(GatewaySettings.createSettings());
    }

    @Override
    void runServer(Settings settings) throws IOException {
      GatewayMain.runGateway(settings);
    }
  }
}
