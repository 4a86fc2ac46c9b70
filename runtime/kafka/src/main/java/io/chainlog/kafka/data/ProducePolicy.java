package io.chainlog.kafka.data;

import io.chainlog.client.LogName;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.TopicSetting;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.TopicNames;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the client settings that could duplicate or reorder a key's records. Some clients do not
 * show a refusal's message, so the node also logs each kind of refusal, at most once a minute.
 */
public final class ProducePolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducePolicy.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * Concurrent calls of kafkajs send the same requests as awaited ones, so only the application can
   * state which it makes. The client id is the only text of its choice in every request.
   */
  private static final String AWAITED_SENDS_MARKER = "awaits-sends";

  /** Kafka Connect gives the producers of its tasks such client ids. */
  private static final Pattern CONNECT_CLIENT_ID = Pattern.compile("connector-(dlq-)?producer-");

  private enum Cause {
    NO_IDEMPOTENCE,
    CONCURRENT_CALLS,
    MISSING_KEY,
    WRONG_PARTITION,
    LIMITED_CERTIFICATE,
    UNREPORTED_FAILURE
  }

  /** Throws {@link ApiException} for a record that its batch's partition does not take. */
  interface KeyChecker {
    void checkKey(byte @Nullable [] key);
  }

  private final boolean allowsNonIdempotent;
  private final boolean allowsAnyPartition;
  private final Map<Cause, Long> lastLogNanos = new ConcurrentHashMap<>();

  public ProducePolicy(boolean allowsNonIdempotent, boolean allowsAnyPartition) {
    this.allowsNonIdempotent = allowsNonIdempotent;
    this.allowsAnyPartition = allowsAnyPartition;
  }

  /** Throws {@link ApiException} unless the producer of {@code batch} may retry it safely. */
  KeyChecker checkProducer(
      KafkaExchange exchange, DefaultRecordBatch batch, TopicDescriptor topic, int partition) {
    if (!batch.hasProducerId()
        && !allowsNonIdempotent
        && !isAllowed(TopicSetting.ALLOW_NON_IDEMPOTENT, topic, exchange.getClientId())) {
      throw createRefusal(
          Cause.NO_IDEMPOTENCE,
          "a retry could duplicate or reorder records; set enable.idempotence=true in the producer, or "
              + formatAdvice(TopicSetting.ALLOW_NON_IDEMPOTENT, topic));
    }
    boolean rebuildsRetries =
        batch.hasProducerId()
            && exchange.getProfile().rebuildsRetries(exchange.getVersion(), batch);
    if (rebuildsRetries && !exchange.getClientId().contains(AWAITED_SENDS_MARKER)) {
      throw createRefusal(
          Cause.CONCURRENT_CALLS,
          "kafkajs reorders or repeats concurrent calls to topic %s when it retries them; await each send, and state that with a clientId that contains '%s'; if the client is kafka-python, remove its api_version"
              .formatted(topic.name(), AWAITED_SENDS_MARKER));
    }
    boolean needsKey = rebuildsRetries && topic.logIds().size() > 1;
    boolean checksPartition =
        !isAllowed(TopicSetting.ALLOW_ANY_PARTITION, topic, exchange.getClientId());
    long maxBatchBytes = topic.config().getNumber(TopicSetting.MAX_MESSAGE_BYTES);
    return key -> {
      if (batch.sizeInBytes() > maxBatchBytes) {
        throw Errors.MESSAGE_TOO_LARGE.exception(
            "batchBytes=%d exceeds max.message.bytes=%d of topic %s"
                .formatted(batch.sizeInBytes(), maxBatchBytes, topic.name()));
      }
      if (key == null && topic.config().isCompacted()) {
        throw Errors.INVALID_RECORD.exception(
            "a record of the compacted topic %s needs a key".formatted(topic.name()));
      }
      if (key == null && needsKey) {
        throw createRefusal(
            Cause.MISSING_KEY,
            "kafkajs retries a record without a key in another partition of topic %s, which stores it twice; give each record a key, which may be empty"
                .formatted(topic.name()));
      }
      if (checksPartition) {
        checkPartition(topic, partition, key);
      }
    };
  }

  /** Returns the partition that takes a record which a client has sent to {@code partition}. */
  int selectPartition(TopicDescriptor topic, int partition, byte @Nullable [] key) {
    // Clients place an empty key in any partition.
    return allowsAnyPartition
            || isAllowed(TopicSetting.ALLOW_ANY_PARTITION, topic, /* clientId= */ "")
            || key == null
            || key.length == 0
        ? partition
        : topic.keyHash().selectLogIndex(key, topic.logIds().size());
  }

  /** Logs the failure of a batch whose producer takes no response. */
  void logUnreportedFailure(LogName log, Throwable failure) {
    if (claimLogInterval(Cause.UNREPORTED_FAILURE)) {
      LOGGER.warn(
          "A Kafka batch with acks=0 for log={} failed, and its producer cannot be told: {}",
          TopicNames.PATTERN.matcher(log.topic()).matches() ? log : "(invalid name)",
          Results.unwrapFailure(failure).toString());
    }
  }

  void logCertificateRefusal(LogName log) {
    if (claimLogInterval(Cause.LIMITED_CERTIFICATE)) {
      LOGGER.warn(
          "Refused a Kafka producer: this gateway's certificate allows no appends to topic={}",
          log.topic());
    }
  }

  private void checkPartition(TopicDescriptor topic, int partition, byte @Nullable [] key) {
    int expectedPartition = selectPartition(topic, partition, key);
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
          Cause.WRONG_PARTITION,
          "topic %s has key.hash=%s, which maps this key to partition %d, not %d; %s, or %s"
              .formatted(
                  topic.name(),
                  topic.keyHash().getSettingValue(),
                  expectedPartition,
                  partition,
                  setting,
                  formatAdvice(TopicSetting.ALLOW_ANY_PARTITION, topic)));
    }
  }

  private static boolean isAllowed(TopicSetting setting, TopicDescriptor topic, String clientId) {
    String scope = topic.config().getValue(setting);
    return scope.equals(TopicSetting.CONNECT_SCOPE)
        ? CONNECT_CLIENT_ID.matcher(clientId).lookingAt()
        : Boolean.parseBoolean(scope);
  }

  private static String formatAdvice(TopicSetting setting, TopicDescriptor topic) {
    return "run: chainlog topic set-config %s %s=true".formatted(topic.name(), setting.getKey());
  }

  private ApiException createRefusal(Cause cause, String message) {
    if (claimLogInterval(cause)) {
      LOGGER.warn("Refused a Kafka producer: {}", message);
    }
    return Errors.POLICY_VIOLATION.exception(message);
  }

  private boolean claimLogInterval(Cause cause) {
    long nowNanos = System.nanoTime();
    Long previousNanos = lastLogNanos.get(cause);
    if (previousNanos != null && nowNanos - previousNanos < LOG_INTERVAL_NANOS) {
      return false;
    }
    lastLogNanos.put(cause, nowNanos);
    return true;
  }
}
