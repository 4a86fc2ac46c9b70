package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.Clusters.readMetrics;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.Ports;
import io.chainlog.systemtest.support.Cli;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the data directories of every release. {@code src/test/fixtures/create-fixture} adds one.
 */
final class ReleasedFormatsIT {
  private static final Set<String> FIXTURES_BEFORE_VERSION_4 =
      Set.of("1.0.0.tar.gz", "c7801336.tar.gz", "1.1.0.tar.gz");

  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/fixtures"))) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensDirectoriesWhole(Path fixture) throws IOException {
    unpackFixture(fixture);
    boolean precedesVersion4 = FIXTURES_BEFORE_VERSION_4.contains(fixture.getFileName().toString());
    List<String> dumpedEntries =
        Cli.createCli(directory)
            .runCommand("node dump node-0/data --entries --log-id 0")
            .getLines();
    // A later fixture can have a file that is being rewritten, with a second copy of its entries.
    assertThat(precedesVersion4 ? dumpedEntries : Set.copyOf(dumpedEntries)).hasSize(1002);

    try (var cluster =
        LocalCluster.startCluster(createOptions(directory, 1, 2).setControllerCount(1).build())) {
      Cli cli = Cli.createCli(cluster);
      // From cluster version 4 on, unpacked directories need the statement that they are no backup.
      if (!precedesVersion4 && !cluster.fetchStatus().halt().isEmpty()) {
        cli.runCommand("log resume --all --yes").assertSuccess();
      }
      assertStoredOutput(cli, "topic list --json", "topics.json");
      assertStoredOutput(cli, "read --log 0 --json", "log-0.json");
      assertStoredOutput(cli, "read --log 1 --json", "log-1.json");

      String append = "append --client-id truck --json ";
      assertThat(
              cli.runCommand(append + "--log 0 --request-id 7", "event-7\n")
                  .parseJson()
                  .get("offset")
                  .asLong())
          .isEqualTo(7);
      cli.runCommand(append + "--log 1 --request-id 7", "event-7\n")
          .assertFailure("REQUEST_EXPIRED");
      JsonNode highest =
          cli.runCommand("log find-request --log 0 --client-id truck --json").parseJson();
      assertThat(highest.get("request_id").asLong()).isEqualTo(999);
      JsonNode next = cli.runCommand(append + "--log 0", "new\n").parseJson();

      assertThat(next.get("offset").asLong()).isEqualTo(1002);
    }
  }

  @Test
  void keepsAPlainEntryOfTheCheckpointTopic() throws IOException {
    unpackFixture(Path.of("src/test/fixtures/plain-checkpoint-entry/1.0.0.tar.gz"));
    try (var cluster =
        LocalCluster.startCluster(createOptions(directory, 1, 1).setControllerCount(1).build())) {
      Cli cli = Cli.createCli(cluster);
      String append = "append --topic checkpoints --log 0 --json --client-id ";
      JsonNode retry = cli.runCommand(append + "truck --request-id 7", "plain\n").parseJson();
      assertThat(retry.get("offset").asLong()).isZero();
      cli.runCommand(append + "truck --request-id 8", "plain\n")
          .assertFailure("takes only checkpoints");
      assertThat(cli.runCommand("read --log 0 --checkpoint billing").getLines())
          .containsExactly("b");
      assertThat(cli.runCommand("checkpoint list --json").parseJson().get("offset").asLong())
          .isEqualTo(1);

      cli.runCommand(append + "busy:default:0:0", "2\n".repeat(10_100)).assertSuccess();
      createWait("the report of the failed compaction")
          .until(() -> readMetrics(cluster).contains("checkpoint_uncompacted_logs 1"));

      assertThat(cli.runCommand("read --topic checkpoints --log 0 --from 0 --count 1").getLines())
          .containsExactly("plain");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0.0", "c7801336"})
  void convertsNothingBesideAControllerOfAnEarlierRelease(String release) throws IOException {
    unpackFixture(Path.of("src/test/fixtures", release + ".tar.gz"));
    Map<Path, String> expectedContents = readStoredFiles();
    int port = Ports.reserveRange(5);
    try (var controller = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          () -> answerFrames(controller, /* frameVersion= */ release.equals("1.0.0") ? 2 : 3));
      Cli cli = Cli.createCli(directory);

      cli.runCommand(
              "node run --id node-0 --data-dir node-0/data --controllers 127.0.0.1:%d"
                  .formatted(controller.getLocalPort()))
          .assertExit("a release before 1.1.0");
      cli.runCommand(
              "controller run --id controller-0 --data-dir controller-0/data --peers controller-0=127.0.0.1:%d:%d,b=127.0.0.1:%d:%d,c=127.0.0.1:%d:%d"
                  .formatted(
                      port, port + 1, controller.getLocalPort(), port + 2, port + 3, port + 4))
          .assertExit("a release before 1.1.0");
    }
    assertThat(readStoredFiles()).isEqualTo(expectedContents);
  }

  /** As those controllers do, it closes a connection whose frame has another version. */
  private static void answerFrames(ServerSocket controller, int frameVersion) {
    while (!controller.isClosed()) {
      try (Socket socket = controller.accept()) {
        var input = new DataInputStream(socket.getInputStream());
        if (input.readNBytes(input.readInt())[0] == frameVersion) {
          socket.getOutputStream().write(0);
        }
      } catch (IOException _) {
        // The test has closed the socket.
      }
    }
  }

  private Map<Path, String> readStoredFiles() throws IOException {
    var contents = new HashMap<Path, String>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (path.toString().contains("-0/data/")
            && !path.endsWith("lock")
            && !path.endsWith("direct-io-probe")) {
          contents.put(path, Files.readString(path, StandardCharsets.ISO_8859_1));
        }
      }
    }
    return contents;
  }

  private void unpackFixture(Path fixture) throws IOException {
    var unpack = new ProcessBuilder("tar", "-xzf", fixture.toString(), "-C", directory.toString());
    assertThat(Cli.waitForExit(unpack.start())).isZero();
  }

  /** A later release may print more keys, so only the stored ones are compared. */
  private void assertStoredOutput(Cli cli, String command, String fileName) throws IOException {
    List<JsonNode> actual = cli.runCommand(command).parseJsonLines();
    List<String> expectedLines = Files.readAllLines(directory.resolve(fileName));
    assertThat(actual).isNotEmpty().hasSameSizeAs(expectedLines);
    for (int index = 0; index < actual.size(); index++) {
      JsonNode expected = JsonMapper.shared().readTree(expectedLines.get(index));
      assertThat(actual.get(index).properties()).containsAll(expected.properties());
    }
  }
}
