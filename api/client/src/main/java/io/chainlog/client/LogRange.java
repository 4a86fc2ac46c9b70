package io.chainlog.client;

/** A log holds the offsets from {@code startOffset} to {@code latestOffset} (exclusive). */
public record LogRange(long startOffset, long latestOffset) {}
