package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostRangeMessage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A binary search for the end of {@code chainEpoch} at the member with {@code address}, for a node
 * that has no epoch history of the log. The epochs of entries never decrease.
 */
record EpochEndSearch(ChainlogClient client, String address, LogName log, long chainEpoch) {
  /**
   * Returns the offset of the first readable entry of a later epoch in {@code [fromOffset,
   * toOffset)}, or else {@code defaultOffset}.
   */
  CompletableFuture<Long> searchRange(long fromOffset, long toOffset, long defaultOffset) {
    if (fromOffset >= toOffset) {
      return CompletableFuture.completedFuture(defaultOffset);
    }
    long middleOffset = (fromOffset + toOffset) >>> 1;
    return readFirstEntry(middleOffset, toOffset)
        .thenCompose(
            entry ->
                entry.isPresent() && entry.get().getEpoch() <= chainEpoch
                    ? searchRange(entry.get().getOffset() + 1, toOffset, defaultOffset)
                    : searchRange(
                        fromOffset,
                        middleOffset,
                        entry.map(LogEntry::getOffset).orElse(defaultOffset)));
  }

  /** Returns the first entry of {@code [fromOffset, toOffset)} that is not lost. */
  private CompletableFuture<Optional<LogEntry>> readFirstEntry(long fromOffset, long toOffset) {
    if (fromOffset >= toOffset) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return client
        .readFromMember(address, log, fromOffset, 1)
        .thenApply(result -> Optional.of(result.entries().getFirst()))
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_LOST
                    ? readFirstEntry(
                        LostRangeMessage.parseNextOffset(String.valueOf(failure.getMessage())),
                        toOffset)
                    : CompletableFuture.failedFuture(failure));
  }
}
