package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.CommandResult;
import io.chainlog.systemtest.support.InterceptingProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** An operator's commands. Tests use distinct topics or logs. */
final class OperationsIT {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startCluster(createOptions(directory, 4, 4).setControllerCount(1).build());
    cli = Cli.createCli(cluster);
  }

  @AfterAll
  static void killCluster() {
    cluster.close();
  }

  @Test
  void trimsOnlyAfterConfirmationAndNeverAppendsTrimmedRequestAgain() {
    String append = "append --log 0 --client-id truck --request-id 0";
    // Two runs, because a trim deletes whole batches.
    cli.runCommand(append, createInput(60)).assertSuccess();
    cli.runCommand(append, createInput(100)).assertSuccess();
    waitForCommitOffset(0, 100);

    assertThat(
            cli.runCommand("log trim --log 0 --before 60 --json")
                .parseJson()
                .get("applied")
                .asBoolean())
        .isFalse();
    assertThat(cli.runCommand("read --log 0 --from 0 --count 1").getLines())
        .containsExactly("event-0");
    cli.runCommand("log trim --log 0 --before 60 --yes").assertSuccess();

    createWait("the trim")
        .untilAsserted(
            () -> cli.runCommand("read --log 0 --from 0").assertFailure("trimmed", "60 to 100"));
    assertThat(cli.runCommand("read --log 0 --count 1").getLines()).containsExactly("event-60");
    CommandResult retry = cli.runCommand(append + " --json", "event-0\n");
    assertThat(retry.output() + retry.error()).containsAnyOf("\"offset\":0}", "REQUEST_EXPIRED");
    assertThat(cli.runCommand("latest --log 0").getLines()).containsExactly("100");
  }

  @Test
  void previewsSizeLimitForEntriesOfDifferentSizes() {
    cli.runCommand("topic create mixed --logs 1").assertSuccess();
    cli.runCommand("append --topic mixed --log 0", createInput(100)).assertSuccess();
    cli.runCommand("append --topic mixed --log 0", ("x".repeat(600_000) + "\n").repeat(2))
        .assertSuccess();

    createWait("the status of all entries")
        .until(
            () -> cli.runCommand("topic set-retention mixed --retention-size 1200000").output(),
            preview -> preview.contains("of its 102 entries"));

    assertThat(cli.runCommand("topic set-retention mixed --retention-size 1200000").output())
        .contains("About 100 of its 102 entries");
  }

  @Test
  void trimsBySizeAndByAge() {
    String input = ("x".repeat(1000) + "\n").repeat(5000);
    cli.runCommand("topic create sized --logs 1 --retention-size 1MB").assertSuccess();
    cli.runCommand("topic create aged --logs 1").assertSuccess();
    cli.runCommand("append --topic sized --log 0", input).assertSuccess();
    cli.runCommand("append --topic aged --log 0", input).assertSuccess();

    createWait("the trim by size").until(() -> fetchStartOffset("sized") > 0);
    assertThat(fetchStartOffset("sized")).as("at least 1 MB stays").isLessThanOrEqualTo(4100);
    assertThat(fetchStartOffset("aged")).as("retention is off by default").isZero();

    cli.runCommand("topic set-retention aged --retention-age 1s --yes").assertSuccess();
    createWait("the trim by age").until(() -> fetchStartOffset("aged") == 5000);
    assertThat(
            cli.runCommand("append --topic aged --log 0 --json", "new\n")
                .parseJson()
                .get("offset")
                .asLong())
        .isEqualTo(5000);
  }

  @ParameterizedTest
  @CsvSource({
    "set-retention, --retention-age 10d, --retention-size 2GB",
    "set-chain-length, 2, 3 --min-chain-length 3"
  })
  void refusesChangeWhoseReadAnotherOperatorHasOutdated(
      String command, String arguments, String otherArguments) throws IOException {
    String topic = "race-" + command;
    cli.runCommand("topic create " + topic + " --logs 1 --retention-size 1GB").assertSuccess();
    String prefix = "topic %s %s --yes ".formatted(command, topic);
    var followsRead = new AtomicBoolean();
    Consumer<String> interceptor =
        request -> {
          if (followsRead.getAndSet(request.contains("ListTopics"))) {
            cli.runCommand(prefix + otherArguments).assertSuccess();
          }
        };

    try (var proxy = new InterceptingProxy(cluster.getBootstrap().getFirst(), interceptor)) {
      cli.withVariable("CHAINLOG_BOOTSTRAP", proxy.getAddress())
          .runCommand(prefix + arguments + " --timeout 90s")
          .assertFailure("is based on revision");
    }
  }

  @Test
  void writesCredentialForOwnerOnly(@TempDir Path workingDirectory) throws IOException {
    Cli issuer = Cli.createCli(workingDirectory);
    issuer
        .runCommand("certificate create --authority authority --out member --hosts localhost")
        .assertSuccess();
    Path file = Files.createFile(workingDirectory.resolve("credential"));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

    Process process =
        issuer
            .createProcessBuilder("credential issue --authority authority --allow read --topics *")
            .redirectOutput(file.toFile())
            .start();

    assertThat(Cli.waitForExit(process)).isZero();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void advancesCheckpointOnlyOnConfirmation() {
    cli.runCommand("topic create checkpoints --logs 2 --retention-age 1d")
        .assertFailure("would delete");
    cli.runCommand("topic create checkpoints --logs 2").assertSuccess();
    cli.runCommand("topic set-retention checkpoints --retention-size 1GB --yes")
        .assertFailure("would delete");
    cli.runCommand("append --log 1", createInput(3)).assertSuccess();

    assertThat(cli.runCommand("read --log 1 --checkpoint billing").getLines()).hasSize(3);
    assertThat(
            cli.runCommand("checkpoint show billing --json")
                .parseJsonLines()
                .get(1)
                .get("lag")
                .asLong())
        .isEqualTo(3);
    JsonNode checkpoint =
        cli.runCommand("checkpoint set billing --log 1 --offset 2 --json").parseJson();

    assertThat(checkpoint.get("lag").asLong()).isEqualTo(1);
    assertThat(cli.runCommand("checkpoint list --json").parseJson()).isEqualTo(checkpoint);
    assertThat(cli.runCommand("read --log 1 --checkpoint billing").getLines())
        .containsExactly("event-2");
    cli.runCommand("checkpoint set billing --log 1 --offset 4").assertFailure("offset 4", "3");

    assertThat(cli.runCommand("read --log 1 --checkpoint biling").error())
        .contains("no checkpoint 'biling'");
    cli.runCommand("log trim --topic checkpoints --log 1 --before 1 --yes")
        .assertFailure("would delete");
    cli.runCommand("checkpoint set billing --log 1 --offset 1").assertSuccess();
    assertThat(cli.runCommand("topic set-retention default --retention-age 1ms").getLines())
        .anyMatch(line -> line.contains("Reader billing") && line.contains("about 2 unread"));
    assertThat(cli.runCommand("log trim --log 1 --before 3 --yes").getLines())
        .anyMatch(line -> line.contains("Reader billing") && line.contains("up to 2 unread"));
    createWait("the trim")
        .until(
            () ->
                cli.runCommand("checkpoint list --json")
                    .parseJson()
                    .get("state")
                    .asString()
                    .equals("OVERTAKEN"));
    assertCompactionKeepsCheckpoints();
  }

  private void assertCompactionKeepsCheckpoints() {
    cli.runCommand("append --topic checkpoints --log 1", "plain\n")
        .assertFailure("takes only checkpoints");
    cli.runCommand("append --topic checkpoints --log 1 --client-id a:default:1:1", "plain\n")
        .assertFailure("not a decimal offset");
    cli.runCommand(
            "append --topic checkpoints --log 1 --client-id busy:default:1:1",
            "2\n".repeat(10_000) + "3\n")
        .assertSuccess();

    createWait("the compaction")
        .untilAsserted(
            () ->
                cli.runCommand("read --topic checkpoints --log 1 --from 0 --count 1")
                    .assertFailure("trimmed"));

    assertThat(cli.runCommand("read --topic checkpoints --log 1").getLines())
        .containsExactlyInAnyOrder("1", "3");
    assertThat(cli.runCommand("checkpoint list --json").parseJsonLines())
        .extracting(saved -> saved.get("offset").asLong())
        .containsExactly(1L, 3L);
  }

  @Test
  void findsEntriesByKey() {
    cli.runCommand("topic create keyed --logs 1").assertSuccess();
    cli.runCommand("append --topic keyed --key parcel-1", createInput(2)).assertSuccess();
    cli.runCommand("append --topic keyed --key parcel-2 --header site=a=b", createInput(2))
        .assertSuccess();

    JsonNode entry =
        cli.runCommand("read --topic keyed --key parcel-2 --count 1 --json").parseJson();

    assertThat(entry.get("offset").asLong()).isEqualTo(2);
    assertThat(entry.get("headers")).hasToString("[{\"name\":\"site\",\"value\":\"a=b\"}]");
    assertThat(
            cli.runCommand(
                    "read --topic keyed --log 0 --position "
                        + entry.get("next_position").asString())
                .getLines())
        .containsExactly("event-1");
    cli.runCommand("read --topic keyed --log 0 --position 3-0000000000000001")
        .assertFailure("HISTORY_CHANGED");
    assertThat(cli.runCommand("log find-request --topic keyed --key parcel-1").getLines())
        .containsExactly("0", "1");
  }

  @Test
  void drainsAndRemovesNodeWithoutLosingEntries() {
    cli.runCommand("append --log 2", createInput(1000)).assertSuccess();
    String node =
        cluster.waitUntilWhole(TIMEOUT).logs().stream()
            .filter(log -> log.topic().equals(LocalCluster.DEFAULT_TOPIC) && log.log() == 2)
            .findAny()
            .orElseThrow()
            .members()
            .getFirst()
            .node();

    cli.runCommand("node remove " + node + " --yes").assertFailure(node);
    cli.runCommand("node drain " + node + " --yes").assertSuccess();
    createWait("the drain")
        .until(
            () ->
                cluster.fetchStatus().nodes().stream()
                    .anyMatch(status -> status.state() == NodeStatus.State.DRAINED));
    cli.runCommand("node remove " + node + " --yes").assertSuccess();

    createWait("the exit").until(() -> !cluster.getProcess(node).isRunning());
    assertThat(cluster.waitUntilWhole(TIMEOUT).nodes())
        .extracting(NodeStatus::id)
        .hasSize(3)
        .doesNotContain(node);
    assertThat(cli.runCommand("read --log 2").getLines())
        .isEqualTo(createInput(1000).lines().toList());
    cli.runCommand("node drain absent").assertFailure("absent");
  }

  private static void waitForCommitOffset(int logIndex, long offset) {
    createWait("the controller's commit offset")
        .until(
            () ->
                cluster.fetchStatus().logs().stream()
                    .anyMatch(
                        log ->
                            log.topic().equals(LocalCluster.DEFAULT_TOPIC)
                                && log.log() == logIndex
                                && log.commitOffset() == offset));
  }

  private static long fetchStartOffset(String topic) {
    return cli.runCommand("latest --json --log 0 --topic " + topic)
        .parseJson()
        .get("start_offset")
        .asLong();
  }
}
