package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.systemtest.support.Clusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with a heap of 128 MiB that stores entries of the largest size. */
final class LargeEntryIT {
  private static final LogName LOG = new LogName("default", 0);
  private static final byte[] LARGEST_PAYLOAD = new byte[8 << 20];

  private LocalCluster cluster;
  private LocalProcess node;
  private ClientRuntime runtime;
  private ChainlogClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .putNodeSetting("skip-warm-up", "true")
                .putNodeSetting("max-payload", "8MiB")
                .addNodeJvmOption("-Xms128m")
                .addNodeJvmOption("-Xmx128m")
                .build());
    node = cluster.getNodes().getFirst();
    runtime =
        ClientRuntime.start(
            cluster.createClientOptions().setRequestTimeout(Clusters.TIMEOUT).build());
    client = runtime.createClient("device");
  }

  @AfterEach
  void stopCluster() {
    runtime.closeImmediately();
    cluster.close();
  }

  @Test
  void acknowledgesRetryOfLargestEntryAfterMaxPayloadWasLowered()
      throws InterruptedException, IOException {
    long offset = client.appendAndWait(LOG, 7, LARGEST_PAYLOAD).getOffsetOrThrow();
    node.stopProcess();
    Path settings = node.getConfigurationFile();
    assertThat(settings).content().contains("max-payload=8MiB");
    Files.writeString(
        settings, Files.readString(settings).replace("max-payload=8MiB", "max-payload=1MiB"));
    node.startProcess();
    cluster.waitUntilWhole(Clusters.TIMEOUT);

    assertThat(client.appendAndWait(LOG, 7, LARGEST_PAYLOAD).getOffsetOrThrow()).isEqualTo(offset);
  }

  @Test
  void answersConcurrentLookupsOfLargestEntries() throws InterruptedException {
    int entryCount = 20;
    for (int requestId = 0; requestId < entryCount; requestId++) {
      client.appendAndWait(LOG, requestId, LARGEST_PAYLOAD).getOffsetOrThrow();
    }

    List<CompletableFuture<Long>> offsetErrors =
        IntStream.range(0, 10 * entryCount)
            .map(index -> index % entryCount)
            .mapToObj(
                requestId ->
                    client
                        .findRequest(LOG, "device", requestId)
                        .thenApply(offset -> offset - requestId))
            .toList();

    waitUntil("all answers", () -> offsetErrors.stream().allMatch(CompletableFuture::isDone));
    assertThat(offsetErrors).extracting(CompletableFuture::join).containsOnly(0L);
  }

  @Test
  void compactsCheckpointValuesThatExceedTheHeap() throws InterruptedException {
    cluster
        .getAdminClient()
        .sendRequest(
            new AdminRequest.CreateTopic(
                CheckpointStore.DEFAULT_TOPIC, 1, 1, 1, 0, 0, KeyHashType.CRC32C),
            AdminResponse.Result.class);
    var registers = new CheckpointTopic(client, CheckpointStore.DEFAULT_TOPIC);
    var registerLog = new LogName(CheckpointStore.DEFAULT_TOPIC, 0);
    for (int index = 0; index < 150; index++) {
      assertThat(
              registers
                  .writeRegister(
                      "large-%d:group".formatted(index), 0, new byte[1_000_000], List.of())
                  .join())
          .isTrue();
    }
    ChainlogClient writer = runtime.createClient("small:group");
    IntStream.range(0, 10_000)
        .mapToObj(requestId -> writer.append(registerLog, requestId, new byte[1]))
        .toList()
        .forEach(result -> result.join().getOffsetOrThrow());

    waitUntil("the trim", () -> client.getOffsetRange(registerLog).join().startOffset() > 0);
    assertThat(registers.readRegister("large-0:group").join().orElseThrow().payload())
        .hasSize(1_000_000);
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    Clusters.createWait(description)
        .failFast("the node has exited", () -> !node.isRunning())
        .until(condition::getAsBoolean);
  }
}
