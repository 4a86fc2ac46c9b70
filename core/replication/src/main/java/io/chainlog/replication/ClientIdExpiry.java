package io.chainlog.replication;

import io.chainlog.protocol.ExpiringClientIds;
import io.chainlog.storage.LogStore;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one log refuses an {@linkplain ExpiringClientIds expiring client id}. The client
 * index forgets such an id a day later, so no answer of the index counts without this check.
 */
public record ClientIdExpiry(LogStore log, ClusterClock clock) {
  /** Returns why the client id in {@code [index, limit)} is refused, or null. */
  public @Nullable String findRefusal(byte[] buffer, int index, int limit) {
    long expiryMs = ExpiringClientIds.parseExpiryMs(buffer, index, limit);
    if (expiryMs == ExpiringClientIds.NO_EXPIRY
        || Math.max(log.getLastTimestampMs(), clock.readTimestampMs()) < expiryMs) {
      return null;
    }
    return "the client id expired at %s, so the log keeps no record of its requests"
        .formatted(Instant.ofEpochMilli(expiryMs));
  }
}
