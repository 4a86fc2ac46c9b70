package io.chainlog.simulator;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command line of the simulator. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs seeded fault simulations. Exits with 1 if a seed fails.")
public final class SimulatorCommand implements Callable<Integer> {
  private static final Pattern IDENTITY =
      Pattern.compile(
          "NodeIdentity\\[nodeId=(\\w+), storageId=-?(\\d{1,3})\\d*, incarnation=(\\d{1,3})\\d*]");

  @SuppressWarnings("NullAway.Init")
  @Spec
  private CommandSpec spec;

  @Option(names = "--first-seed", description = "The first seed of the range.")
  private long firstSeed;

  @Option(names = "--seeds", description = "The number of seeds.")
  private long seedCount = 1_000;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failed seeds.")
  private int maxFailures = 20;

  @Option(names = "--trace", description = "Run only the first seed, and print every event.")
  private boolean tracing;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    requirePositive("--seeds", seedCount);
    requirePositive("--threads", threadCount);
    requirePositive("--max-failures", maxFailures);
    PrintWriter output = spec.commandLine().getOut();
    boolean passed = tracing ? traceSeed(output) : runSeeds(output);
    output.flush();
    return passed ? 0 : 1;
  }

  private boolean traceSeed(PrintWriter output) {
    Throwable failure =
        Simulation.runSeed(firstSeed, line -> output.println(abbreviateIdentities(line))).failure();
    if (failure != null) {
      failure.printStackTrace(output);
    }
    return failure == null;
  }

  private boolean runSeeds(PrintWriter output) {
    long startNanos = System.nanoTime();
    SeedSummary summary =
        SeedSummary.runSeeds(
            firstSeed,
            seedCount,
            threadCount,
            maxFailures,
            result -> output.println("FAILED seed=" + result.seed() + " " + result.failure()));
    output.print(summary.formatReport());
    output.println("elapsed_ms=" + (System.nanoTime() - startNanos) / 1_000_000);
    return summary.getFailures().isEmpty() && summary.getSeedCount() == seedCount;
  }

  private void requirePositive(String option, long value) {
    if (value < 1) {
      throw new ParameterException(spec.commandLine(), option + "=" + value + " is not positive");
    }
  }

  /** Prints an identity as the node id and the first digits of its storage id and incarnation. */
  private static String abbreviateIdentities(String line) {
    return IDENTITY.matcher(line).replaceAll("$1/$2/$3").replace("ChainMember[identity=", "[");
  }
}
