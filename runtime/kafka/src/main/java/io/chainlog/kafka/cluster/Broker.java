package io.chainlog.kafka.cluster;

import io.chainlog.transport.HostPort;

/** A node that listens for Kafka clients. */
public record Broker(int id, String nodeId, HostPort address, String rack) {}
