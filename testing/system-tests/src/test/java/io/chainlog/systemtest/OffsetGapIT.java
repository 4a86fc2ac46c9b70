package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.checkpoint.CheckpointCopier;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers of every interface after a lost end and after the re-creation of a topic. */
final class OffsetGapIT {
  private static final LogName LOG = new LogName("default", 0);
  private static final long RESUME_OFFSET = OffsetReservation.DEFAULT_STEP;

  @TempDir Path directory;
  private LocalCluster cluster;
  private LocalProcess node;
  private ChainlogClient client;
  private Cli cli;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    node = cluster.getNodes().getFirst();
    client = connectClient();
    cli = Cli.createCli(cluster);
    cli.runCommand("topic create checkpoints --logs 2 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void deliversEveryNewEntryAfterALostEnd() throws IOException {
    appendValues("kept");
    new CheckpointStore(client).saveOffset("alerts", LOG, 0).join();
    createBackup();
    appendValues("lost-1", "lost-2");
    ReadPosition lostPosition = client.findPosition(LOG, 3).join();
    restoreBackup(LOG, 3);

    assertThat(acceptLostEnd(LOG)).contains("from offset " + RESUME_OFFSET + " on");

    assertIdleConsumerMovesTo(RESUME_OFFSET, 3);
    appendValues("first", "second", "third");
    assertThat(readWithKcat(3)).isEqualTo("first second third ");
    assertThat(readWithKcat(0)).isEqualTo("kept first second third ");
    assertThat(readNatively(StartPosition.atOffset(0), false))
        .containsExactly("kept", "OFFSET_LOST");
    assertThat(readNatively(StartPosition.atPosition(lostPosition), true))
        .containsExactly("first", "second", "third");
    assertThat(cli.runCommand("read --log 0 --last 4").output().lines())
        .containsExactly("kept", "first", "second", "third");
    assertThat(new CheckpointStore(client).getStatus("alerts", LOG).join().getLag()).isEqualTo(4);
    Clusters.createWait("the status of all entries")
        .until(() -> findLog(LOG).commitOffset() == RESUME_OFFSET + 3);
    assertThat(cli.runCommand("topic set-retention default --retention-age 1ms").output())
        .contains("About 4 of its 4 entries", "about 4 unread entries")
        .doesNotContain("(0 B)");
    assertThat(cli.runCommand("log trim --log 0 --before " + (RESUME_OFFSET + 1)).output())
        .contains("up to 2 unread entries");
    assertThat(cli.runCommand("topic delete default --json").output()).contains(" 4 entries");
  }

  @Test
  void continuesAboveTheFirstRestoreInASecondRestoreOfOneBackup() throws Exception {
    appendValues("kept");
    createBackup();
    restoreCluster();
    long lostOffset = client.appendAndWait(LOG, 1, "lost".getBytes(UTF_8)).getOffsetOrThrow();

    restoreCluster();

    appendValues("first", "second", "third");
    assertThat(client.getOffsetRange(LOG).join().latestOffset() - 3).isGreaterThan(lostOffset);
    assertThat(readWithKcat(0)).isEqualTo("kept first second third ");
    assertThat(readNatively(StartPosition.atOffset(0), true))
        .containsExactly("kept", "first", "second", "third");
    cli.runCommand("topic create later --logs 1 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    assertThat(client.getOffsetRange(new LogName("later", 0)).join().startOffset())
        .isGreaterThan(lostOffset);
  }

  @Test
  void deliversEveryEntryOfARecreatedTopic() throws IOException {
    appendValues("old-1", "old-2");
    ReadPosition oldPosition = client.findPosition(LOG, 2).join();

    cli.runCommand("topic delete default --yes").assertSuccess();
    cli.runCommand("topic create default --logs 1 --chain-length 1 --min-chain-length 1")
        .assertSuccess();

    client.close();
    client = connectClient();
    assertIdleConsumerMovesTo(RESUME_OFFSET, 2);
    appendValues("first", "second", "third");
    assertThat(client.getOffsetRange(LOG).join())
        .isEqualTo(new LogRange(RESUME_OFFSET, RESUME_OFFSET + 3));
    assertThat(readWithKcat(2)).isEqualTo("first second third ");
    assertThat(readNatively(StartPosition.atOffset(0), false))
        .containsExactly("first", "second", "third");
    assertThat(readNatively(StartPosition.atOffset(2), true)).containsExactly("OFFSET_TRIMMED");
    assertThat(readNatively(StartPosition.atPosition(oldPosition), true))
        .containsExactly("HISTORY_CHANGED");
    assertThat(cli.runCommand("read --log 0 --since 1h").output().lines())
        .containsExactly("first", "second", "third");
  }

  @Test
  void reportsEveryCheckpointBeforeALostEndAsLost() throws IOException {
    var valueLog = new LogName("checkpoints", 1);
    appendValues("first", "second", "third");
    var store = new CheckpointStore(client);
    store.saveOffset("rewound", LOG, 3).join();
    store.saveOffset("forgotten", LOG, 3).join();
    createBackup();
    store.resetOffset("rewound", LOG, 1).join();
    store.saveOffset("created", LOG, 2).join();
    restoreBackup(valueLog, 4);
    var _ = acceptLostEnd(valueLog);
    var _ = acceptLostEnd(new LogName("checkpoints", 0));

    // A compaction that has started before the loss goes on after it.
    var compaction = new CheckpointCopier(client, valueLog).copyCurrentValues(0, 2);
    Clusters.createWait("the end of the compaction").until(compaction::isDone);

    for (String name : List.of("rewound", "created")) {
      assertThatThrownBy(() -> new CheckpointStore(client).loadOffset(name, LOG).join())
          .hasMessageContaining("needs a reset");
    }
    assertThat(cli.runCommand("checkpoint list").output()).containsPattern("rewound .* LOST");
    assertThatThrownBy(compaction::join).hasMessageContaining("in an accepted loss");

    assertThat(cluster.getAdminClient().fetchStatus().warnings())
        .anyMatch(warning -> warning.endsWith("--log 1 --before " + RESUME_OFFSET));

    cli.runCommand("checkpoint set rewound --log 0 --offset 1").assertSuccess();
    cli.runCommand("checkpoint set created --log 0 --offset 2").assertSuccess();
    cli.runCommand("log trim --topic checkpoints --log 1 --yes --before " + RESUME_OFFSET)
        .assertSuccess();

    Clusters.createWait("the trim")
        .until(() -> client.getOffsetRange(valueLog).join().gaps().isEmpty());
    assertThat(new CheckpointStore(client).loadOffset("new", LOG).join()).isEmpty();
    assertThat(cli.runCommand("checkpoint list").output())
        .containsPattern("rewound +default/0 +1 .* OK")
        .containsPattern("created +default/0 +2 .* OK")
        .containsPattern("forgotten .* LOST");
    assertThat(
            new CheckpointCopier(client, valueLog)
                .copyCurrentValues(RESUME_OFFSET, client.getLatestOffset(valueLog).join())
                .join())
        .isEqualTo(2);
  }

  private ChainlogClient connectClient() {
    return ChainlogClient.connect(
        cluster.createClientOptions().setRequestTimeout(Clusters.TIMEOUT).build(), "scanner");
  }

  private void appendValues(String... values) {
    cli.runCommand("append --log 0", String.join("\n", values) + "\n").assertSuccess();
  }

  private void createBackup() throws IOException {
    node.stopProcess();
    Clusters.copyDirectory(node.getDataDirectory(), directory.resolve("backup"));
    node.startProcess();
  }

  private void restoreBackup(LogName log, long commitOffset) throws IOException {
    Clusters.createWait("the record of the commit offset")
        .ignoreExceptionsInstanceOf(ChainlogException.class)
        .during(Duration.ofSeconds(2))
        .until(() -> findLog(log).commitOffset() == commitOffset);
    node.killProcess();
    Clusters.rollBackDisk(node, directory.resolve("backup"));
    node.startProcess();
    Clusters.createWait("the wait for an operator")
        .ignoreExceptionsInstanceOf(ChainlogException.class)
        .until(() -> findLog(log).resolution().contains("accept-data-loss"));
  }

  private void restoreCluster() throws IOException {
    client.close();
    cluster.killCluster();
    Clusters.rollBackDisk(node, directory.resolve("backup"));
    cluster.getControllers().forEach(LocalProcess::deleteData);
    cluster.getProcesses().forEach(LocalProcess::startProcess);
    Clusters.createWait("the adoption")
        .untilAsserted(
            () ->
                cli.runCommand("controller adopt-node-state --from-backup --yes").assertSuccess());
    Clusters.fetchWholeChain(cluster);
    client = connectClient();
  }

  /** Returns the effects, and lets the logs that have lost nothing resume. */
  private String acceptLostEnd(LogName log) {
    String command =
        "log accept-data-loss --resume-offset 0 --topic %s --log %d"
            .formatted(log.topic(), log.index());
    long revision = cli.runCommand(command + " --json").parseJson().get("revision").asLong();
    CommandResult result = cli.runCommand(command + " --yes --revision " + revision);
    result.assertSuccess();
    var _ = cli.runCommand("log resume --all --yes");
    return result.output();
  }

  private LogStatus findLog(LogName log) {
    return cluster.getAdminClient().fetchStatus().logs().stream()
        .filter(status -> status.topic().equals(log.topic()) && status.log() == log.index())
        .findFirst()
        .orElseThrow();
  }

  private void assertIdleConsumerMovesTo(long expectedOffset, long offset) {
    var partition = new TopicPartition(LOG.topic(), LOG.index());
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", cluster.getKafkaBootstrap(), "auto.offset.reset", "none"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      Clusters.createWait("the end of the gap")
          .pollInSameThread()
          .until(
              () ->
                  consumer.poll(Duration.ofMillis(100)).isEmpty()
                      && consumer.position(partition) == expectedOffset);
    }
  }

  /** The consumer has no leader epoch, and its default reset would skip to the end. */
  private String readWithKcat(long offset) throws IOException {
    Path output = directory.resolve("kcat.out");
    Process kcat =
        new ProcessBuilder(
                "kcat",
                "-b",
                cluster.getKafkaBootstrap().getFirst(),
                "-C",
                "-t",
                LOG.topic(),
                "-p",
                "0",
                "-e",
                "-q",
                "-f",
                "%s ",
                "-o",
                Long.toString(offset))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(Cli.waitForExit(kcat)).isZero();
    return Files.readString(output);
  }

  /** Returns the payloads up to the last entry, or up to an error code. */
  private List<String> readNatively(StartPosition start, boolean passesLostEnd) {
    var events = new CopyOnWriteArrayList<String>();
    var listener =
        new SubscriptionListener() {
          @Override
          public void handleEntry(LogEntry entry) {
            events.add(new String(entry.getPayload(), UTF_8));
          }

          @Override
          public void handleError(ChainlogException error) {
            events.add(error.getErrorCode().name());
          }

          @Override
          public boolean handleLostEnd(long offset, long nextOffset) {
            return passesLostEnd;
          }
        };
    try (Subscription _ = client.subscribe(LOG, start, listener)) {
      Clusters.createWait("the last entry or an error")
          .until(() -> events.stream().anyMatch(event -> event.matches("third|[A-Z_]+")));
    }
    return events;
  }
}
