package io.chainlog.archive.format;

/** The offset of one request of a client. */
public record RequestRow(long requestId, long offset) {}
