package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * A bad entry in the last log segment that may have been synced. A torn entry lacks its first or
 * last sector, and no intact entry follows it. An entry that is not known to have committed also
 * counts as torn if it lacks any sector, because a disk writes unsynced sectors in any order.
 *
 * <pre>segment := "RaftLog1" (length:varint entry crc32c:i32)* zeros</pre>
 *
 * @param intactLength the number of bytes before the bad entry
 */
record SegmentDamage(Path segment, int intactLength) {
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
  private static final int SECTOR_BYTES = 512;

  /** Wrong zeros look like the end of an open segment, so that one always gets every read. */
  static byte[] readSegment(Path segment) throws IOException {
    return RepeatedReads.readLongestPrefix(segment, SegmentDamage::findIntactLength);
  }

  /** Returns the header and the first {@code entryCount} entries, or all bytes if one is bad. */
  static byte[] limitEntries(byte[] content, long entryCount) {
    int position = HEADER.length;
    for (long index = 0; index < entryCount; index++) {
      if (!isIntactEntry(content, position)) {
        return content;
      }
      position = findChecksumPosition(content, position) + Integer.BYTES;
    }

    return Arrays.copyOf(content, position);
  }

  static List<EntryId> parseIntactEntries(byte[] content) throws IOException {
    int length = findIntactLength(content);
    var entries = new ArrayList<EntryId>();
    var input = CodedInputStream.newInstance(content, 0, length);
    input.skipRawBytes(Math.min(HEADER.length, length));
    while (!input.isAtEnd()) {
      var entry = LogEntryProto.parseFrom(input.readBytes());
      entries.add(new EntryId(entry.getTerm(), entry.getIndex()));
      input.skipRawBytes(Integer.BYTES);
    }
    return entries;
  }

  /**
   * Removes a torn write, which is all that follows the entries of a segment without damage. The
   * result is a new file, so {@link RaftBackup} keeps the entries if Ratis misreads them.
   */
  static void truncateTornSuffix(Path segment, byte[] content) throws IOException {
    DurableFiles.writeFile(segment, Arrays.copyOf(content, findIntactLength(content)));
  }

  /** The first {@code committedEntryCount} entries of the segment are known to be synced. */
  static Optional<SegmentDamage> findDamage(Path segment, byte[] content, long committedEntryCount)
      throws IOException {
    int position = findIntactLength(content);
    int checksumPosition = findChecksumPosition(content, position);
    if (hasZeroSector(content, position, Math.max(position + 1, checksumPosition + Integer.BYTES))
        && parseIntactEntries(content).size() >= committedEntryCount) {
      return Optional.empty();
    }
    boolean isDamaged =
        checksumPosition >= 0 && ByteBuffer.wrap(content).getInt(checksumPosition) != 0;
    for (int later = position + 1; later < content.length && !isDamaged; later++) {
      isDamaged = isIntactEntry(content, later);
    }
    return isDamaged ? Optional.of(new SegmentDamage(segment, position)) : Optional.empty();
  }

  /** Copies the segment into {@code backupDirectory}, and then truncates it at the bad entry. */
  void truncateSegment(Path backupDirectory) throws IOException {
    DurableFiles.writeFile(
        backupDirectory.resolve(segment.getFileName()), Files.readAllBytes(segment));
    try (var channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(intactLength).force(true);
    }
  }

  @Override
  public String toString() {
    return "segment %s is damaged at position=%d".formatted(segment.getFileName(), intactLength);
  }

  /**
   * Checks the sectors that overlap {@code [start, end)}, but no byte before {@code start}.
   * Trailing zeros do not count, because a damaged length can reach into the preallocated space.
   */
  private static boolean hasZeroSector(byte[] content, int start, int end) {
    for (int from = start, to; from < end; from = to) {
      to = (from / SECTOR_BYTES + 1) * SECTOR_BYTES;
      if (to <= content.length
          && Arrays.equals(content, from, to, new byte[to - from], 0, to - from)) {
        return IntStream.range(to, content.length).anyMatch(index -> content[index] != 0);
      }
    }
    return false;
  }

  private static int findIntactLength(byte[] content) {
    if (!Arrays.equals(Arrays.copyOf(content, HEADER.length), HEADER)) {
      return 0;
    }
    int position = HEADER.length;
    while (isIntactEntry(content, position)) {
      position = findChecksumPosition(content, position) + Integer.BYTES;
    }
    return position;
  }

  private static boolean isIntactEntry(byte[] content, int position) {
    int checksumPosition = findChecksumPosition(content, position);
    if (checksumPosition < 0) {
      return false;
    }
    var checksum = new CRC32C();
    checksum.update(content, position, checksumPosition - position);
    return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt(checksumPosition);
  }

  /** Returns -1 unless an entry with the length at {@code position} fits into {@code content}. */
  private static int findChecksumPosition(byte[] content, int position) {
    if (position >= content.length || content[position] == 0) {
      return -1;
    }
    var input = CodedInputStream.newInstance(content, position, content.length - position);
    try {
      long end =
          Integer.toUnsignedLong(input.readRawVarint32()) + position + input.getTotalBytesRead();
      return end + Integer.BYTES <= content.length ? (int) end : -1;
    } catch (IOException _) {
      return -1;
    }
  }
}
