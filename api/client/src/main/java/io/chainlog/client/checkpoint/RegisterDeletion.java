package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.CheckpointTombstones;
import io.chainlog.protocol.Header;
import java.util.List;

/**
 * How a deleted register is stored. Its request ids form blocks, one for each time that it exists.
 *
 * <ol>
 *   <li>A <i>tombstone</i> at the next id wins the compare-and-set. No writer uses the id after it.
 *   <li>A second one at the last id of the block, the <i>end id</i>, follows. The highest id alone
 *       now shows the deletion, so compaction can drop both, and it never looks like a lost value.
 *   <li>The same entry in the registry cancels the registration.
 * </ol>
 *
 * Steps 2 and 3 are idempotent, and compaction completes them after a crash.
 */
final class RegisterDeletion {
  private static final long BLOCK_MASK = (1L << 40) - 1;

  private RegisterDeletion() {}

  /** Also true of -1, the highest id of a register that never existed. */
  static boolean isEndId(long requestId) {
    return (requestId & BLOCK_MASK) == BLOCK_MASK;
  }

  static long findEndId(long requestId) {
    return requestId | BLOCK_MASK;
  }

  static boolean isTombstone(int payloadLength, List<Header> headers) {
    return payloadLength == 0 && headers.equals(CheckpointTombstones.HEADERS);
  }

  static boolean isTombstone(NewEntry entry) {
    return isTombstone(entry.payload().length, entry.extension().headers());
  }

  static boolean isTombstone(LogEntry entry) {
    return entry.getPayloadLength() == 0 && isTombstone(0, entry.getHeaders());
  }

  /** It has no producer id, so concurrent deletions of one value all succeed. */
  static byte[] encodeTombstone(LogName log, String clientId, long requestId) {
    return NewEntry.of(log, new byte[0])
        .withRequestId(requestId)
        .withHeaders(CheckpointTombstones.HEADERS)
        .encodeEntry(clientId.getBytes(UTF_8));
  }
}
