package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.launcher.Ports;
import io.chainlog.protocol.KeyHash;
import io.chainlog.systemtest.support.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The commands that scripts rely on, against the default local cluster. Tests use distinct logs.
 */
final class CommandContractIT {
  @TempDir static Path directory;
  private static Cli cli;
  private static JsonNode started;

  @BeforeAll
  static void startCluster() {
    cli = Cli.createCli(directory);
    // Reserved by this process, because a test stops the cluster and restarts it on these ports.
    int basePort = Ports.reserveRange(21);
    started = cli.runCommand("cluster start --logs 6 --json --base-port " + basePort).parseJson();
  }

  @AfterAll
  static void killCluster() {
    openCluster().close();
  }

  @Test
  void startsASecondClusterWithoutBasePort(@TempDir Path otherDirectory) {
    Cli other = Cli.createCli(otherDirectory);
    try {
      assertThat(
              other
                  .runCommand("cluster start --nodes 1 --controllers 1 --json")
                  .parseJson()
                  .get("bootstrap"))
          .isNotNull()
          .isNotEqualTo(started.get("bootstrap"));
      other.runCommand("append --log 0", "entry\n").assertSuccess();
    } finally {
      other.runCommand("cluster stop");
    }
  }

  @Test
  void printsStatusWithProcessesOnlyForLocalDirectory() {
    JsonNode status = waitForWholeStatus("--dir " + started.get("dir").asString());

    assertThat(status.get("nodes"))
        .hasSize(4)
        .allSatisfy(node -> assertThat(node.propertyNames()).contains("id", "address", "state"));
    assertThat(status.get("controllers"))
        .hasSize(3)
        .filteredOn(controller -> controller.get("leader").asBoolean())
        .hasSize(1);
    for (JsonNode process : List.of(status.at("/nodes/0"), status.at("/controllers/0"))) {
      assertThat(ProcessHandle.of(process.get("pid").asLong())).isPresent();
      assertThat(Path.of(process.get("data_dir").asString())).isNotEmptyDirectory();
    }
    assertThat(status.get("logs"))
        .filteredOn(log -> log.get("topic").asString().equals("default"))
        .hasSize(6);
    assertThat(status.at("/logs/0").propertyNames())
        .contains("topic", "log", "epoch", "commit_offset");
    assertThat(status.at("/logs/0/members"))
        .extracting(member -> member.get("state").asString())
        .containsExactly("SERVING", "SERVING", "SERVING");
    assertThat(
            waitForWholeStatus("--bootstrap " + started.get("bootstrap").asString())
                .at("/nodes/0")
                .has("pid"))
        .isFalse();
  }

  @Test
  void readsBackManyLinesByOffsetCountAndDistanceFromEnd() {
    String input = createInput(200_000);

    cli.runCommand("append --log 0", input).assertSuccess();

    assertThat(cli.runCommand("latest --log 0").getLines()).containsExactly("200000");
    assertThat(cli.runCommand("read --log 0").getLines()).isEqualTo(input.lines().toList());
    assertThat(cli.runCommand("read --log 0 --from 7 --count 2").getLines())
        .containsExactly("event-7", "event-8");
    assertThat(cli.runCommand("read --log 0 --last 1").getLines()).containsExactly("event-199999");
    assertThat(cli.runCommand("read --log 0 --from 200000").getLines()).isEmpty();
    assertThat(cli.runCommand("log compare --log 0 --json").parseJson().get("end_offset").asLong())
        .isEqualTo(200_000);
  }

  @Test
  void returnsOriginalOffsetsForRepeatedInputAndContinuesRequestIds() {
    String command = "append --log 1 --client-id truck --request-id 40 --json";
    List<String> acknowledgements = cli.runCommand(command, "a\nb\n").getLines();

    assertThat(acknowledgements)
        .containsExactly(
            "{\"client_id\":\"truck\",\"request_id\":40,\"request_id_text\":\"40\",\"log\":1,\"offset\":0}",
            "{\"client_id\":\"truck\",\"request_id\":41,\"request_id_text\":\"41\",\"log\":1,\"offset\":1}");
    assertThat(cli.runCommand(command, "a\nb\n").getLines()).isEqualTo(acknowledgements);
    cli.runCommand(command, "other\n").assertFailure("request 40", "REQUEST_ID_REUSED");
    cli.runCommand("append --log 1 --client-id truck", "\uFEFFgrüße \"x\"\r\n").assertSuccess();
    JsonNode entry = cli.runCommand("read --log 1 --from 2 --json").parseJson();
    assertThat(entry.get("offset").asLong()).isEqualTo(2);
    assertThat(entry.get("client_id").asString()).isEqualTo("truck");
    assertThat(entry.get("request_id").asLong()).isGreaterThan(42);
    assertThat(entry.get("payload").asString()).isEqualTo("grüße \"x\"");
    Instant time = Instant.ofEpochMilli(entry.get("timestamp").asLong());
    assertThat(cli.runCommand("read --log 1 --since " + time).getLines())
        .containsExactly("grüße \"x\"");
    assertThat(
            cli.runCommand("log find-request --log 1 --client-id truck --request-id 41").getLines())
        .containsExactly("1");
  }

  @Test
  void followsFromAFutureTime() throws IOException {
    cli.runCommand("topic create future --logs 1").assertSuccess();
    Instant startTime = Instant.now().plusSeconds(4);
    Process reader =
        cli.createProcessBuilder(
                "read --topic future --log 0 --follow --count 1 --json --since " + startTime)
            .start();
    try {
      createWait("an entry at the start time")
          .until(
              () -> {
                cli.runCommand("append --topic future --log 0", "x\n").assertSuccess();
                return !reader.isAlive();
              });
      assertThat(JsonMapper.shared().readTree(reader.getInputStream()).get("timestamp").asLong())
          .isGreaterThanOrEqualTo(startTime.toEpochMilli());
    } finally {
      reader.destroyForcibly();
    }
  }

  @Test
  void refusesToAppendFromAClosedStandardInput() throws IOException {
    Path errorFile = directory.resolve("closed-input-error");
    ProcessBuilder builder =
        cli.createProcessBuilder("append --log 0").redirectError(errorFile.toFile());
    builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" <&-", "-"));
    assertThat(Cli.waitForExit(builder.start())).isEqualTo(1);
    assertThat(errorFile).content().contains("standard input is closed");
  }

  @Test
  void exitsWithStatus2ForInvalidArguments() {
    assertThat(
            List.of(
                "read",
                "read --log 0 --position x",
                "append --log 0 --client-id=",
                "latest --log 0 --timeout 0"))
        .allSatisfy(
            command ->
                assertThat(cli.runCommand(command).assertFailure("--").status()).isEqualTo(2));
  }

  @Test
  void printsTheVersionOfTheNewestChangelogSection() throws IOException {
    String heading =
        Files.readAllLines(cli.installation().resolve("CHANGELOG.md")).stream()
            .filter(line -> line.startsWith("## "))
            .findFirst()
            .orElseThrow();
    assertThat(cli.runCommand("--version").getLines())
        .containsExactly(heading.replace("##", "chainlog"));
  }

  @Test
  void loadsClassesFromTheAotCache() {
    assertThat(
            cli.withVariable("CHAINLOG_JAVA_OPTS", "-Xlog:class+load:stdout")
                .runCommand("--version")
                .getLines())
        .anyMatch(line -> line.contains(" io.chainlog.") && line.endsWith("shared objects file"));
  }

  @Test
  void refusesAnEmptyBootstrapVariable() {
    cli.withVariable("CHAINLOG_BOOTSTRAP", "")
        .runCommand("append --log 0", "entry\n")
        .assertFailure("CHAINLOG_BOOTSTRAP is empty");
  }

  @Test
  void routesKeyByPublishedHash() {
    cli.runCommand("topic create parcels --logs 3 --key-hash crc32c").assertSuccess();

    JsonNode acknowledgement =
        cli.runCommand("append --topic parcels --key parcel-17 --json", "x").parseJson();

    assertThat(acknowledgement.get("log").asInt())
        .isEqualTo(KeyHash.selectLogIndex("parcel-17", 3));
    cli.runCommand("topic create parcels --logs 3").assertSuccess();
    assertThat(cli.runCommand("topic list --json").parseJsonLines())
        .extracting(topic -> topic.get("name").asString() + " " + topic.get("key_hash").asString())
        .contains("default murmur2", "parcels crc32c");
    cli.runCommand("topic create parcels --logs 3 --key-hash murmur2")
        .assertFailure("key hash is crc32c");
  }

  @Test
  void streamsEachLineWhileInputStaysOpen() throws IOException {
    Path followed = directory.resolve("followed");
    Process reader =
        cli.createProcessBuilder("read --log 2 --follow --count 2")
            .redirectOutput(followed.toFile())
            .start();
    Process writer = cli.createProcessBuilder("append --log 2 --json").start();
    try (var input = writer.outputWriter(UTF_8)) {
      input.write("first\n");
      input.flush();
      assertThat(writer.inputReader(UTF_8).readLine()).contains("\"offset\":0");
      createWait("the first line").until(() -> Files.readString(followed).equals("first\n"));
      input.write("second\n");
    }

    assertThat(Cli.waitForExit(writer)).isZero();
    assertThat(Cli.waitForExit(reader)).isZero();
    assertThat(followed).hasContent("first\nsecond\n");
  }

  @Test
  void namesCauseOfEachFailureInOneLine() {
    cli.runCommand("append --topic absent --log 0", "x\n").assertFailure("absent");
    cli.runCommand("append --log 6", "x\n").assertFailure("unknown log 6");
    cli.runCommand("append --log 3", "x".repeat((1 << 20) + 1))
        .assertFailure("PAYLOAD_TOO_LARGE", "1048576");
    cli.runCommand("append --log 3 --key k").assertFailure("--log", "--key");
    cli.runCommand("read --log 3 --from 5").assertFailure("offset 5", "0 to 0");
    cli.runCommand("read --log 3 --from -1").assertFailure("--from", "-1");
    cli.runCommand("latest --log 99").assertFailure("99");
    cli.runCommand("cluster start --logs 7").assertFailure("logs=6", "7");
    cli.runCommand("cluster stop --dir absent").assertFailure("absent");
  }

  @Test
  void keepsDataAcrossStopAndStart() {
    cli.runCommand("append --log 4", "kept\n").assertSuccess();

    cli.runCommand("cluster stop").assertSuccess();

    assertThat(openCluster().getProcesses()).noneMatch(LocalProcess::isRunning);
    cli.runCommand("cluster status").assertFailure("no local cluster is running");
    String address = openCluster().getBootstrap().getFirst();
    cli.runCommand("latest --log 4 --timeout 2s --bootstrap " + address).assertFailure(address);
    assertThat(cli.runCommand("cluster start --json").parseJson()).isEqualTo(started);
    assertThat(cli.runCommand("read --log 4").getLines()).containsExactly("kept");
    assertThat(openCluster().getNodes().getFirst().getLogFile())
        .content()
        .contains("replaying file=");
  }

  private static JsonNode waitForWholeStatus(String options) {
    return createWait("whole chains")
        .until(
            () -> cli.runCommand("cluster status --json " + options),
            result -> result.status() == 0)
        .parseJson();
  }

  private static LocalCluster openCluster() {
    return LocalCluster.openCluster(directory.resolve("state/chainlog/cluster"));
  }
}
