package io.chainlog.storage.format;

/** A row of a tree file. Keys are compared as unsigned bytes. */
@SuppressWarnings("ArrayRecordComponent")
public record TreeRow(byte[] key, byte[] value) {}
