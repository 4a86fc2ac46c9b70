package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.launcher.AdminClient;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.launcher.Ports;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.CommandResult;
import io.chainlog.systemtest.support.VerifiedLoad;
import io.chainlog.testkit.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Archivers, and the commands that read an archive, on real processes. */
final class ArchiveIT {
  @TempDir Path directory;
  private final List<Process> archivers = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    archivers.forEach(archiver -> archiver.destroyForcibly().onExit().join());
    if (LocalCluster.holdsCluster(directory.resolve("cluster"))) {
      LocalCluster.openCluster(directory.resolve("cluster")).killCluster();
    }
  }

  @Test
  void archivesALocalClusterAndRepairsADamagedObject() throws IOException {
    Cli cli = Cli.createCli(directory);
    String url =
        cli.runCommand(
                "cluster start --dir cluster --nodes 3 --controllers 1 --logs 2 --archive --json")
            .parseJson()
            .get("archive")
            .asString();
    cli.runCommand("append --log 0", createInput(100)).assertSuccess();
    cli.runCommand("append --log 1", createInput(50)).assertSuccess();
    cli.runCommand("append --key parcel-7", "scanned\n").assertSuccess();
    JsonNode scanned = cli.runCommand("read --key parcel-7 --json").parseJson();
    Instant time = Instant.ofEpochMilli(scanned.get("timestamp").asLong());
    assertThat(cli.runCommand("read --since " + time).getLines()).containsExactly("scanned");
    assertThat(cli.runCommand("read --since 1h --count 120").getLines()).hasSize(120);
    List<JsonNode> earlier = cli.runCommand("read --json --until " + time).parseJsonLines();
    assertThat(earlier).hasSize(150);
    assertThat(earlier).filteredOn(entry -> entry.get("log").asInt() == 1).hasSize(50);
    cli.runCommand("read --since 1h --follow").assertFailure("give --log or --key");
    cli.runCommand("topic create checkpoints --logs 2").assertSuccess();
    cli.runCommand("checkpoint set billing --log 0 --offset 42").assertSuccess();
    waitUntilArchived(cli);

    Path object = findFirstObject(directory.resolve("cluster/archive/topics/default"), 0);
    byte[] content = Files.readAllBytes(object);
    content[20] ^= 1;
    Files.write(object, content);
    cli.runCommand("archive verify").assertFailure(object + " is damaged");
    assertThat(
            cli.runCommand("read --log 0 --archive " + url)
                .assertFailure(object + " is damaged")
                .output())
        .isEmpty();
    cli.runCommand("topic set-archive default %s --reverify --yes".formatted(url)).assertSuccess();
    waitUntilArchived(cli);
    cli.runCommand("archive verify").assertSuccess();
    cli.runCommand("topic delete default --yes").assertFailure("set-archive default none");
    cli.runCommand("topic set-archive default bucket --yes").assertFailure("s3://BUCKET");
    cli.runCommand("cluster stop --dir cluster").assertSuccess();

    String read = "read --archive " + url;
    assertThat(cli.runCommand(read).getLines()).hasSize(151);
    assertThat(cli.runCommand(read + " --key parcel-7").getLines()).containsExactly("scanned");
    assertThat(cli.runCommand(read + " --since " + time).getLines()).containsExactly("scanned");
    assertThat(cli.runCommand(read + " --until " + time).getLines()).hasSize(150);
    assertThat(cli.runCommand(read + " --log 1 --from 48 --count 2").getLines())
        .containsExactly("event-48", "event-49");
    assertThat(cli.runCommand(read + " --topic checkpoints").getLines()).contains("42");
    cli.runCommand("archive verify " + url).assertSuccess();
    cli.runCommand(read + " --topic absent").assertFailure("no topic 'absent'");
    cli.runCommand(read + " --log 0 --from 999").assertFailure("offset 999 is not archived");
  }

  @Test
  void expiresTheOtherTopicsIfOneFails() throws IOException {
    Cli cli = Cli.createCli(directory);
    cli.runCommand("cluster start --dir cluster --nodes 1 --controllers 1 --logs 1 --archive")
        .assertSuccess();
    cli.runCommand("topic create audit --logs 1 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    Path store = Files.createFile(directory.resolve("not-a-directory"));
    cli.runCommand("topic set-archive audit %s --yes".formatted(store)).assertSuccess();

    createWait("the expiry of the later topic")
        .untilAsserted(
            () -> {
              CommandResult result = cli.runCommand("archive expire --before 1d --yes");
              assertThat(result.status()).isEqualTo(1);
              assertThat(result.error())
                  .contains("topic audit has not expired", "Deleted 0 objects of topic default");
            });
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MinioServer.VARIABLE, matches = ".+")
  void archivesASecuredClusterToS3DuringFaults() throws Exception {
    String url = "s3://" + MinioServer.BUCKET + "/production";

    try (var minio = new MinioServer(directory.resolve("minio"), Ports.reserveRange(1));
        LocalCluster cluster = startSecuredCluster(minio)) {
      Cli anonymous =
          new Cli(Cli.createCli(directory).installation(), directory, minio.getClientEnvironment())
              .withVariable("CHAINLOG_BOOTSTRAP", String.join(",", cluster.getBootstrap()))
              .withVariable("CHAINLOG_CA_FILE", "cluster/authority/ca.crt");
      Cli operator = issueCredential(anonymous, "admin,read");
      Cli archiver = issueCredential(anonymous, "read,archive");
      archiver.runCommand("topic set-archive default none --yes").assertFailure("credential");
      operator.runCommand("topic set-archive default %s --yes".formatted(url)).assertSuccess();
      startArchiver(archiver);
      startArchiver(archiver);

      try (var load = new VerifiedLoad(cluster)) {
        waitForUpload(cluster);
        sendSignal(archivers.getFirst(), "STOP");
        LocalProcess head = Clusters.fetchWholeChain(cluster).getFirst();
        head.killProcess();
        waitForUpload(cluster);
        head.startProcess();
        archivers.getLast().destroyForcibly();
        sendSignal(archivers.getFirst(), "CONT");
        waitForUpload(cluster);

        minio.close();
        createWait("a failed upload").until(() -> !fetchArchivedLog(cluster).failure().isEmpty());
        load.waitForProgress();
        operator.runCommand("archive status").assertFailure(url);
        long commitOffset = fetchArchivedLog(cluster).commitOffset();
        operator
            .runCommand("log trim --log 0 --yes --before " + commitOffset)
            .assertFailure("archive");
        minio.restartServer();
        load.verifyHistory();
      }
      List<JsonNode> expected = operator.runCommand("read --log 0 --json").parseJsonLines();

      long historyId = fetchArchivedLog(cluster).historyId();
      cluster.getControllers().getFirst().killProcess();
      cluster.getControllers().getFirst().startProcess();
      createWait("a new history")
          .ignoreExceptions()
          .until(() -> fetchArchivedLog(cluster).historyId() != historyId);
      operator.runCommand("topic set-retention default --retention-size 1 --yes").assertSuccess();
      createWait("a trim").until(() -> fetchArchivedLog(cluster).trimOffset() > 0);
      waitUntilArchived(operator);
      operator.runCommand("archive verify").assertSuccess();
      assertThat(operator.runCommand("read --log 0 --json").parseJsonLines()).isEqualTo(expected);
      cluster.killCluster();

      List<JsonNode> archived =
          anonymous.runCommand("read --json --archive " + url).parseJsonLines();
      archived.forEach(entry -> ((ObjectNode) entry).remove("log"));
      assertThat(archived).isEqualTo(expected);
    }
  }

  private LocalCluster startSecuredCluster(MinioServer minio) {
    var options =
        Clusters.createOptions(directory.resolve("cluster"), 4, 1)
            .setControllerCount(1)
            .setSecure(true);
    minio.listClientJvmOptions().forEach(options::addNodeJvmOption);
    return LocalCluster.startCluster(options.build());
  }

  private static ArchivedLogStatus fetchArchivedLog(LocalCluster cluster) {
    return cluster.fetchStatus().archives().getFirst().logs().getFirst();
  }

  private static void waitForUpload(LocalCluster cluster) {
    long offset = fetchArchivedLog(cluster).commitOffset();
    createWait("an upload after offset " + offset)
        .until(() -> fetchArchivedLog(cluster).archivedOffset() > offset);
  }

  /** The controllers learn commit offsets late, so the nodes supply them. */
  private void waitUntilArchived(Cli cli) {
    try (var client = connectClient()) {
      var admin = new AdminClient(client, Clusters.TIMEOUT);
      createWait("a complete archive")
          .untilAsserted(
              () -> {
                for (ArchiveStatus archive : admin.fetchStatus().archives()) {
                  for (ArchivedLogStatus log : archive.logs()) {
                    var name = new LogName(archive.topic().name(), log.log());
                    assertThat(log.confirmed()).as(name.toString()).isTrue();
                    assertThat(log.archivedOffset()).isEqualTo(client.getLatestOffset(name).join());
                  }
                }
              });
    }
    cli.runCommand("archive status").assertSuccess();
  }

  private ChainlogClient connectClient() {
    return ChainlogClient.connect(
        LocalCluster.openCluster(directory.resolve("cluster")).createClientOptions().build(),
        "test");
  }

  private static Path findFirstObject(Path topicDirectory, int logIndex) throws IOException {
    try (Stream<Path> paths = Files.walk(topicDirectory)) {
      return paths
          .filter(path -> path.toString().matches(".*/%d/\\d+/entries/7f+/f+".formatted(logIndex)))
          .findAny()
          .orElseThrow();
    }
  }

  private Cli issueCredential(Cli client, String actions) throws IOException {
    String credential =
        client
            .runCommand(
                "credential issue --authority cluster/authority --topics * --allow " + actions)
            .assertSuccess()
            .output();
    Path file = Files.writeString(directory.resolve(actions), credential);
    return client.withVariable("CHAINLOG_CREDENTIAL_FILE", file.toString());
  }

  private void startArchiver(Cli cli) throws IOException {
    archivers.add(
        cli.createProcessBuilder("archive run --interval 300ms")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("archiver-" + archivers.size() + ".log").toFile())
            .start());
  }

  private static void sendSignal(Process process, String name) throws IOException {
    var sender = new ProcessBuilder("sh", "-c", "kill -s " + name + " " + process.pid());
    assertThat(Cli.waitForExit(sender.start())).isZero();
  }
}
