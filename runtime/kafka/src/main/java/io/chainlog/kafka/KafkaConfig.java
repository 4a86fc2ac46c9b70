package io.chainlog.kafka;

import io.chainlog.transport.ListenAddress;

/**
 * The settings of a node's Kafka listener.
 *
 * @param allowsNonIdempotent accept producers whose retries can duplicate or reorder records
 * @param allowsAnyPartition accept a keyed record in a partition other than its key's
 */
public record KafkaConfig(
    ListenAddress address, boolean allowsNonIdempotent, boolean allowsAnyPartition) {}
