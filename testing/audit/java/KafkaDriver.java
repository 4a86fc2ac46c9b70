import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs Kafka's Java clients and prints what they get, without checks. Arguments: MODE BOOTSTRAP
 * TOPIC. A line is {@code result INDEX OFFSET OUTCOME}, or {@code KIND LOG START_NANOS OFFSET} and
 * then {@code OFFSET:NAME:DIGEST} for each record, whose name is its key or else its request.
 * The process exits at any unexpected exception.
 */
final class KafkaDriver {
  private static final int LOG_COUNT = 4;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final Map<String, Object> settings = new HashMap<>();
  private final List<TopicPartition> partitions;
  private final Random random = new Random();

  private KafkaDriver(String bootstrap, String topic) throws IOException {
    partitions =
        IntStream.range(0, LOG_COUNT).mapToObj(log -> new TopicPartition(topic, log)).toList();
    settings.put("bootstrap.servers", bootstrap);
    settings.put("request.timeout.ms", 5000);
    settings.put("socket.connection.setup.timeout.ms", 5000);
    settings.put("socket.connection.setup.timeout.max.ms", 5000);
    if (System.getenv("CHAINLOG_CA_FILE") != null) {
      String credential = Files.readString(Path.of(System.getenv("CHAINLOG_CREDENTIAL_FILE")));
      settings.put("security.protocol", "SASL_SSL");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", System.getenv("CHAINLOG_CA_FILE"));
      settings.put("sasl.mechanism", "PLAIN");
      settings.put(
          "sasl.jaas.config",
          "org.apache.kafka.common.security.plain.PlainLoginModule required"
              + " username=\"kafka\" password=\"%s\";".formatted(credential.strip()));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    var driver = new KafkaDriver(arguments[1], arguments[2]);
    Thread.Builder threads = Thread.ofPlatform().daemon();
    if (arguments[0].equals("kafka-scanner")) {
      driver.partitions.forEach(partition -> threads.start(() -> driver.scanLog(partition)));
      System.in.read();
    } else {
      threads.start(driver::followLogs);
      driver.partitions.forEach(partition -> threads.start(() -> driver.replayLog(partition)));
      driver.produceRecords();
    }
  }

  /** Input: LOG PAYLOAD. */
  private void produceRecords() throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    int count = 0;
    for (String line; (line = input.readLine()) != null; ) {
      String[] fields = line.split(" ");
      int index = count++;
      producer.send(
          new ProducerRecord<>(
              partitions.getFirst().topic(), Integer.parseInt(fields[0]), null, fields[1]),
          (metadata, failure) -> {
            String outcome = failure == null ? "ACKNOWLEDGED" : failure.getClass().getSimpleName();
            System.out.println("result " + index + " " + metadata.offset() + " " + outcome);
          });
    }
  }

  private void followLogs() {
    var consumer = createConsumer(1 << 20);
    consumer.assign(partitions);
    long[] positions = new long[LOG_COUNT];
    partitions.forEach(partition -> consumer.seek(partition, 0));
    long startNanos = System.nanoTime();
    while (true) {
      var records = pollRecords(consumer, startNanos, positions);
      for (TopicPartition partition : records.partitions()) {
        printRecords("tail", partition, startNanos, positions, records.records(partition));
      }
    }
  }

  /** Small fetches with pauses make the broker read ahead, and keep the result across faults. */
  private void replayLog(TopicPartition partition) {
    var consumer = createConsumer(8192);
    var assignment = List.of(partition);
    consumer.assign(assignment);
    long[] positions = new long[LOG_COUNT];
    // A poll that returns records sends the next fetch, so that starts no earlier than this.
    long fetchNanos = System.nanoTime();
    while (true) {
      long queryNanos = System.nanoTime();
      long startOffset = consumer.beginningOffsets(assignment).get(partition);
      printLine("start", partition, queryNanos, startOffset, "");
      long endOffset = consumer.endOffsets(assignment).get(partition);
      printLine("latest", partition, queryNanos, endOffset, "");
      positions[partition.partition()] = random.nextLong(startOffset, endOffset + 1);
      consumer.seek(partition, positions[partition.partition()]);
      for (int index = 0; index < 12; index++) {
        long pollNanos = System.nanoTime();
        var records = pollRecords(consumer, fetchNanos, positions).records(partition);
        if (!records.isEmpty()) {
          printRecords("replay", partition, fetchNanos, positions, records);
          fetchNanos = pollNanos;
          pauseThread(random.nextInt(4) == 0 ? 2000 : 50);
        }
      }
    }
  }

  private void scanLog(TopicPartition partition) {
    var assignment = List.of(partition);
    while (true) {
      long startNanos = System.nanoTime();
      try (var consumer = createConsumer(4096)) {
        consumer.assign(assignment);
        long endOffset = consumer.endOffsets(assignment).get(partition);
        consumer.seek(partition, 0);
        var rows = new StringBuilder();
        while (consumer.position(partition) < endOffset) {
          rows.append(formatRecords(consumer.poll(POLL_TIMEOUT).records(partition)));
          pauseThread(random.nextInt(8) == 0 ? 1000 : 20);
        }
        printLine("scan", partition, startNanos, endOffset, rows.toString());
      }
      pauseThread(1000);
    }
  }

  /** Moves a consumer whose position is trimmed to the start of its log. */
  private static ConsumerRecords<String, byte[]> pollRecords(
      KafkaConsumer<String, byte[]> consumer, long startNanos, long[] positions) {
    try {
      return consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException e) {
      for (TopicPartition partition : e.partitions()) {
        printLine("out_of_range", partition, startNanos, positions[partition.partition()], "");
        long startOffset = consumer.beginningOffsets(List.of(partition)).get(partition);
        positions[partition.partition()] = startOffset;
        consumer.seek(partition, startOffset);
      }
      return ConsumerRecords.empty();
    }
  }

  private KafkaConsumer<String, byte[]> createConsumer(int fetchBytes) {
    var consumerSettings = new HashMap<>(settings);
    consumerSettings.put("client.id", "with-request-ids-" + random.nextInt(Integer.MAX_VALUE));
    consumerSettings.put("auto.offset.reset", "none");
    consumerSettings.put("max.partition.fetch.bytes", fetchBytes);
    consumerSettings.put("max.poll.records", Integer.MAX_VALUE);
    return new KafkaConsumer<>(
        consumerSettings, new StringDeserializer(), new ByteArrayDeserializer());
  }

  private static void printRecords(
      String kind,
      TopicPartition partition,
      long startNanos,
      long[] positions,
      List<ConsumerRecord<String, byte[]>> records) {
    int log = partition.partition();
    printLine(kind, partition, startNanos, positions[log], formatRecords(records));
    positions[log] = records.getLast().offset() + 1;
  }

  private static String formatRecords(List<ConsumerRecord<String, byte[]>> records) {
    return records.stream().map(KafkaDriver::formatRecord).collect(Collectors.joining());
  }

  private static String formatRecord(ConsumerRecord<String, byte[]> record) {
    Header header = record.headers().lastHeader("chainlog-request");
    String request = header == null ? "" : new String(header.value(), UTF_8);
    String name = record.key() == null ? request : record.key();
    return " " + record.offset() + ":" + name + ":" + computeDigest(record.value());
  }

  private static long computeDigest(byte[] value) {
    if (value == null) {
      return -1;
    }
    var checksum = new CRC32();
    checksum.update(value);
    return (long) value.length << 32 | checksum.getValue();
  }

  private static void printLine(
      String kind, TopicPartition partition, long startNanos, long offset, String rows) {
    System.out.println(kind + " " + partition.partition() + " " + startNanos + " " + offset + rows);
  }

  private void pauseThread(int maxDurationMs) {
    LockSupport.parkNanos(random.nextLong(maxDurationMs * 1_000_000L));
  }
}
