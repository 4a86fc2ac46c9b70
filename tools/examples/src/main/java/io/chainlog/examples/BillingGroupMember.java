package io.chainlog.examples;

import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * One of several instances that bill a topic exactly once, through Kafka's consumer. The group only
 * divides the logs. The ledger holds the offsets, and refuses an instance that is no longer the
 * owner.
 */
public final class BillingGroupMember implements ConsumerRebalanceListener {
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final BillingLedger ledger;

  /** The ledger's offsets as this instance last loaded or stored them. */
  private final Map<TopicPartition, Long> billedOffsets = new HashMap<>();

  private BillingGroupMember(KafkaConsumer<byte[], byte[]> consumer, BillingLedger ledger) {
    this.consumer = consumer;
    this.ledger = ledger;
  }

  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      System.err.println("usage: BillingGroupMember KAFKA_HOST:PORT[,...] TOPIC DATABASE_FILE");
      System.exit(2);
    }
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", arguments[0],
            "group.id", "billing",
            "client.id", "billing-with-request-ids",
            "enable.auto.commit", "false",
            "auto.offset.reset", "none",
            "session.timeout.ms", "3000",
            "heartbeat.interval.ms", "300");
    try (var consumer =
            new KafkaConsumer<>(
                settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        var ledger = new BillingLedger(Path.of(arguments[2]))) {
      new BillingGroupMember(consumer, ledger).billTopic(arguments[1]);
    } catch (KafkaException | SQLException e) {
      System.err.println("billing failed: " + e.getMessage());
      System.exit(1);
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    partitions.forEach(this::seekToLedgerOffset);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

  private void billTopic(String topic) throws SQLException {
    consumer.subscribe(List.of(topic), this);
    while (true) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofSeconds(1));
      for (TopicPartition partition : records.partitions()) {
        billRecords(partition, records.records(partition));
      }
      // Only lag tools read these offsets.
      consumer.commitAsync((offsets, failure) -> {});
    }
  }

  private void billRecords(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records)
      throws SQLException {
    var log = new LogName(partition.topic(), partition.partition());
    var events = new TreeMap<Long, BillingLedger.Event>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      byte[] payload = Objects.requireNonNullElse(record.value(), new byte[0]);
      events.put(record.offset(), new BillingLedger.Event(getEventId(record), payload));
    }
    ReadPosition next = ReadPosition.ofOffset(events.lastKey() + 1);
    if (ledger.chargeEvents(
        log, Objects.requireNonNull(billedOffsets.get(partition)), events, next)) {
      billedOffsets.put(partition, next.offset());
      System.out.println("log=" + log + " next_offset=" + next.offset());
    } else {
      seekToLedgerOffset(partition);
    }
  }

  /**
   * Identifies an event that a restore has lost, and that its sender has appended again at another
   * offset. The node adds the header {@code chainlog-request} because of this consumer's client id.
   * A Kafka producer has other request ids after its restart, so it sets {@code event-id}.
   */
  private static String getEventId(ConsumerRecord<byte[], byte[]> record) {
    Header eventId = record.headers().lastHeader("event-id");
    if (eventId != null && eventId.value() != null && eventId.value().length > 0) {
      return "header:" + HexFormat.of().formatHex(eventId.value());
    }
    Header request = record.headers().lastHeader("chainlog-request");
    if (request == null) {
      throw new KafkaException(
          "a record has no header chainlog-request, which needs release 1.2.0");
    }
    return new String(request.value(), StandardCharsets.UTF_8);
  }

  private void seekToLedgerOffset(TopicPartition partition) {
    try {
      long offset =
          ledger.loadPosition(new LogName(partition.topic(), partition.partition())).offset();
      billedOffsets.put(partition, offset);
      consumer.seek(partition, offset);
    } catch (SQLException e) {
      throw new KafkaException(e.getMessage(), e);
    }
  }
}
