package io.chainlog.kafka.admin;

import io.chainlog.kafka.cluster.Broker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The brokers that have recently left the table. A consumer of librdkafka 2.13 can deadlock if a
 * broker leaves its metadata while a validation of its offsets fails. A failover causes both at
 * once, so such a consumer keeps the broker, without partitions, until the failover has ended.
 * Thread-safe.
 */
final class DepartedBrokers {
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Sighting(Broker broker, long timeNanos) {}

  private final Map<Integer, Sighting> sightingsById = new LinkedHashMap<>();

  synchronized void recordBrokers(List<Broker> brokers, long nowNanos) {
    brokers.forEach(broker -> sightingsById.put(broker.id(), new Sighting(broker, nowNanos)));
    sightingsById.values().removeIf(sighting -> nowNanos - sighting.timeNanos() > RETENTION_NANOS);
  }

  /** Returns the recent brokers other than {@code brokers}, which are the current ones. */
  synchronized List<Broker> listDepartedBrokers(List<Broker> brokers, long nowNanos) {
    recordBrokers(brokers, nowNanos);
    return sightingsById.values().stream()
        .filter(sighting -> sighting.timeNanos() != nowNanos)
        .map(Sighting::broker)
        .filter(
            departed ->
                brokers.stream().noneMatch(broker -> broker.address().equals(departed.address())))
        .toList();
  }
}
