package io.chainlog.cli;

import io.chainlog.controllerserver.ControllerServer;
import io.chainlog.launcher.Ports;
import io.chainlog.node.NodeServer;
import io.chainlog.server.ControllerMain;
import io.chainlog.server.NodeMain;
import io.chainlog.server.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs a small cluster and the common commands in one JVM, so that {@code bin/create-aot-cache} can
 * record the classes that they load. The only argument is an empty scratch directory.
 */
public final class TrainingRun {
  private static final int PROCESS_COUNT = 3;
  private static final int PORTS_PER_INDEX = 6;
  private static final int MAX_ATTEMPTS = 100;

  private final Path directory;
  private final int basePort = Ports.reserveRange(PROCESS_COUNT * PORTS_PER_INDEX);

  private TrainingRun(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) {
    int status = 0;
    try {
      var run = new TrainingRun(Path.of(arguments[0]));
      for (int index = 0; index < PROCESS_COUNT; index++) {
        run.startServers(index);
      }
      run.runCommands();
      WarmUp.startNodeWarmUp(/* secure= */ false, /* livenessConnections= */ true, () -> {}).join();
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println("The training run failed: " + e);
      status = 1;
    }
    System.exit(status);
  }

  private void startServers(int index) throws IOException {
    String peers =
        joinAll(peer -> "c%d=%s:%d".formatted(peer, formatAddress(peer, 0), getPort(peer, 1)));
    ControllerServer.startServer(
        ControllerMain.loadConfig(
            writeConfiguration(
                "c" + index, "peers=" + peers, "http-address=" + formatAddress(index, 2))));
    NodeServer.startServer(
        NodeMain.loadConfig(
            writeConfiguration(
                "n" + index,
                "controllers=" + joinAll(peer -> formatAddress(peer, 0)),
                "client-address=" + formatAddress(index, 3),
                "peer-address=" + formatAddress(index, 4),
                "http-address=" + formatAddress(index, 5))));
  }

  private void runCommands() throws InterruptedException {
    // The first commands fail until the nodes have registered and the chain is active.
    for (String command :
        List.of(
            "topic create default --logs 1",
            "append --key k --client-id c --json",
            "cluster status",
            "cluster status --json",
            "read --log 0",
            "read --log 0 --json",
            "latest --log 0 --json",
            "topic list",
            "node run --help")) {
      String suffix = command.endsWith("--help") ? "" : " --bootstrap " + formatAddress(0, 3);
      String[] arguments = (command + suffix).split(" ", -1);
      for (int attempt = 1;
          Main.createCommandLine(List.of(arguments)).execute(arguments) != 0;
          attempt++) {
        if (attempt == MAX_ATTEMPTS) {
          throw new IllegalStateException("'" + command + "' failed " + attempt + " times");
        }
        Thread.sleep(100);
      }
    }
  }

  private Path writeConfiguration(String id, String... lines) throws IOException {
    String text =
        "id=%s\ndata-dir=%s\n%s".formatted(id, directory.resolve(id), String.join("\n", lines));
    return Files.writeString(directory.resolve(id + ".properties"), text);
  }

  private static String joinAll(IntFunction<String> formatter) {
    return IntStream.range(0, PROCESS_COUNT).mapToObj(formatter).collect(Collectors.joining(","));
  }

  private String formatAddress(int index, int portIndex) {
    return "127.0.0.1:" + getPort(index, portIndex);
  }

  private int getPort(int index, int portIndex) {
    return basePort + index * PORTS_PER_INDEX + portIndex;
  }
}
