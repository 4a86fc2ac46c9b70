package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The deletion of consumer groups and checkpoints through each interface. */
final class GroupDeletionIT {
  private static final String GROUP_ID = "billing";
  private static final TopicPartition FIRST = new TopicPartition("default", 0);
  private static final TopicPartition SECOND = new TopicPartition("default", 1);

  @TempDir Path directory;
  private LocalCluster cluster;
  private Cli cli;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 3, 2)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    cli = Cli.createCli(cluster);
    cli.runCommand("topic create checkpoints --logs 2").assertSuccess();
    cli.runCommand("append --log 0", "scan\n").assertSuccess();
  }

  @AfterEach
  void killCluster() {
    cluster.close();
  }

  @Test
  void deletesOffsetsAndGroupsThatNoMemberUses() throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaBootstrap()))) {
      for (boolean usesCommandLine : List.of(false, true)) {
        try (KafkaConsumer<String, String> consumer = createConsumer()) {
          consumer.subscribe(List.of(FIRST.topic()));
          assertThat(consumer.poll(Clusters.TIMEOUT)).hasSize(1);
          consumer.commitSync(
              Map.of(FIRST, new OffsetAndMetadata(1), SECOND, new OffsetAndMetadata(0)));

          assertThatThrownBy(() -> admin.deleteConsumerGroups(List.of(GROUP_ID)).all().get())
              .hasCauseInstanceOf(GroupNotEmptyException.class);
          assertThatThrownBy(
                  () -> admin.deleteConsumerGroupOffsets(GROUP_ID, Set.of(FIRST)).all().get())
              .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
          cli.runCommand("checkpoint delete billing --yes").assertFailure("has members");
        }

        admin.deleteConsumerGroupOffsets(GROUP_ID, Set.of(SECOND)).all().get();
        cli.runCommand("checkpoint delete billing").assertSuccess();
        assertThat(listOffsets(admin)).containsOnlyKeys(FIRST);
        assertThat(admin.listGroups().all().get())
            .map(GroupListing::groupId)
            .containsExactly(GROUP_ID);

        if (usesCommandLine) {
          cli.runCommand("checkpoint delete billing --yes").assertSuccess();
        } else {
          admin.deleteConsumerGroups(List.of(GROUP_ID)).all().get();
        }

        assertThat(admin.listGroups().all().get()).isEmpty();
        assertThat(listOffsets(admin)).isEmpty();
        assertThatThrownBy(() -> admin.deleteConsumerGroups(List.of(GROUP_ID)).all().get())
            .hasCauseInstanceOf(GroupIdNotFoundException.class);
        cli.runCommand("checkpoint delete billing --yes").assertFailure("has no checkpoint");
      }
    }
  }

  @Test
  void reclaimsDeletedCheckpointsAndTheirRegistrations() {
    var log = new LogName(FIRST.topic(), 0);
    try (var client =
        ChainlogClient.connect(
            ClientOptions.builder(String.join(",", cluster.getBootstrap())).build(), "operator")) {
      var store = new CheckpointStore(client);
      store.saveOffset("kept", log, 1).join();
      // The registry gets two entries for each, and is compacted at 10,000.
      for (int firstIndex = 0; firstIndex < 5000; firstIndex += 500) {
        runForEachIndex(
            firstIndex,
            index ->
                store
                    .saveOffset("reader-" + index, log, 0)
                    .thenCompose(_ -> store.deleteCheckpoint("reader-" + index, log)));
      }

      for (int index = 0; index < 2; index++) {
        var checkpointLog = new LogName("checkpoints", index);
        Clusters.createWait("the compaction of " + checkpointLog)
            .until(() -> client.getOffsetRange(checkpointLog).join().startOffset() > 0);
      }

      LogRange registry = client.getOffsetRange(new LogName("checkpoints", 0)).join();
      assertThat(registry.latestOffset() - registry.startOffset()).isLessThan(1000);
      assertThat(store.listStatuses().join().keySet()).map(id -> id.name()).containsExactly("kept");
      assertThat(store.loadOffset("reader-0", log).join()).isEmpty();
      store.saveOffset("reader-0", log, 1).join();
      assertThat(store.listCheckpoints().join()).hasSize(2);
    }
  }

  private static void runForEachIndex(int firstIndex, IntFunction<CompletableFuture<?>> operation) {
    IntStream.range(firstIndex, firstIndex + 500)
        .mapToObj(operation)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static Map<TopicPartition, OffsetAndMetadata> listOffsets(Admin admin) throws Exception {
    return admin.listConsumerGroupOffsets(GROUP_ID).partitionsToOffsetAndMetadata().get();
  }

  private KafkaConsumer<String, String> createConsumer() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.getKafkaBootstrap(),
            "group.id",
            GROUP_ID,
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            false);
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }
}
