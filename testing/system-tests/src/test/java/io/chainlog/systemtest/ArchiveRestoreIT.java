package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.examples.BillingReader;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.Ports;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.testkit.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Every server is destroyed, and the commands of the manual restore the cluster from S3. */
@EnabledIfEnvironmentVariable(named = MinioServer.VARIABLE, matches = ".+")
final class ArchiveRestoreIT {
  private static final String URL = "s3://" + MinioServer.BUCKET + "/production";
  private static final LogName LOG = new LogName("default", 0);
  private static final TopicPartition PARTITION = new TopicPartition("default", 0);

  // Billing gets ahead of the archive in the topic default, and has not begun with audit.
  private static final int ARCHIVED_COUNT = 300;
  private static final int LOST_COUNT = 20;

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    processes.clear();
  }

  @Test
  void billsEachEventOnceAcrossTheLossOfEveryServer() throws Exception {
    try (var minio = new MinioServer(directory.resolve("minio"), Ports.reserveRange(1))) {
      List<JsonNode> archivedEntries;
      TopicDescriptor topic;
      try (LocalCluster cluster = startCluster("production", 1, minio)) {
        Cli cli = createCli(cluster, minio);
        archivedEntries = archiveEvents(cluster, cli);
        topic = fetchTopic(cluster);
        runAheadOfArchive(cluster);
        killProcesses();
        cluster.killCluster();
      }
      try (LocalCluster cluster = startCluster("restored", 0, minio)) {
        Cli cli = createCli(cluster, minio);
        assertThat(
                cli.runCommand("archive restore %s --yes".formatted(URL)).assertSuccess().output())
            .contains(
                "Reader analytics is at offset 320 of log default/0, past its restored end at 300")
            .doesNotContain("Reader alerts");
        startProcess(cli.createProcessBuilder("archive run --interval 200ms"));

        assertThat(fetchTopic(cluster))
            .usingRecursiveComparison()
            .ignoringFields("archive", "reservation")
            .isEqualTo(topic);
        assertThat(cli.runCommand("read --log 0 --json").parseJsonLines())
            .isEqualTo(archivedEntries);
        checkPositions(cluster);
        checkBilling(cluster);
        checkResumptionAndExpiry(cluster, cli, archivedEntries);
      }
    }
  }

  /** The archive begins after a compaction, and has a second one. */
  @Test
  void restoresACompactedTopic() throws Exception {
    String url = directory.resolve("archive").toUri().toString();
    String readCommand = "read --topic tariffs --log 0 --json";
    List<JsonNode> entries;
    try (LocalCluster cluster = startSingleNode("production");
        ChainlogClient client = connectClient(cluster)) {
      Cli cli = Cli.createCli(cluster);
      cli.runCommand(
              "topic create tariffs --logs 1 --chain-length 1 --min-chain-length 1 --config cleanup.policy=compact --config min.compaction.lag.ms=0 --config max.compaction.lag.ms=0")
          .assertSuccess();
      appendAndCompact(client, 0, 40);
      cli.runCommand("topic set-archive tariffs %s --yes".formatted(url)).assertSuccess();
      startProcess(cli.createProcessBuilder("archive run --interval 200ms"));
      appendAndCompact(client, 100, 20);
      waitUntilArchived(cluster);
      entries = cli.runCommand(readCommand).parseJsonLines();
      assertThat(cli.runCommand("read --topic tariffs --key depot-30 --archive " + url).getLines())
          .containsExactly("tariffs-70,100");
      assertThat(cli.runCommand("topic set-retention tariffs --retention-age 1d").output())
          .doesNotContain("lose nothing");
      killProcesses();
    }
    try (LocalCluster cluster = startSingleNode("restored");
        ChainlogClient client = connectClient(cluster)) {
      Cli cli = Cli.createCli(cluster);
      cli.runCommand("archive restore %s --topic tariffs --yes".formatted(url)).assertSuccess();

      assertThat(cli.runCommand(readCommand).parseJsonLines()).hasSize(40).isEqualTo(entries);
      assertThat(appendTariff(client, 0, 0).errorCode()).isEqualTo(ErrorCode.REQUEST_UNDECIDABLE);
      // The restored log has the trim offset of its last object, which may precede this entry.
      assertThat(appendTariff(client, 100, 0))
          .satisfiesAnyOf(
              retry -> assertThat(retry.errorCode()).isEqualTo(ErrorCode.REQUEST_EXPIRED),
              retry -> assertThat(retry.getOffsetOrThrow()).isEqualTo(80));
      cli.runCommand("archive resume --yes").assertSuccess();
      startProcess(cli.createProcessBuilder("archive run --interval 200ms"));
      appendAndCompact(client, 200, 1);
      waitUntilArchived(cluster);
      cli.runCommand("archive verify").assertSuccess();
    }
  }

  @Test
  void refusesToResumeAfterTheFormerClusterHasUploadedItsBacklog() throws Exception {
    String url = directory.resolve("archive").toUri().toString();
    try (LocalCluster former = startSingleNode("production");
        LocalCluster restored = startSingleNode("restored")) {
      Cli formerCli = Cli.createCli(former);
      formerCli
          .runCommand("topic create default --logs 1 --chain-length 1 --min-chain-length 1")
          .assertSuccess();
      formerCli.runCommand("topic set-archive default %s --yes".formatted(url)).assertSuccess();
      appendEvents(former, "default", 0, 10);
      startProcess(formerCli.createProcessBuilder("archive run --interval 200ms"));
      waitUntilArchived(former);
      killProcesses();
      appendEvents(former, "default", 10, 20);

      Cli cli = Cli.createCli(restored);
      cli.runCommand("archive restore %s --yes".formatted(url)).assertSuccess();
      cli.runCommand("archive resume").assertSuccess();
      startProcess(formerCli.createProcessBuilder("archive run --interval 200ms"));
      waitUntilArchived(former);

      cli.runCommand("archive resume --yes").assertFailure("lacks the archived offsets 10 to 20");
      cli.runCommand("archive resume --hide-later-uploads --yes").assertSuccess();
    }
  }

  private LocalCluster startSingleNode(String name) {
    return LocalCluster.startCluster(
        Clusters.createOptions(directory.resolve(name), 1, 0).setControllerCount(1).build());
  }

  /** Writes each key twice. */
  private static void appendAndCompact(ChainlogClient client, int firstRequestId, int keyCount) {
    for (int index = 0; index < 2 * keyCount; index++) {
      var _ = appendTariff(client, firstRequestId + index, index % keyCount).getOffsetOrThrow();
    }
    createWait("a snapshot of all but the last entry")
        .until(
            () -> client.getOffsetRange(new LogName("tariffs", 0)).join(),
            range -> range.getCompactedOffset() == range.latestOffset() - 1);
  }

  private static AppendResult appendTariff(ChainlogClient client, int requestId, int keyIndex) {
    return client
        .append(
            Destination.ofKey("tariffs", "depot-" + keyIndex),
            requestId,
            createPayload("tariffs", requestId))
        .join();
  }

  /** Returns the entries of log 0. */
  private List<JsonNode> archiveEvents(LocalCluster cluster, Cli cli) throws Exception {
    for (AdminRequest request :
        List.of(
            new AdminRequest.CreateTopic("checkpoints", 2, 3, 2, 0, 0),
            new AdminRequest.CreateTopic("audit", 1, 3, 2, 0, 0),
            new AdminRequest.SetRetention("default", 0, Duration.ofDays(10).toMillis(), false),
            new AdminRequest.SetArchive("default", URL, false, false),
            new AdminRequest.SetArchive("audit", URL, false, false))) {
      cluster.getAdminClient().sendRequest(request, AdminResponse.Result.class);
    }
    cli.runCommand("topic set-config default max.message.bytes=5000 --yes").assertSuccess();
    startProcess(cli.createProcessBuilder("archive run --interval 200ms"));
    for (int index = 0; index < ARCHIVED_COUNT; index += 100) {
      appendEvents(cluster, "default", index, index + 100);
      appendEvents(cluster, "audit", index, index + 100);
      waitUntilArchived(cluster);
    }
    return cli.runCommand("read --log 0 --json").parseJsonLines();
  }

  /** Another topic keeps the checkpoints archived, so that they get ahead of this one. */
  private void runAheadOfArchive(LocalCluster cluster) throws Exception {

    cluster
        .getAdminClient()
        .sendRequest(
            new AdminRequest.SetArchive("default", "", false, false), AdminResponse.Result.class);
    appendEvents(cluster, "default", ARCHIVED_COUNT, ARCHIVED_COUNT + LOST_COUNT);
    startBilling(cluster, "default");
    waitForCharges(ARCHIVED_COUNT + LOST_COUNT);
    try (ChainlogClient client = connectClient(cluster);
        Admin kafka = connectKafka(cluster)) {
      var checkpoints = new CheckpointStore(client);
      checkpoints.saveOffset("alerts", LOG, 150).join();
      checkpoints.saveOffset("analytics", LOG, ARCHIVED_COUNT + LOST_COUNT).join();
      kafka
          .alterConsumerGroupOffsets("dashboard", Map.of(PARTITION, new OffsetAndMetadata(42)))
          .all()
          .get();
    }
    waitUntilArchived(cluster);
  }

  private static void checkPositions(LocalCluster cluster) throws Exception {
    try (ChainlogClient client = connectClient(cluster);
        Admin kafka = connectKafka(cluster)) {
      var checkpoints = new CheckpointStore(client);
      assertThat(checkpoints.loadOffset("alerts", LOG).join()).hasValue(150);
      checkpoints.saveOffset("alerts", LOG, 200).join();
      assertThat(checkpoints.loadOffset("analytics", LOG).join())
          .hasValue(ARCHIVED_COUNT + LOST_COUNT);
      var offsets =
          kafka.listConsumerGroupOffsets("dashboard").partitionsToOffsetAndMetadata().get();
      assertThat(offsets.get(PARTITION).offset()).isEqualTo(42);
    }
  }

  /** The device sends all its events again, and ten new ones. */
  private void checkBilling(LocalCluster cluster) throws Exception {
    startBilling(cluster, "default");
    startBilling(cluster, "audit");
    int eventCount = ARCHIVED_COUNT + LOST_COUNT + 10;
    List<Long> offsets = appendEvents(cluster, "default", 0, eventCount);
    assertThat(offsets.subList(0, ARCHIVED_COUNT))
        .isEqualTo(LongStream.range(0, ARCHIVED_COUNT).boxed().toList());
    assertThat(offsets.get(ARCHIVED_COUNT)).isGreaterThan(OffsetReservation.UNKNOWN_OFFSET_COUNT);

    createWait("billing at the end of both logs")
        .until(
            () ->
                queryNumber("SELECT total(next_offset) FROM positions")
                    == offsets.getLast() + 1 + ARCHIVED_COUNT);
    assertThat(queryNumber("SELECT count(*) FROM charges")).isEqualTo(eventCount + ARCHIVED_COUNT);
    assertThat(queryNumber("SELECT count(DISTINCT parcel_id) FROM charges"))
        .isEqualTo(eventCount + ARCHIVED_COUNT);
  }

  private void checkResumptionAndExpiry(
      LocalCluster cluster, Cli cli, List<JsonNode> archivedEntries) {
    assertThat(cli.runCommand("read --log 0 --archive " + URL).getLines()).hasSize(ARCHIVED_COUNT);
    cli.runCommand("archive resume --yes").assertSuccess();
    waitUntilArchived(cluster);

    Instant time = Instant.ofEpochMilli(archivedEntries.get(200).get("timestamp").asLong());
    cli.runCommand("archive expire --yes --before " + time).assertSuccess();

    try (ChainlogClient client = connectClient(cluster)) {
      createWait("the new start")
          .until(() -> client.getOffsetRange(LOG).join().startOffset() == 200);
      assertThat(client.append(LOG, 0, createPayload("default", 0)).join().errorCode())
          .isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }
    assertThat(cli.runCommand("read --log 0 --archive " + URL).getLines())
        .hasSize(100 + LOST_COUNT + 10);
    cli.runCommand("archive verify").assertSuccess();
  }

  private LocalCluster startCluster(String name, int logCount, MinioServer minio) {
    var options =
        Clusters.createOptions(directory.resolve(name), 3, logCount)
            .setControllerCount(1)
            .setServesKafka(true);
    minio.listClientJvmOptions().forEach(options::addNodeJvmOption);
    return LocalCluster.startCluster(options.build());
  }

  private Cli createCli(LocalCluster cluster, MinioServer minio) {
    return new Cli(Cli.createCli(directory).installation(), directory, minio.getClientEnvironment())
        .withVariable("CHAINLOG_BOOTSTRAP", String.join(",", cluster.getBootstrap()));
  }

  private static TopicDescriptor fetchTopic(LocalCluster cluster) {
    return cluster.fetchStatus().archives().stream()
        .map(ArchiveStatus::topic)
        .filter(topic -> topic.name().equals("default"))
        .findFirst()
        .orElseThrow();
  }

  private static ChainlogClient connectClient(LocalCluster cluster) {
    return ChainlogClient.connect(cluster.createClientOptions().build(), "scanner");
  }

  private static Admin connectKafka(LocalCluster cluster) {
    return Admin.create(Map.of("bootstrap.servers", cluster.getKafkaBootstrap()));
  }

  private static byte[] createPayload(String topic, int index) {
    return "%s-%d,100".formatted(topic, index).getBytes(UTF_8);
  }

  private static List<Long> appendEvents(
      LocalCluster cluster, String topic, int fromIndex, int toIndex) {
    var log = new LogName(topic, 0);
    try (ChainlogClient client = connectClient(cluster)) {
      return IntStream.range(fromIndex, toIndex)
          .mapToObj(index -> client.append(log, index, createPayload(topic, index)))
          .toList()
          .stream()
          .map(result -> result.join().getOffsetOrThrow())
          .toList();
    }
  }

  /** The controllers learn commit offsets late, so the nodes supply them. */
  private static void waitUntilArchived(LocalCluster cluster) {
    try (ChainlogClient client = connectClient(cluster)) {
      createWait("a complete archive")
          .untilAsserted(
              () -> {
                for (ArchiveStatus archive : cluster.fetchStatus().archives()) {
                  for (ArchivedLogStatus log : archive.logs()) {
                    var name = new LogName(archive.topic().name(), log.log());
                    assertThat(log.confirmed()).as(name.toString()).isTrue();
                    assertThat(log.archivedOffset()).isEqualTo(client.getLatestOffset(name).join());
                  }
                }
              });
    }
  }

  private void startBilling(LocalCluster cluster, String topic) throws IOException {
    startProcess(
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            BillingReader.class.getName(),
            String.join(",", cluster.getBootstrap()),
            topic,
            directory.resolve("billing.db").toString()));
  }

  private void startProcess(ProcessBuilder builder) throws IOException {
    var output = ProcessBuilder.Redirect.appendTo(directory.resolve("processes.log").toFile());
    processes.add(builder.redirectErrorStream(true).redirectOutput(output).start());
  }

  private void waitForCharges(long chargeCount) {
    createWait(chargeCount + " charges")
        .ignoreExceptions()
        .until(() -> queryNumber("SELECT count(*) FROM charges") == chargeCount);
  }

  private long queryNumber(String sql) throws SQLException {
    try (var database =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("billing.db"));
        var statement = database.createStatement();
        var row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    }
  }
}
