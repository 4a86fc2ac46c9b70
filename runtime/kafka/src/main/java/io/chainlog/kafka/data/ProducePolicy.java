package io.chainlog.kafka.data;

import io.chainlog.cluster.TopicDescriptor;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the client settings that could duplicate or reorder a key's records. Some clients do not
 * show a refusal's message, so the node also logs it, at most once a minute.
 */
public final class ProducePolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducePolicy.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final boolean allowsNonIdempotent;
  private final boolean allowsAnyPartition;
  private long nextLogNanos = System.nanoTime();

  public ProducePolicy(boolean allowsNonIdempotent, boolean allowsAnyPartition) {
    this.allowsNonIdempotent = allowsNonIdempotent;
    this.allowsAnyPartition = allowsAnyPartition;
  }

  void checkIdempotence(boolean isIdempotent) {
    if (!isIdempotent && !allowsNonIdempotent) {
      throw createRefusal(
          "a retry could duplicate or reorder records; set enable.idempotence=true in the producer, or kafka-allow-non-idempotent=true on the nodes");
    }
  }

  /** Clients place an empty key in any partition. */
  void checkKey(TopicDescriptor topic, int partition, byte[] key) {
    if (allowsAnyPartition || key.length == 0) {
      return;
    }
    int expectedPartition = topic.keyHash().selectLogIndex(key, topic.logIds().size());
    if (partition != expectedPartition) {
      String setting =
          switch (topic.keyHash()) {
            case MURMUR2 ->
                "set partitioner=murmur2_random in librdkafka, or use the Java client's default partitioner.class";
            case CRC32 -> "use librdkafka's default partitioner=consistent_random";
            case CRC32C ->
                "set the partition or partitioner.class to CRC32C(key) modulo the partition count, or use a topic with --key-hash murmur2";
          };
      throw createRefusal(
          "topic %s has key.hash=%s, which maps this key to partition %d, not %d; %s, or set kafka-allow-any-partition=true on the nodes"
              .formatted(
                  topic.name(),
                  topic.keyHash().getSettingValue(),
                  expectedPartition,
                  partition,
                  setting));
    }
  }

  private ApiException createRefusal(String message) {
    if (System.nanoTime() - nextLogNanos >= 0) {
      nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
      LOGGER.warn("Refused a Kafka producer: {}", message);
    }
    return Errors.POLICY_VIOLATION.exception(message);
  }
}
