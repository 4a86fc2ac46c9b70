package io.chainlog.protocol;

import java.util.stream.IntStream;

/**
 * A group is concatenated {@link EntryFormat} entries with one client id and consecutive request
 * ids.
 */
public final class EntryGroups {
  /** The size of the largest entry, so a group fits wherever one entry does. */
  public static final int MAX_BYTES =
      EntryFormat.HEADER_BYTES
          + EntryFormat.MAX_CLIENT_ID_BYTES
          + EntryFormat.MAX_PAYLOAD_BYTES
          + EntryFormat.MAX_EXTENSION_BYTES;

  private EntryGroups() {}

  public static void assignRequestIds(byte[] group, long firstRequestId) {
    long requestId = firstRequestId;
    for (int index = 0; index < group.length; index += EntryFormat.getEntryLength(group, index)) {
      EntryFormat.setRequestId(group, index, requestId++);
    }
  }

  /** Returns the index of each entry. */
  public static IntStream streamEntryIndexes(byte[] group) {
    return IntStream.iterate(
        0,
        index -> index < group.length,
        index -> index + EntryFormat.getEntryLength(group, index));
  }

  /**
   * Checks the structure of {@code group}, and not its checksums.
   *
   * @throws MalformedDataException if it is not a group of at least one entry
   */
  public static void checkGroup(byte[] group) {
    int index = 0;
    int entryCount = 0;
    do {
      if (!EntryFormat.isWellFormed(group, index, group.length)
          || !EntryFormat.hasSameClientId(group, 0, group, index)
          || EntryFormat.getRequestId(group, index) - EntryFormat.getRequestId(group, 0)
              != entryCount) {
        throw new MalformedDataException(
            "entry %d of the group is invalid, or lacks its client id or the next request id"
                .formatted(entryCount));
      }
      index += EntryFormat.getEntryLength(group, index);
      entryCount++;
    } while (index < group.length);
  }
}
