package io.chainlog.cli.admin;

import io.chainlog.server.Setting;
import io.chainlog.server.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** A command that runs a server, with one flag for each configuration key. */
abstract class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A file of key=value lines. The environment and flags override it.")
  @Nullable Path configurationFile;

  @Mixin final CommandSpec flags = CommandSpec.create();

  private final Settings settings;

  ServerCommand(Settings settings) {
    this.settings = settings;
    settings.getKnownSettings().forEach(setting -> flags.addOption(createFlag(setting)));
  }

  abstract void runServer(Settings settings) throws IOException;

  @Override
  public Integer call() throws IOException {
    if (configurationFile != null) {
      settings.addFile(configurationFile);
    }
    settings.addEnvironment(System.getenv());
    for (Setting setting : settings.getKnownSettings()) {
      String value = flags.findOption("--" + setting.key()).getValue();
      if (value != null) {
        settings.addFlag(setting.key(), value);
      }
    }
    runServer(settings);
    return 0;
  }

  private static OptionSpec createFlag(Setting setting) {
    OptionSpec.Builder flag =
        OptionSpec.builder("--" + setting.key())
            .type(String.class)
            .description(setting.description());
    return setting.label().isEmpty()
        ? flag.arity("0..1").fallbackValue("true").paramLabel("BOOLEAN").build()
        : flag.paramLabel(setting.label()).build();
  }
}
