package io.chainlog.cli.admin;

import static io.chainlog.launcher.ClientFutures.awaitResult;

import io.chainlog.cli.support.CommandException;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.LostRangeMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The result of reading a log from each serving member. Ranges that an operator gave up are
 * skipped.
 *
 * @param endOffset where the compared range ends, exclusive; the first difference if there is one
 */
record ReplicaComparison(
    List<String> members, long startOffset, long endOffset, long entryCount, boolean identical) {
  private static final int ENTRIES_PER_READ = 16_384;
  private static final long PROGRESS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  static ReplicaComparison compareReplicas(ChainlogClient client, LogName log) {
    // The members have no copies of their own of the offsets that they serve from an archive.
    long storedOffset = awaitResult(client.findOffsetBySize(log, Long.MAX_VALUE));
    LogRange range = awaitResult(client.getOffsetRange(log));
    return compareRange(
        client,
        log,
        new LogRange(
            Math.max(storedOffset, range.startOffset()), range.latestOffset(), range.gaps()));
  }

  /** If a trim overtakes the comparison, the result starts after the trimmed entries. */
  static ReplicaComparison compareRange(ChainlogClient client, LogName log, LogRange range) {
    LogRoute route = awaitResult(client.getRoutes(log.topic())).get(log.index());
    if (route.isGatewayRoute()) {
      throw new CommandException(
          "a gateway reads from any member, so it cannot compare them; give --bootstrap the nodes' addresses");
    }
    List<String> members = route.addresses();
    if (members.size() < 2) {
      throw new CommandException("nothing to compare: the serving members are " + members);
    }
    long startNs = System.nanoTime();
    long nextProgressNs = startNs + PROGRESS_INTERVAL_NS;
    long startOffset = range.startOffset();
    long offset = startOffset;
    while (offset < range.latestOffset()) {
      List<List<LogEntry>> copies;
      try {
        copies = readCopies(client, log, members, offset, range.latestOffset());
      } catch (ChainlogException error) {
        if (error.getErrorCode() == ErrorCode.OFFSET_TRIMMED) {
          startOffset = findCommonStartOffset(client, log, members);
          if (startOffset > offset) {
            offset = startOffset;
            continue;
          }
        }
        if (error.getErrorCode() != ErrorCode.OFFSET_LOST) {
          throw error;
        }
        offset = LostRangeMessage.parseNextOffset(String.valueOf(error.getMessage()));
        continue;
      }
      int entryCount = copies.stream().mapToInt(List::size).min().orElseThrow();
      for (int index = 0; index < entryCount; index++, offset++) {
        if (!areIdentical(copies, index)) {
          return new ReplicaComparison(
              members, startOffset, offset, range.countEntries(startOffset, offset), false);
        }
      }
      if (entryCount == 0) {
        return new ReplicaComparison(
            members, startOffset, offset, range.countEntries(startOffset, offset), false);
      }
      if (System.nanoTime() - nextProgressNs > 0) {
        nextProgressNs += PROGRESS_INTERVAL_NS;
        printProgress(range, offset, System.nanoTime() - startNs);
      }
    }
    return new ReplicaComparison(
        members, startOffset, offset, range.countEntries(startOffset, offset), true);
  }

  String formatSummary() {
    String addresses = String.join(", ", members);
    return identical
        ? "%d entries from offset %d are identical on %s"
            .formatted(entryCount, startOffset, addresses)
        : "the replicas on %s differ at offset %d".formatted(addresses, endOffset);
  }

  private static long findCommonStartOffset(
      ChainlogClient client, LogName log, List<String> members) {
    return members.stream()
        .mapToLong(
            member ->
                awaitResult(client.getOffsetRangeFromMember(member, log)).getCompactedOffset())
        .max()
        .orElseThrow();
  }

  private static List<List<LogEntry>> readCopies(
      ChainlogClient client, LogName log, List<String> members, long offset, long endOffset) {
    int maxEntries = (int) Math.min(ENTRIES_PER_READ, endOffset - offset);
    var reads =
        members.stream()
            .map(member -> client.readFromMember(member, log, offset, maxEntries))
            .toList();
    return reads.stream().map(read -> awaitResult(read).entries()).toList();
  }

  static boolean areIdentical(List<List<LogEntry>> copies, int index) {
    LogEntry expected = copies.getFirst().get(index);
    return copies.stream()
        .skip(1)
        .map(copy -> copy.get(index))
        .allMatch(
            entry ->
                entry.getRequestId() == expected.getRequestId()
                    && entry.getTimestampMs() == expected.getTimestampMs()
                    && entry.getClientId().equals(expected.getClientId())
                    && entry.getPayloadBuffer().equals(expected.getPayloadBuffer())
                    && entry.getExtension().equals(expected.getExtension()));
  }

  private static void printProgress(LogRange range, long offset, long elapsedNs) {
    double entriesPerSecond = (offset - range.startOffset()) * 1e9 / elapsedNs;
    System.err.printf(
        "At offset %d of %d, %.0f entries/s, %.0f s left%n",
        offset,
        range.latestOffset(),
        entriesPerSecond,
        (range.latestOffset() - offset) / entriesPerSecond);
  }
}
