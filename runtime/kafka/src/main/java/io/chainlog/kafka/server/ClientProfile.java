package io.chainlog.kafka.server;

import java.util.regex.Pattern;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * What a connection's client can do, as inferred from its first requests. Only this class
 * identifies client libraries; handlers ask for a capability.
 */
public final class ClientProfile {
  private static final int NO_REQUEST = -1;

  /** The highest versions that kafkajs has. */
  private static final int KAFKA_JS_API_VERSIONS_VERSION = 2;

  private static final int KAFKA_JS_METADATA_VERSION = 6;
  private static final int KAFKA_JS_PRODUCE_VERSION = 7;

  /** Releases from 2.13, also as part of the version of confluent-kafka-python. */
  private static final Pattern VALIDATING_LIBRDKAFKA =
      Pattern.compile("rdkafka-v?(2\\.(1[3-9]|[2-9]\\d)|[3-9])\\.");

  private final String softwareName;
  private final String softwareVersion;
  private final int apiVersionsVersion;

  /** {@code softwareName} and {@code softwareVersion} are empty before version 3 of the request. */
  ClientProfile(String softwareName, String softwareVersion, int apiVersionsVersion) {
    this.softwareName = softwareName;
    this.softwareVersion = softwareVersion;
    this.apiVersionsVersion = apiVersionsVersion;
  }

  /**
   * Describes a connection that starts without ApiVersions. kafkajs, kafka-python and Sarama send
   * that request on at most their first connection.
   */
  ClientProfile() {
    this("", "", NO_REQUEST);
  }

  /** Returns whether this can be the client's first connection. */
  public boolean hasNegotiatedVersions() {
    return apiVersionsVersion != NO_REQUEST;
  }

  /** Returns whether the client's retries are complete only if all partitions have one leader. */
  public boolean needsSingleLeader(short metadataVersion) {
    return mayBeKafkaJs() && metadataVersion == KAFKA_JS_METADATA_VERSION;
  }

  /** Returns whether the client may have received a single leader, which must relay. */
  public boolean needsRelay() {
    return mayBeKafkaJs();
  }

  /** Returns whether one refused batch may make the client repeat all batches of the request. */
  public boolean repeatsWholeRequest() {
    return mayBeKafkaJs();
  }

  /**
   * Returns whether the client may select partitions and sequences again at each retry, as kafkajs
   * does. This leads to a refusal, so the batch must also have the header that kafkajs writes.
   * Java's releases 2.0 to 2.3 send no leader epoch, and Sarama no max timestamp. kafka-python with
   * an {@code api_version} below 2.4 sends the same bytes as kafkajs.
   */
  public boolean rebuildsRetries(short produceVersion, DefaultRecordBatch batch) {
    return mayBeKafkaJs()
        && produceVersion <= KAFKA_JS_PRODUCE_VERSION
        && batch.partitionLeaderEpoch() == 0
        && batch.maxTimestamp() != DefaultRecordBatch.NO_TIMESTAMP;
  }

  /**
   * Returns whether only NOT_LEADER_OR_FOLLOWER is safe to repeat. librdkafka counts the retries
   * after other codes. Its backoff overflows at the 26th, which splits a retried batch and is fatal
   * to the producer.
   */
  public boolean countsProduceRetries() {
    return !isJava();
  }

  /** kafka-python fails the batch after DUPLICATE_SEQUENCE_NUMBER, and reuses its sequence. */
  public boolean acceptsDuplicateSequenceError(short produceVersion) {
    return !mayBeKafkaPython(produceVersion);
  }

  /** After a positive {@code throttle_time_ms}, kafka-python sleeps until its delivery timeout. */
  public boolean resumesAfterThrottle(short produceVersion) {
    return !mayBeKafkaPython(produceVersion);
  }

  /**
   * Returns whether the client takes a base offset of -1, and only that, as unknown. Java's
   * releases before 2.4 send version 1 or 2 of ApiVersions, which librdkafka skips.
   */
  public boolean recognizesUnknownOffset() {
    return isJava() || apiVersionsVersion == 1 || apiVersionsVersion == 2;
  }

  /**
   * librdkafka fails a commit after three refusals. Its bindings and applications choose their own
   * names.
   */
  public boolean limitsCommitRetries() {
    return mayBeLibrdkafka();
  }

  /** Returns whether a consumer may deadlock when a broker leaves its metadata in a failover. */
  public boolean needsDepartedBrokers() {
    return mayBeLibrdkafka();
  }

  /**
   * Java's client sends Metadata on an open connection, and reconnects to its last known leader
   * before each retry. So it asks no other broker while that one completes the handshake.
   */
  public boolean prefersConnectedBroker() {
    return isJava();
  }

  /**
   * Returns whether a producer with {@code acks=0} is known to read its connection, and to close it
   * at its end. Sarama does not.
   */
  public boolean noticesHalfClose() {
    return softwareName.contains("kafka");
  }

  /** librdkafka fails a search by time at the first error of any partition. */
  public boolean retriesTimeSearches() {
    return !mayBeLibrdkafka();
  }

  /**
   * Returns whether the client validates a committed offset's leader epoch before its first fetch.
   * Java's releases 2.4 to 2.7 name themselves, but get no leader epochs in their metadata.
   */
  public boolean validatesCommittedOffsets() {
    if (isJava()) {
      return !softwareVersion.matches("2\\.[4-7]\\..*");
    }
    return VALIDATING_LIBRDKAFKA.matcher(softwareName + "-" + softwareVersion).find();
  }

  /**
   * Returns whether any error of FindCoordinator ends a transactional producer with its message.
   * librdkafka retries all but a failed authorization, whose message Java's client omits.
   */
  public boolean reportsCoordinatorErrors() {
    return isJava();
  }

  /** franz-go keeps its coordinator after a disconnection, and replaces it after an error code. */
  public boolean needsCoordinatorErrors() {
    return softwareName.equals("kgo");
  }

  private boolean mayBeKafkaJs() {
    return apiVersionsVersion == KAFKA_JS_API_VERSIONS_VERSION || !hasNegotiatedVersions();
  }

  private boolean mayBeLibrdkafka() {
    return !softwareName.isEmpty() && !isJava() && !softwareName.equals("kafka-python");
  }

  private boolean mayBeKafkaPython(short produceVersion) {
    return softwareName.equals("kafka-python")
        || (!hasNegotiatedVersions() && produceVersion > KAFKA_JS_PRODUCE_VERSION);
  }

  private boolean isJava() {
    return softwareName.equals("apache-kafka-java");
  }
}
