package io.chainlog.cli;

import io.chainlog.cli.admin.ArchiveCommand;
import io.chainlog.cli.admin.ClusterCommand;
import io.chainlog.cli.admin.ControllerCommand;
import io.chainlog.cli.admin.GatewayCommand;
import io.chainlog.cli.admin.LogCommand;
import io.chainlog.cli.admin.NodeCommand;
import io.chainlog.cli.admin.QuotaCommand;
import io.chainlog.cli.admin.SiteCommand;
import io.chainlog.cli.admin.TopicCommand;
import io.chainlog.cli.data.AppendCommand;
import io.chainlog.cli.data.CheckpointCommand;
import io.chainlog.cli.data.LatestCommand;
import io.chainlog.cli.data.ReadCommand;
import io.chainlog.cli.security.CertificateCommand;
import io.chainlog.cli.security.CredentialCommand;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.OutputClosedException;
import io.chainlog.cli.support.UsageException;
import io.chainlog.launcher.CommandPlugin;
import io.chainlog.server.DnsCache;
import io.chainlog.server.ErrorMessages;
import io.chainlog.server.LoggingConfigurator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The {@code chainlog} command. */
@Command(name = "chainlog", description = "A chain-replicated commit log.")
public final class Main {
  /** What a shell reports for a process that SIGPIPE ended. */
  private static final int OUTPUT_CLOSED_STATUS = 141;

  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean showsHelp;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean showsVersion;

  public static void main(String[] arguments) {
    // Library warnings would break the rule that a failure prints one line.
    boolean runsServer = arguments.length > 1 && arguments[1].equals("run");
    System.setProperty(LoggingConfigurator.DEFAULT_LEVEL_PROPERTY, runsServer ? "INFO" : "ERROR");
    DnsCache.configureCache();
    checkEncoding(arguments);
    int status = createCommandLine(List.of(arguments)).execute(arguments);
    if (runsServer) {
      LoggingConfigurator.flushLog();
    }
    System.exit(status);
  }

  /** The JVM replaces bytes that it cannot decode, which would merge distinct ids and keys. */
  private static void checkEncoding(String[] arguments) {
    for (String argument : arguments) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        System.err.printf(
            "chainlog: argument '%s' is not valid %s; set LC_ALL to an installed locale with its encoding%n",
            argument, System.getProperty("native.encoding"));
        System.exit(ExitCode.USAGE);
      }
    }
  }

  static CommandLine createCommandLine(List<String> arguments) {
    var commandLine = new CommandLine(new Main());
    commandLine
        .getCommandSpec()
        .version("chainlog " + Main.class.getPackage().getImplementationVersion());
    // Only the selected command is loaded, which shortens the start.
    Map<String, Supplier<Object>> factories = createCommandFactories();
    if (!arguments.isEmpty() && factories.containsKey(arguments.getFirst())) {
      factories.keySet().retainAll(List.of(arguments.getFirst()));
    } else {
      ServiceLoader.load(CommandPlugin.class).forEach(commandLine::addSubcommand);
    }
    factories.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
    Converters.registerConverters(commandLine);
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler((failure, _, _) -> reportFailure(failure));
  }

  // A constructor reference would load its class here, and a lambda does not.
  private static Map<String, Supplier<Object>> createCommandFactories() {
    Map<String, Supplier<Object>> factories = new LinkedHashMap<>();

    factories.put("append", () -> new AppendCommand());
    factories.put("read", () -> new ReadCommand());
    factories.put("latest", () -> new LatestCommand());
    factories.put("checkpoint", () -> new CheckpointCommand());
    factories.put("cluster", () -> new ClusterCommand());
    factories.put("topic", () -> new TopicCommand());
    factories.put("archive", () -> new ArchiveCommand());
    factories.put("quota", () -> new QuotaCommand());
    factories.put("log", () -> new LogCommand());
    factories.put("node", () -> new NodeCommand());
    factories.put("gateway", () -> new GatewayCommand());
    factories.put("site", () -> new SiteCommand());
    factories.put("controller", () -> new ControllerCommand());
    factories.put("certificate", () -> new CertificateCommand());
    factories.put("credential", () -> new CredentialCommand());

    return factories;
  }

  private static int reportUsageError(ParameterException failure) {
    System.err.printf(
        "%s (see '%s --help')%n",
        ErrorMessages.formatErrorLine(failure).replace("chainlog: Error: ", "chainlog: "),
        failure.getCommandLine().getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure) {
    if (failure instanceof OutputClosedException) {
      return OUTPUT_CLOSED_STATUS;
    }
    System.err.println(ErrorMessages.formatErrorLine(failure));
    return failure instanceof UsageException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
