package io.chainlog.simulator.invariant;

import io.chainlog.protocol.EntryFormat;

/** The pair by which a log deduplicates appends. */
public record RequestKey(String clientId, long requestId) {
  public static RequestKey parseKey(byte[] buffer, int entryIndex) {
    return new RequestKey(
        EntryFormat.getClientId(buffer, entryIndex), EntryFormat.getRequestId(buffer, entryIndex));
  }
}
