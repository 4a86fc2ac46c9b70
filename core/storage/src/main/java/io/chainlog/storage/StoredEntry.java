package io.chainlog.storage;

import io.chainlog.protocol.RecordBatch;

/** A committed entry: its offset, and its index in the bytes of {@code batch}. */
public record StoredEntry(long offset, RecordBatch batch, int entryIndex) {}
