package io.chainlog.storage.format;

import org.jspecify.annotations.Nullable;

/** The kinds of record in a data file, with the meaning of a frame's argument and offset. */
public enum RecordType {
  /**
   * A batch follows, with its checksum and length in {@code argument}. {@code offset} is the log's
   * commit offset.
   */
  BATCH(1),
  /** The marker of epoch {@code argument} is at {@code offset}. */
  MARKER(2),
  /** The log ends at the position {@code (argument, offset)}. */
  TRUNCATE(3),
  /** In epoch {@code argument}, the log's end offset and commit offset become {@code offset}. */
  SKIP(4),
  /** In epoch {@code argument}, the log's commit offset becomes {@code offset}. */
  COMMIT(5),
  /** The log no longer has a damaged suffix. */
  REPAIRED(6),
  /** The log is deleted. */
  DELETE(7),
  /** The directory belongs to cluster {@code argument}. */
  CLUSTER(8),
  /**
   * Changes nothing. Its frame proves that the records before its round were synced, and {@code
   * argument} is a digest of the end positions of all logs, or 0.
   */
  SYNCED(9),
  /** The stream continues in the next file, which already exists. */
  END(10),
  /** A second copy of the frame at position {@code argument} of this file follows. */
  REPEAT(11),
  /** Like {@link #MARKER}, for an epoch with the same head as the previous one. */
  CONTINUING_MARKER(12),
  /** A {@link #SKIP} to {@code offset} and a {@link #CONTINUING_MARKER} there, as one change. */
  SKIPPING_MARKER(13),
  /** No entry that the next records skip has a later timestamp than {@code argument}. */
  TIMESTAMP(14),
  /** Repeats the {@link #COMMIT} before the log's last marker. Only a rebuild uses it. */
  PREVIOUS_EPOCH(15),
  /** Repeats the log's last marker. Only a rebuild uses it. */
  LAST_MARKER(16),
  /**
   * The entries below {@code offset} are deleted, even those that share a batch with later ones.
   */
  TRIM(17);

  private static final RecordType[] TYPES = values();

  final byte code;

  RecordType(int code) {
    this.code = (byte) code;
  }

  static @Nullable RecordType findType(byte code) {
    return code >= 1 && code <= TYPES.length ? TYPES[code - 1] : null;
  }
}
