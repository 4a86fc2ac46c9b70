package io.chainlog.bench.generator;

import io.chainlog.bench.report.ReportFiles;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.WorkloadParser;
import io.chainlog.linux.DescriptorTable;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A generator process. It takes one command per line from the run that started it, and exits when
 * that run closes the pipe, so it never outlives the run.
 */
public final class GeneratorMain {
  static final String PREPARE = "prepare";
  static final String START = "start";
  static final String RECONNECT = "reconnect";
  static final String FINISH = "finish";

  /** The reply to {@link #PREPARE}. */
  static final String READY = "ready";

  private GeneratorMain() {}

  /** The arguments are the settings file and the result file. */
  public static void main(String[] arguments) throws Exception {
    PrintStream replies = System.out;
    System.setOut(System.err);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> exitWithFailure(failure));
    DescriptorTable.reserveCapacity();
    var commands = new LinkedBlockingQueue<String>();
    Thread.ofPlatform().daemon().start(() -> readCommands(commands));
    Generator generator =
        createGenerator(ReportFiles.readJson(Path.of(arguments[0]), GeneratorSettings.class));
    while (true) {
      List<String> words = List.of(commands.take().split(" "));
      long[] numbers = words.stream().skip(1).mapToLong(Long::parseLong).toArray();
      switch (words.getFirst()) {
        case PREPARE -> {
          generator.prepareRun();
          replies.println(READY);
        }
        case START -> generator.startRun(new RunClock(numbers[0]));
        case RECONNECT -> generator.dropConnections();
        case FINISH -> {
          generator.finishRun(numbers).writeResult(Path.of(arguments[1]));
          Runtime.getRuntime().halt(0);
        }
        default -> throw new IllegalArgumentException("unknown command " + words);
      }
    }
  }

  /** The last line of the output is the cause that the run reports. */
  static void exitWithFailure(Throwable failure) {
    failure.printStackTrace(System.err);
    System.err.println(Failures.describeFailure(failure));
    Runtime.getRuntime().halt(1);
  }

  private static void readCommands(BlockingQueue<String> commands) {
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
        .lines()
        .forEach(commands::add);
    Runtime.getRuntime().halt(1);
  }

  private static Generator createGenerator(GeneratorSettings settings) {
    var plan =
        new TrafficPlan(WorkloadParser.parseWorkload(settings.workloadJson()), settings.shard());
    Driver driver =
        Driver.openDriver(settings.driverClass(), settings.endpoint(), settings.threadCount());
    return switch (settings.role()) {
      case APPEND -> new AppendGenerator(plan, driver, settings);
      case READ -> new ReadGenerator(plan, driver, settings.threadCount());
    };
  }
}
