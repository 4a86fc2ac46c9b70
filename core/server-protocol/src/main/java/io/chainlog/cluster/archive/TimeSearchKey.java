package io.chainlog.cluster.archive;

/** A time to search for among the append times, and possibly among the producer timestamps too. */
public record TimeSearchKey(long timestampMs, boolean includesProducerTimestamps) {}
