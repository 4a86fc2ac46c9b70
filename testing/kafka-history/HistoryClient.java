import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's Java client. See {@code history.py} for the arguments and the output. */
public final class HistoryClient {
  private static final String TOPIC = "parcels";
  private static volatile boolean isProducing = true;

  public static void main(String[] arguments) throws Exception {
    Thread.Builder threads = Thread.ofPlatform().daemon();
    Thread producer = threads.start(() -> produceRecords(arguments[0], arguments[1]));
    threads.start(() -> consumeRecords(arguments[0], "java"));
    threads.start(() -> queryOffsets(arguments[0], "java"));
    System.in.read();
    isProducing = false;
    producer.join();
    printEvent("flushed", System.nanoTime(), 0, 0, "-");
    Thread.currentThread().join();
  }

  private static void produceRecords(String bootstrap, String name) {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrap), new StringSerializer(), new StringSerializer())) {
      for (long sequence = 0; isProducing; sequence++) {
        String value = name + ":" + sequence;
        long startNanos = System.nanoTime();
        producer.send(
            new ProducerRecord<>(TOPIC, "parcel-" + sequence % 100, value),
            (metadata, failure) ->
                printEvent(
                    failure == null ? "acknowledged" : "failed",
                    startNanos,
                    metadata.partition(),
                    metadata.offset(),
                    value));
        pauseThread(2);
      }
    }
  }

  private static void consumeRecords(String bootstrap, String group) {
    var consumer = createConsumer(bootstrap, group);
    consumer.subscribe(List.of(TOPIC));
    while (true) {
      long startNanos = System.nanoTime();
      var records = consumer.poll(Duration.ofMillis(100));
      records.forEach(
          record ->
              printEvent("consumed", startNanos, record.partition(), record.offset(), record.value()));
      try {
        if (!records.isEmpty()) {
          consumer.commitSync(records.nextOffsets());
          printOffsets("committed", startNanos, records.nextOffsets(), OffsetAndMetadata::offset, group);
        }
      } catch (KafkaException e) {
        System.err.println(e);
      }
      pauseThread(20);
    }
  }

  private static void queryOffsets(String bootstrap, String group) {
    var consumer = createConsumer(bootstrap, group);
    var partitions =
        IntStream.range(0, consumer.partitionsFor(TOPIC).size())
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .collect(Collectors.toSet());
    while (true) {
      try {
        printOffsets("latest", System.nanoTime(), consumer.endOffsets(partitions), end -> end, "-");
        printOffsets("loaded", System.nanoTime(), consumer.committed(partitions), saved -> saved == null ? 0 : saved.offset(), group);
      } catch (KafkaException e) {
        System.err.println(e);
      }
      pauseThread(20);
    }
  }

  private static KafkaConsumer<String, String> createConsumer(String bootstrap, String group) {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers", bootstrap,
            "group.id", group,
            "auto.offset.reset", "earliest",
            "enable.auto.commit", "false"),
        new StringDeserializer(),
        new StringDeserializer());
  }

  private static <T> void printOffsets(
      String kind, long startNanos, Map<TopicPartition, T> offsets, Function<T, Long> getter, String value) {
    offsets.forEach(
        (partition, offset) ->
            printEvent(kind, startNanos, partition.partition(), getter.apply(offset), value));
  }

  private static void printEvent(String kind, long startNanos, int partition, long offset, String value) {
    System.out.println(
        kind + " " + startNanos + " " + System.nanoTime() + " " + partition + " " + offset + " " + value);
  }

  private static void pauseThread(long durationMs) {
    LockSupport.parkNanos(durationMs * 1_000_000);
  }
}
