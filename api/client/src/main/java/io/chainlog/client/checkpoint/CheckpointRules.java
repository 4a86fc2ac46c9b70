package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.chainlog.protocol.CheckpointTombstones;
import io.chainlog.protocol.EntryFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a head admits to the checkpoint topic. Compaction keeps only the values of registers, and
 * must not trim any other entry, so one such entry would stop it permanently.
 */
public final class CheckpointRules {
  private static final Pattern OFFSET = Pattern.compile("[0-9]{1,18}");

  /** Each compaction takes a further id, so above this value ids must be consecutive. */
  static final long MAX_UNLINKED_REQUEST_ID = 1L << 62;

  private CheckpointRules() {}

  /** Returns why log {@code logIndex} cannot take the entry at {@code entryIndex}, or null. */
  public static @Nullable String findViolation(
      byte[] buffer, int entryIndex, long previousRequestId, int logIndex, int logCount) {
    String clientId = EntryFormat.getClientId(buffer, entryIndex);
    if (!isRegister(clientId, logIndex, logCount)) {
      return CheckpointId.findName(clientId).isEmpty()
          ? "the client id names no checkpoint"
          : "the checkpoint belongs to log " + CheckpointTopic.selectLogIndex(clientId, logCount);
    }
    long requestId = EntryFormat.getRequestId(buffer, entryIndex);
    if (requestId > MAX_UNLINKED_REQUEST_ID && previousRequestId != requestId - 1) {
      return "the request id exceeds " + MAX_UNLINKED_REQUEST_ID;
    }
    if (isTombstone(buffer, entryIndex)) {
      return null;
    }
    if (RegisterDeletion.isEndId(requestId)) {
      return "the request id is reserved for a deletion";
    }
    if (logIndex == 0 && logCount > 1) {
      return null; // A registration has no value.
    }
    var payload =
        new String(
            buffer,
            EntryFormat.getPayloadIndex(buffer, entryIndex),
            EntryFormat.getPayloadLength(buffer, entryIndex),
            ISO_8859_1);
    return CheckpointId.parseClientId(clientId).isPresent() && !OFFSET.matcher(payload).matches()
        ? "the payload is not a decimal offset"
        : null;
  }

  /** In the registry, each registration counts as a register. */
  static boolean isRegister(String clientId, int logIndex, int logCount) {
    return CheckpointId.findName(clientId).isPresent()
        && (logIndex == 0 || CheckpointTopic.selectLogIndex(clientId, logCount) == logIndex);
  }

  /** Returns whether the entry is a deletion, which release 1.1.0 misreads. */
  public static boolean isTombstone(byte[] buffer, int entryIndex) {
    return CheckpointTombstones.isTombstone(buffer, entryIndex);
  }
}
