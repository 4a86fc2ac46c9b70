package io.chainlog.kafka.server;

import java.util.regex.Pattern;

/**
 * What a connection's ApiVersions request shows of its client.
 *
 * @param name empty before version 3 of that request, as is {@code version}
 * @param requestVersion the version of that request, or -1 if there was none
 */
public record ClientSoftware(String name, String version, int requestVersion) {
  static final ClientSoftware UNKNOWN = new ClientSoftware("", "", -1);

  /** Releases from 2.13, also as part of the version of confluent-kafka-python. */
  private static final Pattern VALIDATING_LIBRDKAFKA =
      Pattern.compile("rdkafka-v?(2\\.(1[3-9]|[2-9]\\d)|[3-9])\\.");

  /** kafkajs sends version 2 on its first connection, and no request on later ones. */
  public boolean mayBeKafkaJs() {
    return requestVersion == 2 || equals(UNKNOWN);
  }

  /**
   * Returns whether the client takes a base offset of -1, and only that, as unknown. Java's
   * releases before 2.4 send version 1 or 2, which librdkafka skips.
   */
  public boolean recognizesUnknownOffset() {
    return isJava() || requestVersion == 1 || requestVersion == 2;
  }

  /** It names itself only on its first connection. Unlike kafkajs, it has Produce version 8. */
  public boolean mayBeKafkaPython(short produceVersion) {
    return name.equals("kafka-python") || (equals(UNKNOWN) && produceVersion >= 8);
  }

  /** Its bindings and applications choose their own names. */
  public boolean mayBeLibrdkafka() {
    return !name.isEmpty() && !isJava() && !name.equals("kafka-python");
  }

  public boolean isJava() {
    return name.equals("apache-kafka-java");
  }

  /**
   * Returns whether the client validates a committed offset's leader epoch before its first fetch.
   * Java's releases 2.4 to 2.7 name themselves, but get no leader epochs in their metadata.
   */
  public boolean validatesCommittedOffsets() {
    if (isJava()) {
      return !version.matches("2\\.[4-7]\\..*");
    }
    return VALIDATING_LIBRDKAFKA.matcher(name + "-" + version).find();
  }
}
