package io.chainlog.transport;

/** How many connections a process accepts, so that replication and storage keep descriptors. */
public record ConnectionLimits(int clientLimit, int httpLimit, int kafkaLimit) {
  private static final int MAX_RESERVED_DESCRIPTORS = 1024;
  private static final int MAX_HTTP_CONNECTIONS = 1024;
  private static final int MAX_KAFKA_CONNECTIONS = 16_384;

  public static ConnectionLimits computeLimits(long descriptorLimit, boolean servesHttp) {
    int total = (int) Math.min(descriptorLimit, Integer.MAX_VALUE);
    int available = total - Math.min(MAX_RESERVED_DESCRIPTORS, total / 2);
    int httpLimit = servesHttp ? Math.min(MAX_HTTP_CONNECTIONS, available / 4) : 0;
    return new ConnectionLimits(available - httpLimit, httpLimit, 0);
  }

  /** Returns the limits of a node that also serves Kafka clients. */
  public ConnectionLimits withKafka() {
    int limit = Math.min(MAX_KAFKA_CONNECTIONS, clientLimit / 3);
    return new ConnectionLimits(clientLimit - limit, httpLimit, limit);
  }
}
