package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Topic settings and the administrative requests of Kafka's tools. */
final class KafkaAdminIT {
  private static final Map<String, Object> NO_IDEMPOTENCE = Map.of("enable.idempotence", false);
  private static final Map<String, Object> CONNECT_TASK =
      Map.of("enable.idempotence", false, "client.id", "connector-producer-scans-0");

  /** Of two partitions, murmur2 maps it to 1. */
  private static final String KEY = "parcel-1";

  private static LocalCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.startCluster(
            createOptions(directory, 1, 2).setControllerCount(1).setServesKafka(true).build());
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaBootstrap()));
  }

  @AfterAll
  static void killCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void relaxesProducerChecksForOneTopicOnly() throws Exception {
    Cli cli = Cli.createCli(cluster);
    cli.runCommand(
            "topic create metrics --logs 2 --chain-length 1 --min-chain-length 1 --config kafka.allow.non.idempotent=true")
        .assertSuccess();

    produceRecord("metrics", NO_IDEMPOTENCE, null);
    assertThatThrownBy(() -> produceRecord("metrics", Map.of(), KEY))
        .hasMessageContaining("topic set-config metrics kafka.allow.any.partition=true");
    alterConfig("metrics", "kafka.allow.any.partition", "true");
    produceRecord("metrics", Map.of(), KEY);

    assertThatThrownBy(() -> produceRecord("default", CONNECT_TASK, null))
        .hasMessageContaining("set enable.idempotence=true");
    assertThatThrownBy(() -> produceRecord("default", Map.of(), KEY))
        .hasMessageContaining("partition 1, not 0");
    cli.runCommand("topic set-config metrics kafka.allow.non.idempotent= --yes").assertSuccess();
    assertThat(cli.runCommand("topic list").output())
        .contains("kafka.allow.any.partition=true")
        .doesNotContain("kafka.allow.non.idempotent=true");
    assertThat(cli.runCommand("topic set-config metrics segment.bytes=many --yes").error())
        .contains("segment.bytes=many is invalid");
  }

  @Test
  void admitsOnlyToolsToTopicsThatKafkaClientsCreate() throws Exception {
    createTopic("mirrored", Map.of());
    createTopic("billing-counts-changelog", Map.of());

    produceRecord("mirrored", Map.of("client.id", "connector-producer-scans-0"), KEY);
    produceRecord("billing-counts-changelog", Map.of(), KEY);
    assertThatThrownBy(() -> produceRecord("mirrored", NO_IDEMPOTENCE, null))
        .hasMessageContaining("set enable.idempotence=true");
    assertThatThrownBy(() -> produceRecord("mirrored", Map.of(), KEY))
        .hasMessageContaining("partition 1, not 0");
  }

  @Test
  void admitsNoProducerWithoutIdempotenceByDefault() throws Exception {
    createTopic("sourced", Map.of());
    createTopic("store", Map.of("cleanup.policy", "compact"));
    createTopic("opted-out", Map.of("kafka.allow.non.idempotent", "connect"));

    for (String topic : List.of("sourced", "store")) {
      assertThatThrownBy(() -> produceRecord(topic, CONNECT_TASK, null))
          .hasMessageContaining("set enable.idempotence=true")
          .hasMessageContaining(topic + " kafka.allow.non.idempotent=true");
    }
    produceRecord("opted-out", CONNECT_TASK, null);
  }

  @Test
  void admitsAnyPartitionInTheTopicsOfAForeignKeyJoin() throws Exception {
    for (String topic :
        List.of(
            "app-KTABLE-FK-JOIN-SUBSCRIPTION-RESPONSE-0000000013-topic",
            "app-depots-subscription-registration-topic")) {
      createTopic(topic, Map.of());

      assertThat(produceRecord(topic, Map.of(), KEY)).isNotNegative();
    }
  }

  @Test
  void appliesChangedConfigsAndRefusesOthers() throws Exception {
    createTopic("scans", Map.of("retention.ms", "86400000", "compression.type", "producer"));

    alterConfig("scans", "retention.bytes", "1000000");
    alterConfig("scans", "max.message.bytes", "20");
    assertThatThrownBy(() -> produceRecord("scans", Map.of(), null))
        .hasCauseInstanceOf(RecordTooLargeException.class);
    alterConfig("scans", "max.message.bytes", null);
    alterConfig("scans", "preallocate", null);
    produceRecord("scans", Map.of(), null);

    Config config = describeConfigs("scans");
    assertThat(config.get("retention.ms").value()).isEqualTo("86400000");
    assertThat(config.get("retention.bytes").value()).isEqualTo("1000000");
    assertThat(config.get("max.message.bytes").isDefault()).isTrue();
    assertThatThrownBy(() -> alterConfig("scans", "preallocate", "true"))
        .hasMessageContaining("does not support {preallocate=true}");
    assertThatThrownBy(() -> alterConfig("scans", "key.hash", "crc32"))
        .hasMessageContaining("cannot be changed");
    assertThatThrownBy(
            () -> admin.createPartitions(Map.of("scans", NewPartitions.increaseTo(3))).all().get())
        .hasMessageContaining("cannot add partitions");
    assertThat(
            admin
                .describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true))
                .nodes()
                .get())
        .hasSize(1);
  }

  @Test
  void keepsTheRetentionWhenMirrorMakerResetsTheDefaultsOfItsSource() throws Exception {
    createTopic("migrated", Map.of("retention.ms", "86400000", "retention.bytes", "1000000"));
    List<AlterConfigOp> resets =
        Stream.of("retention.ms", "retention.bytes", "preallocate", "flush.ms")
            .map(key -> new AlterConfigOp(new ConfigEntry(key, null), AlterConfigOp.OpType.DELETE))
            .toList();

    admin.incrementalAlterConfigs(Map.of(createResource("migrated"), resets)).all().get();
    assertThat(describeConfigs("migrated").get("retention.ms").value()).isEqualTo("86400000");
    assertThat(describeConfigs("migrated").get("retention.bytes").value()).isEqualTo("1000000");

    alterConfig("migrated", "retention.ms", null);
    assertThat(describeConfigs("migrated").get("retention.ms").value()).isEqualTo("-1");
  }

  @Test
  void deletesRecordsInsideABatchThatWasJustProduced() throws Exception {
    createTopic("purged", Map.of());
    var partition = new TopicPartition("purged", 0);
    try (var producer = createProducer(Map.of("linger.ms", 10_000))) {
      var _ = producer.send(new ProducerRecord<>("purged", 0, null, "deleted"));
      var _ = producer.send(new ProducerRecord<>("purged", 0, null, "kept"));
    }
    long offset = 1;

    assertThat(deleteRecords(partition, offset)).isEqualTo(offset);
    assertThat(
            admin
                .listOffsets(Map.of(partition, OffsetSpec.earliest()))
                .partitionResult(partition)
                .get()
                .offset())
        .isEqualTo(offset);
    try (ChainlogClient client =
        ChainlogClient.connect(cluster.createClientOptions().build(), "reader")) {
      var log = new LogName("purged", 0);
      createWait("the native start offset")
          .until(() -> client.getOffsetRange(log).join().startOffset() == offset);
      assertThatThrownBy(() -> client.read(log, 0, 1).join())
          .hasMessageContaining("startOffset=" + offset);
      assertThat(client.read(log, offset, 1).join().entries()).hasSize(1);
    }
    assertThatThrownBy(() -> deleteRecords(partition, offset + 2))
        .hasCauseInstanceOf(OffsetOutOfRangeException.class);
    assertThat(deleteRecords(partition, -1)).isEqualTo(offset + 1);
    assertThat(deleteRecords(partition, 0)).isEqualTo(offset + 1);
  }

  /** The stored group would have over 1 MiB, the default of {@code max-payload}. */
  @Test
  void stabilizesAndStoresOffsetsOfAGroupThatExceedsThePayloadLimit() throws Exception {
    createTopic("large", Map.of());
    produceRecord("large", Map.of(), null);
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                cluster.getKafkaBootstrap(),
                "group.id",
                "large",
                "auto.offset.reset",
                "earliest",
                "partition.assignment.strategy",
                LargeSubscriptionAssignor.class.getName()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.subscribe(List.of("large"));
      createWait("the record").until(() -> !consumer.poll(Duration.ofMillis(100)).isEmpty());
      consumer.commitSync();
    }

    assertThat(
            admin
                .listConsumerGroupOffsets("large")
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition("large", 0))
                .offset())
        .isEqualTo(1);
  }

  /** Makes one subscription as large as those of many members with many topics. */
  public static final class LargeSubscriptionAssignor extends RangeAssignor {
    @Override
    public ByteBuffer subscriptionUserData(Set<String> topics) {
      return ByteBuffer.allocate(900_000);
    }
  }

  private static long deleteRecords(TopicPartition partition, long offset) throws Exception {
    return admin
        .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
        .lowWatermarks()
        .get(partition)
        .get()
        .lowWatermark();
  }

  private static void createTopic(String name, Map<String, String> configs) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 2, (short) 1).configs(configs))).all().get();
  }

  /** A null {@code value} deletes the config. */
  private static void alterConfig(String topic, String key, String value) throws Exception {
    var change =
        new AlterConfigOp(
            new ConfigEntry(key, value),
            value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(createResource(topic), List.of(change))).all().get();
  }

  private static Config describeConfigs(String topic) throws Exception {
    ConfigResource resource = createResource(topic);
    return admin.describeConfigs(List.of(resource)).all().get().get(resource);
  }

  private static ConfigResource createResource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    var settings = new HashMap<>(overrides);
    settings.put("bootstrap.servers", cluster.getKafkaBootstrap());
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** Writes to partition 0, and returns the offset. */
  private static long produceRecord(String topic, Map<String, Object> overrides, String key)
      throws Exception {
    try (var producer = createProducer(overrides)) {
      return producer.send(new ProducerRecord<>(topic, 0, key, "scan")).get().offset();
    }
  }
}
