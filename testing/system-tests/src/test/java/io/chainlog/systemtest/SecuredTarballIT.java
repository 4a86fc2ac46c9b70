package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.Ports;
import io.chainlog.server.ControllerSettings;
import io.chainlog.server.NodeSettings;
import io.chainlog.systemtest.support.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys from the tarball, outside the checkout, with the commands of the operations guide. */
final class SecuredTarballIT {
  private final List<Process> servers = new ArrayList<>();

  @TempDir Path directory;
  private Cli cli;

  @BeforeEach
  void unpackTarball() throws IOException {
    Path installation = Files.createDirectory(directory.resolve("install dir"));
    var unpack =
        new ProcessBuilder(
            "tar", "-xzf", System.getProperty("chainlog.tarball"), "--strip-components=1");
    assertThat(Cli.waitForExit(unpack.directory(installation.toFile()).start())).isZero();
    cli = new Cli(installation, directory, Map.of());
  }

  @AfterEach
  void killServers() {
    servers.forEach(server -> server.destroyForcibly().onExit().join());
  }

  @Test
  void keepsBenchmarkOffServerClassPathAndShipsValidSamples() throws IOException {
    try (Stream<Path> files = Files.list(cli.installation().resolve("lib"))) {
      assertThat(files.map(file -> file.getFileName().toString()))
          // The gateway and its codec are the only Kafka jars that a server needs.
          .filteredOn(name -> !name.matches("(chainlog-kafka|kafka-clients)-[0-9].*"))
          .noneMatch(name -> name.matches(".*(bench|kafka).*\\.jar"));
    }
    Path samples = cli.installation().resolve("conf");
    assertThat(
            NodeSettings.createConfig(
                    NodeSettings.createSettings().addFile(samples.resolve("node.properties")))
                .security()
                .isEnabled())
        .isTrue();
    assertThat(
            ControllerSettings.createConfig(
                    ControllerSettings.createSettings()
                        .addFile(samples.resolve("controller.properties")))
                .peers())
        .hasSize(5);
  }

  @Test
  void refusesUnsafeAndUnknownSettings() {
    String node = "node run --id n --data-dir n --controllers 127.0.0.1:1 ";

    cli.runCommand(node + "--client-address 0.0.0.0:7400 --insecure")
        .assertFailure("client-address", "wildcard");
    cli.runCommand(node + "--client-address 0.0.0.0:7400 --advertised-client-address a:1")
        .assertFailure("client-address", "--insecure");
    cli.withVariable("CHAINLOG_NODE_RAK", "a")
        .runCommand(node + "--rack b")
        .assertFailure("CHAINLOG_NODE_RAK");
    assertThat(directory.resolve("n")).doesNotExist();
  }

  @Test
  void enforcesCredentialsAndKeepsEntriesThroughNodeReplacement() throws IOException {
    int port = Ports.reserveRange(10);
    cli.runCommand("certificate create --authority authority --out security --hosts 127.0.0.1")
        .assertSuccess();
    Files.writeString(
        directory.resolve("node.properties"),
        "controllers=127.0.0.1:%d\nsecurity-dir=security\n".formatted(port + 8));
    startServer(
        cli,
        "controller run --id c --data-dir c --security-dir security --peers c=127.0.0.1:%d:%d"
            .formatted(port + 8, port + 9));
    for (int index = 0; index < 3; index++) {
      startNode(index, port);
    }
    Cli plain =
        cli.withVariable(
            "CHAINLOG_BOOTSTRAP", "127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 2));
    Cli anonymous = plain.withVariable("CHAINLOG_CA_FILE", "authority/ca.crt");
    Cli operator = issueCredential(anonymous, "--allow admin,read --topics *");
    Cli truck = issueCredential(anonymous, "--allow append --topics parcels --client-id truck-*");
    createWait("three nodes")
        .untilAsserted(() -> operator.runCommand("topic create parcels --logs 1").assertSuccess());

    String append = "append --topic parcels --log 0 --client-id ";
    truck.runCommand(append + "truck-1", createInput(1000)).assertSuccess();
    truck.runCommand(append + "scanner-1 --request-id 0", "x\n").assertFailure("PERMISSION_DENIED");
    truck.runCommand("read --topic parcels --log 0").assertFailure("credential");
    truck.runCommand("topic create other --logs 1").assertFailure("credential");
    anonymous.runCommand("latest --topic parcels --log 0").assertFailure("credential");
    plain.runCommand("latest --topic parcels --log 0 --timeout 2s").assertFailure("TLS");
    operator.runCommand("topic create checkpoints --logs 2").assertSuccess();
    assertCheckpointsNeedAccessToTheirTopic(anonymous);
    assertTopicAdminSetsRetention(anonymous, operator);

    startNode(3, port);
    Process stopped = servers.get(1);
    stopped.destroy();
    assertThat(Cli.waitForExit(stopped)).as("the status after SIGTERM").isZero();
    createWait("the replacement")
        .untilAsserted(
            () ->
                assertThat(
                        operator
                            .runCommand("cluster status --json")
                            .parseJson()
                            .at("/logs/0/members")
                            .toString())
                    .contains("\"n3\""));
    operator.runCommand("log compare --topic parcels --log 0").assertSuccess();
    assertThat(operator.runCommand("read --topic parcels --log 0").getLines())
        .isEqualTo(createInput(1000).lines().toList());
  }

  private void assertCheckpointsNeedAccessToTheirTopic(Cli anonymous) throws IOException {
    String grants = "--allow append,read --client-id alerts:* --topics checkpoints";
    String setOffset = "checkpoint set alerts --topic parcels --log 0 --offset ";
    Cli reader = issueCredential(anonymous, grants + ",parcels");
    reader.runCommand(setOffset + 998).assertSuccess();
    issueCredential(anonymous, grants).runCommand(setOffset + 0).assertFailure("credential");
    assertThat(reader.runCommand("read --topic parcels --log 0 --checkpoint alerts").getLines())
        .isEqualTo(createInput(1000).lines().skip(998).toList());
  }

  private void assertTopicAdminSetsRetention(Cli anonymous, Cli operator) throws IOException {
    Cli topicAdmin = issueCredential(anonymous, "--allow admin --topics parcels");
    topicAdmin
        .runCommand("topic set-retention parcels --retention-size 1TB --retention-age 10d --yes")
        .assertSuccess();
    topicAdmin.runCommand("topic set-retention parcels --retention-size 2TB --yes").assertSuccess();
    topicAdmin
        .runCommand("topic set-retention checkpoints --retention-size 0 --yes")
        .assertFailure("credential");
    assertThat(operator.runCommand("topic list --json").output())
        .contains("\"retention_bytes\":2000000000000,\"retention_ms\":864000000");
  }

  private Cli issueCredential(Cli client, String grants) throws IOException {
    String credential =
        cli.runCommand("credential issue --authority authority " + grants).assertSuccess().output();
    Path file = Files.writeString(Files.createTempFile(directory, "credential", ""), credential);
    return client.withVariable("CHAINLOG_CREDENTIAL_FILE", file.toString());
  }

  private void startNode(int index, int basePort) throws IOException {
    int port = basePort + 2 * index;
    startServer(
        cli.withVariable("CHAINLOG_NODE_ID", "n" + index),
        "node run --config node.properties --data-dir n%d --client-address 127.0.0.1:%d --peer-address 127.0.0.1:%d"
            .formatted(index, port, port + 1));
  }

  private void startServer(Cli runner, String commandLine) throws IOException {
    Path logFile = directory.resolve("server-" + servers.size() + ".log");
    servers.add(runner.createProcessBuilder(commandLine).redirectError(logFile.toFile()).start());
  }
}
