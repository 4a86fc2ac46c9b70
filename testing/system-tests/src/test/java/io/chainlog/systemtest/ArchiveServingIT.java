package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.launcher.Ports;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.CommandResult;
import io.chainlog.testkit.MinioServer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that serve trimmed offsets from an archive, on real processes. */
final class ArchiveServingIT {
  private static final LogName LOG = new LogName("default", 0);
  private static final LogName TAILED_LOG = new LogName("default", 1);
  private static final TopicPartition PARTITION = new TopicPartition("default", 0);
  private static final int ENTRY_COUNT = 6000;

  @TempDir Path directory;

  @AfterEach
  void killCluster() {
    if (LocalCluster.holdsCluster(directory.resolve("cluster"))) {
      openCluster().killCluster();
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MinioServer.VARIABLE, matches = ".+")
  void servesEveryProtocolFromS3AndPassesAnOutage() throws Exception {
    try (var minio = new MinioServer(directory.resolve("minio"), Ports.reserveRange(1))) {
      var cli =
          new Cli(Cli.createCli(directory).installation(), directory, minio.getClientEnvironment());
      String start =
          "cluster start --dir cluster --nodes 2 --chain-length 2 --controllers 1 --logs 2";
      cli.runCommand(start).assertSuccess();
      cli.runCommand("topic set-archive default s3://%s --yes".formatted(MinioServer.BUCKET))
          .assertSuccess();
      cli.runCommand(start + " --archive").assertSuccess();
      try (LocalCluster cluster = openCluster();
          ChainlogClient client = connectClient(cluster);
          KafkaConsumer<String, String> consumer = createConsumer(cluster)) {
        appendEntries(client, 0, ENTRY_COUNT / 2);
        long timeMs =
            client.findEntry(LOG, ENTRY_COUNT / 2 - 1).join().orElseThrow().getTimestampMs() + 1;
        waitUntilArchived(cluster, ENTRY_COUNT / 2);
        appendEntries(client, ENTRY_COUNT / 2, ENTRY_COUNT);
        trimLog(cli, cluster, client);

        // No node has cached an object yet.
        minio.close();
        var tailed = new TopicPartition("default", 1);
        consumer.assign(List.of(PARTITION, tailed));
        for (int requestId = 0; requestId < 3; requestId++) {
          client.appendAndWait(TAILED_LOG, requestId, new byte[1]).getOffsetOrThrow();
          assertThat(pollRecords(consumer, 1))
              .extracting(ConsumerRecord::partition)
              .containsExactly(1);
        }
        assertThat(consumer.position(PARTITION)).isZero();
        assertThat(cli.runCommand("read --log 0 --last 1").getLines())
            .containsExactly(formatPayload(ENTRY_COUNT - 1));
        minio.restartServer();

        List<String> expected = listPayloads(ENTRY_COUNT);
        assertThat(pollRecords(consumer, ENTRY_COUNT).stream().map(ConsumerRecord::value).toList())
            .isEqualTo(expected);
        assertThat(consumer.offsetsForTimes(Map.of(PARTITION, timeMs)).get(PARTITION).offset())
            .isEqualTo(ENTRY_COUNT / 2);
        assertThat(cli.runCommand("read --log 0").getLines()).isEqualTo(expected);
        assertThat(client.findOffsetByTime(LOG, timeMs).join()).isEqualTo(ENTRY_COUNT / 2);
        assertThat(fetchEntry(cluster, 7).body()).isEqualTo(formatPayload(7));
        assertThat(appendEntry(client, 7).join().getOffsetOrThrow()).isEqualTo(7);
      }
    }
  }

  @Test
  void reportsAFailedArchiverAndADamagedObjectAndRepeatsADelayedTrim() throws Exception {
    Cli cli = Cli.createCli(directory);
    String start =
        "cluster start --dir cluster --nodes 1 --chain-length 1 --controllers 1 --logs 1 --archive";
    CommandResult failed =
        cli.withVariable("JAVA_TOOL_OPTIONS", "-DZstdNativePath=" + directory.resolve("absent"))
            .runCommand(start);
    assertThat(failed.status()).isEqualTo(1);
    assertThat(failed.error()).contains("the archiver has not started", "library of zstd");
    cli.runCommand("topic create checkpoints --logs 1 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    try (LocalCluster cluster = openCluster();
        ChainlogClient client = connectClient(cluster)) {
      appendEntries(client, 0, ENTRY_COUNT);
      cli.runCommand(
              "append --topic checkpoints --log 0 --client-id busy:default:0:0",
              "2\n".repeat(10_100))
          .assertSuccess();
      Path logFile = cluster.getNodes().getFirst().getLogFile();
      createWait("a compaction").until(() -> Files.readString(logFile).contains("Compacted log"));
      var checkpointLog = new LogName("checkpoints", 0);
      assertThat(client.getOffsetRange(checkpointLog).join().startOffset()).isZero();

      cli.runCommand(start).assertSuccess();
      trimLog(cli, cluster, client);
      Path object;
      try (Stream<Path> paths = Files.walk(directory.resolve("cluster/archive/topics/default"))) {
        object =
            paths
                .filter(path -> path.toString().matches(".*/entries/7f+/f+"))
                .findAny()
                .orElseThrow();
      }
      byte[] content = Files.readAllBytes(object);
      content[20] ^= 1;
      Files.write(object, content);

      assertThat(cli.runCommand("read --log 0").assertFailure(object + " is damaged").output())
          .isEmpty();
      HttpResponse<String> response = fetchEntry(cluster, 0);
      assertThat(response.statusCode()).isEqualTo(502);
      assertThat(response.body()).contains("ARCHIVE_CORRUPT", object.toString());
      createWait("the repeated trim")
          .until(() -> client.getOffsetRange(checkpointLog).join().startOffset() >= 10_000);
    }
  }

  @Test
  void recoversALogWhoseOnlyDiskIsLost() {
    var options =
        Clusters.createOptions(directory.resolve("cluster"), 1, 1).setControllerCount(1).build();
    try (LocalCluster cluster = LocalCluster.startCluster(options);
        ChainlogClient client = connectClient(cluster)) {
      Cli cli = Cli.createCli(cluster);
      String url = "file://" + directory.resolve("cluster/archive");
      cli.runCommand("cluster start --dir %s --archive".formatted(cluster.getDirectory()))
          .assertSuccess();
      appendEntries(client, 0, ENTRY_COUNT);
      trimLog(cli, cluster, client);
      LocalProcess node = cluster.getNodes().getFirst();
      node.killProcess();
      node.deleteData();
      node.startProcess();
      createWait("the loss of the disk")
          .untilAsserted(() -> cli.runCommand("node declare-lost --yes " + node).assertSuccess());
      createWait("the advice")
          .ignoreExceptions()
          .until(() -> Clusters.fetchFirstLog(cluster).resolution().contains("accept-data-loss"));

      String command = "log accept-data-loss --log 0 --resume-offset " + ENTRY_COUNT;
      long revision = cli.runCommand(command + " --json").parseJson().get("revision").asLong();
      cli.runCommand(command + " --yes --revision " + revision).assertSuccess();

      assertThat(appendEntry(client, 7).join().getOffsetOrThrow()).isEqualTo(7);
      assertThat(appendEntry(client, ENTRY_COUNT - 1).join().getOffsetOrThrow())
          .isEqualTo(ENTRY_COUNT - 1);
      waitUntilArchived(cluster, appendEntry(client, ENTRY_COUNT).join().getOffsetOrThrow() + 1);
      List<String> expected = listPayloads(ENTRY_COUNT + 1);
      assertThat(cli.runCommand("read --log 0").getLines()).isEqualTo(expected);
      assertThat(cli.runCommand("read --archive " + url).getLines()).isEqualTo(expected);
    }
  }

  private static ChainlogClient connectClient(LocalCluster cluster) {
    return ChainlogClient.connect(
        cluster.createClientOptions().setRequestTimeout(Clusters.TIMEOUT).build(), "truck");
  }

  private static List<String> listPayloads(int count) {
    return IntStream.range(0, count).mapToObj(ArchiveServingIT::formatPayload).toList();
  }

  private LocalCluster openCluster() {
    return LocalCluster.openCluster(directory.resolve("cluster"));
  }

  private static void trimLog(Cli cli, LocalCluster cluster, ChainlogClient client) {
    waitUntilArchived(cluster, ENTRY_COUNT);
    assertThat(
            cli.runCommand("log trim --log 0 --yes --before " + ENTRY_COUNT)
                .assertSuccess()
                .output())
        .contains("serve them from the archive");
    createWait("the trim of every replica")
        .until(
            () ->
                cluster.fetchStatus().logs().stream()
                    .filter(log -> log.topic().equals(LOG.topic()) && log.log() == 0)
                    .allMatch(log -> log.startOffset() >= ENTRY_COUNT / 2));
    assertThat(client.getOffsetRange(LOG).join().startOffset()).isZero();
  }

  private static void waitUntilArchived(LocalCluster cluster, long offset) {
    createWait("the upload of offset " + offset)
        .until(
            () ->
                cluster.fetchStatus().archives().stream()
                    .anyMatch(
                        archive ->
                            archive.topic().name().equals(LOG.topic())
                                && archive.logs().getFirst().archivedOffset() == offset));
  }

  private static String formatPayload(int index) {
    return "event-%04d ".formatted(index).repeat(90).strip();
  }

  private static CompletableFuture<AppendResult> appendEntry(ChainlogClient client, int index) {
    return client.append(LOG, index, formatPayload(index).getBytes(UTF_8));
  }

  private static void appendEntries(ChainlogClient client, int fromIndex, int toIndex) {
    IntStream.range(fromIndex, toIndex)
        .mapToObj(index -> appendEntry(client, index))
        .toList()
        .forEach(result -> result.join().getOffsetOrThrow());
  }

  private static HttpResponse<String> fetchEntry(LocalCluster cluster, long offset)
      throws Exception {
    var uri =
        URI.create(
            "http://%s/v1/topics/default/logs/0/entries/%d"
                .formatted(cluster.getNodes().getFirst().getHttpAddress(), offset));
    try (var http = HttpClient.newHttpClient()) {
      return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private static KafkaConsumer<String, String> createConsumer(LocalCluster cluster) {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            String.join(",", cluster.getKafkaBootstrap()),
            "auto.offset.reset",
            "earliest"),
        new StringDeserializer(),
        new StringDeserializer());
  }

  private static List<ConsumerRecord<String, String>> pollRecords(
      KafkaConsumer<String, String> consumer, int count) {
    var records = new ArrayList<ConsumerRecord<String, String>>();
    createWait(count + " records")
        .pollInSameThread()
        .until(
            () -> {
              consumer.poll(Duration.ofMillis(100)).forEach(records::add);
              return records.size() >= count;
            });
    return records;
  }
}
