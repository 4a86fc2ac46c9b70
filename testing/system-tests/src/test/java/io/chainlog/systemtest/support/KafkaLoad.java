package io.chainlog.systemtest.support;

import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.launcher.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Kafka's Java producers and a consumer group, with default settings, and a check of their history.
 */
public final class KafkaLoad implements AutoCloseable {
  public static final String GROUP = "billing";

  private static final int CLIENT_COUNT = 2;
  private static final int MAX_PENDING_COUNT = 200;
  private static final int PROGRESS_RECORD_COUNT = 2000;

  private record Location(int partition, long offset) {}

  private final LocalCluster cluster;
  private final String topic;
  private final Map<String, Object> connectionSettings;
  private final Duration sendInterval;
  private final Map<Location, String> acknowledged = new ConcurrentHashMap<>();
  private final Map<Location, String> consumed = new ConcurrentHashMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Thread> producers = new ArrayList<>();
  private final List<Thread> consumers = new ArrayList<>();
  private volatile boolean isProducing = true;
  private volatile boolean isConsuming = true;

  public KafkaLoad(LocalCluster cluster, String topic) {
    this(cluster, topic, Map.of(), Duration.ZERO);
  }

  /** Each producer waits for {@code sendInterval} between records. */
  public KafkaLoad(
      LocalCluster cluster,
      String topic,
      Map<String, String> securitySettings,
      Duration sendInterval) {
    this.sendInterval = sendInterval;
    connectionSettings = new HashMap<>(securitySettings);
    connectionSettings.put("bootstrap.servers", cluster.getKafkaBootstrap());
    this.cluster = cluster;
    this.topic = topic;
    Thread.Builder threads =
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> failures.add(failure));
    for (int index = 0; index < CLIENT_COUNT; index++) {
      String producerName = "producer" + index;
      producers.add(threads.start(() -> produceRecords(producerName)));
      consumers.add(threads.start(this::consumeRecords));
    }
  }

  /** Waits until the group has consumed records that were sent after this call. */
  public void waitForProgress() {
    waitForProgress(PROGRESS_RECORD_COUNT);
  }

  public void waitForProgress(int recordCount) {
    int expectedCount = acknowledged.size() + recordCount;
    createWait("progress of the Kafka clients")
        .until(() -> consumed.size() >= expectedCount || !failures.isEmpty());
    assertThat(failures).isEmpty();
  }

  /** Stops the load. Each record must be consumed at its acknowledged offset, once and in order. */
  public void verifyHistory() throws InterruptedException {
    isProducing = false;
    for (Thread producer : producers) {
      producer.join();
    }
    createWait("the group's consumption").until(() -> consumed.size() >= acknowledged.size());
    isConsuming = false;
    for (Thread consumer : consumers) {
      consumer.join();
    }
    assertThat(failures).isEmpty();
    assertThat(consumed.equals(acknowledged))
        .as("the consumed records equal the acknowledged ones")
        .isTrue();

    try (var client = ChainlogClient.connect(cluster.createClientOptions().build(), "verifier")) {
      for (int partition = 0; partition < client.getLogCount(topic).join(); partition++) {
        var log = new LogName(topic, partition);
        long latestOffset = client.getLatestOffset(log).join();
        verifyOrder(partition, latestOffset);
        assertThat(new CheckpointStore(client).loadOffset(GROUP, log).join())
            .hasValue(latestOffset);
      }
    }
  }

  @Override
  public void close() {
    isProducing = false;
    isConsuming = false;
    producers.forEach(Thread::interrupt);
  }

  private void verifyOrder(int partition, long latestOffset) {
    var lastSequences = new HashMap<String, Long>();
    for (long offset = 0; offset < latestOffset; offset++) {
      String value = acknowledged.get(new Location(partition, offset));
      assertThat(value).as("partition=%d offset=%d", partition, offset).isNotNull();
      String[] fields = value.split(":", 2);
      assertThat(Long.parseLong(fields[1]))
          .isGreaterThan(lastSequences.getOrDefault(fields[0], -1L));
      lastSequences.put(fields[0], Long.parseLong(fields[1]));
    }
  }

  private void produceRecords(String producerName) {
    var window = new Semaphore(MAX_PENDING_COUNT);
    try (var producer =
        new KafkaProducer<>(connectionSettings, new StringSerializer(), new StringSerializer())) {
      for (long sequence = 0; isProducing; sequence++) {
        String value = producerName + ":" + sequence;
        LockSupport.parkNanos(sendInterval.toNanos());
        window.acquireUninterruptibly();
        var _ =
            producer.send(
                new ProducerRecord<>(topic, "parcel-" + sequence % 100, value),
                (metadata, failure) -> {
                  if (failure != null) {
                    failures.add(failure);
                  } else if (acknowledged.put(
                          new Location(metadata.partition(), metadata.offset()), value)
                      != null) {
                    failures.add(new AssertionError("acknowledged twice: " + metadata));
                  }
                  window.release();
                });
      }
    }
  }

  private void consumeRecords() {
    var settings = new HashMap<>(connectionSettings);
    settings.putAll(Map.of("group.id", GROUP, "auto.offset.reset", "earliest"));
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (isConsuming) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
          String previous =
              consumed.put(new Location(record.partition(), record.offset()), record.value());
          assertThat(previous).isIn(null, record.value());
        }
      }
    }
  }

  /** Returns a metric of the whole producer. */
  public static double readMetric(KafkaProducer<?, ?> producer, String name) {
    return producer.metrics().entrySet().stream()
        .filter(
            metric ->
                metric.getKey().name().equals(name)
                    && metric.getKey().group().equals("producer-metrics"))
        .mapToDouble(metric -> (double) metric.getValue().metricValue())
        .findAny()
        .orElseThrow();
  }
}
