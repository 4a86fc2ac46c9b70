package io.chainlog.protocol;

import java.util.List;

/** The entry that deletes a checkpoint, which release 1.1.0 misreads. */
public final class CheckpointTombstones {
  public static final List<Header> HEADERS = List.of(new Header("deleted", null));

  private CheckpointTombstones() {}

  public static boolean isTombstone(byte[] buffer, int entryIndex) {
    return EntryFormat.getPayloadLength(buffer, entryIndex) == 0
        && EntryFormat.decodeExtension(buffer, entryIndex).headers().equals(HEADERS);
  }
}
