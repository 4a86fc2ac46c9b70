package io.chainlog.cli.admin;

import static io.chainlog.launcher.ClientFutures.awaitResult;

import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.TextTable;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Names the readers that a trim or a retention limit deprives of entries. */
final class CheckpointEffects {
  private static final int MAX_LISTED_COUNT = 100;

  private CheckpointEffects() {}

  static List<String> describeTrim(ConnectionOptions connection, LogName log, long offset) {
    try {
      if (isServedFromArchive(connection.fetchStatus(), log.topic())) {
        return List.of();
      }
    } catch (ChainlogException _) {
      // A credential for one topic cannot read the status.
    }
    return describeDeletion(connection.connectClient(), log::equals, _ -> offset, "up to");
  }

  /** {@code offsets} has the new start of each log. */
  static List<String> describeExpiry(
      ConnectionOptions connection, String topic, List<Long> offsets) {
    return describeDeletion(
        connection.connectClient(),
        log -> log.topic().equals(topic),
        log -> offsets.get(log.index()),
        "up to");
  }

  private static boolean isServedFromArchive(ClusterStatus status, String topic) {
    return status.archives().stream()
        .anyMatch(
            archive ->
                archive.topic().name().equals(topic) && ArchiveReference.isServed(archive.topic()));
  }

  /** A limit of 0 is no limit. The deleted bytes are estimated from the log's mean entry size. */
  static List<String> describeRetention(
      ConnectionOptions connection, String topic, long retentionBytes, long retentionMs) {
    if (retentionBytes == 0 && retentionMs == 0) {
      return List.of();
    }
    try {
      return estimateRetention(connection, topic, retentionBytes, retentionMs);
    } catch (ChainlogException e) {
      // A credential for one topic cannot read the status, and a log may be unavailable.
      return describeUnknownAmount(String.valueOf(e.getMessage()));
    }
  }

  private static List<String> describeUnknownAmount(String reason) {
    return List.of("The amount that is deleted at once is unknown: " + reason);
  }

  private static List<String> estimateRetention(
      ConnectionOptions connection, String topic, long retentionBytes, long retentionMs) {
    ClusterStatus status = connection.fetchStatus();
    if (isServedFromArchive(status, topic)) {
      return List.of("The topic has an archive, so its readers lose nothing.");
    }
    ChainlogClient client = connection.connectClient();
    var trimOffsets = new HashMap<LogName, Long>();
    long entryCount = 0;
    long deletedCount = 0;
    long deletedBytes = 0;
    for (LogStatus log : status.logs()) {
      // Without such a member, the status may have the size of a partial replica, or 0.
      if (log.topic().equals(topic)
          && retentionBytes > 0
          && log.members().stream()
              .noneMatch(member -> member.state() == LogStatus.ReplicaState.SERVING)) {
        return describeUnknownAmount("log %s/%d has no serving member".formatted(topic, log.log()));
      }

      if (log.topic().equals(topic) && log.commitOffset() > log.startOffset()) {
        var name = new LogName(topic, log.log());
        LogRange range = awaitResult(client.getOffsetRange(name));
        long storedCount = countEntries(range, log.startOffset(), log.commitOffset());
        long sizeOffset =
            retentionBytes == 0 ? 0 : awaitResult(client.findOffsetBySize(name, retentionBytes));
        long ageOffset = retentionMs == 0 ? 0 : findAgeOffset(client, name, retentionMs);
        long trimOffset = Math.max(log.startOffset(), Math.max(sizeOffset, ageOffset));
        long offset = Math.min(trimOffset, log.commitOffset());
        trimOffsets.put(name, trimOffset);
        entryCount += storedCount;
        long trimmedCount = countEntries(range, log.startOffset(), offset);
        deletedCount += trimmedCount;
        deletedBytes +=
            Math.round((double) log.storedBytes() * trimmedCount / Math.max(1, storedCount));
      }
    }
    var effects = new ArrayList<String>();
    effects.add(
        "About %d of its %d entries (%s) are deleted at once."
            .formatted(deletedCount, entryCount, TextTable.formatBytes(deletedBytes)));
    effects.addAll(
        describeDeletion(
            client, trimOffsets::containsKey, log -> trimOffsets.getOrDefault(log, 0L), "about"));
    return effects;
  }

  /** Counts the entries between the offsets that the log still has. */
  private static long countEntries(LogRange range, long fromOffset, long toOffset) {
    long startOffset = Math.max(fromOffset, range.startOffset());
    return range.countEntries(startOffset, Math.max(startOffset, toOffset));
  }

  private static long findAgeOffset(ChainlogClient client, LogName log, long retentionMs) {
    try {
      return awaitResult(client.findOffsetByTime(log, System.currentTimeMillis() - retentionMs));
    } catch (ChainlogException e) {
      if (e.getErrorCode() == ErrorCode.OFFSET_TRIMMED) {
        return 0;
      }
      throw e;
    }
  }

  /** The readers must be named even if the log is unavailable, so its gaps then count. */
  private static LogRange fetchRange(ChainlogClient client, LogName log, long trimOffset) {
    try {
      return awaitResult(client.getOffsetRange(log));
    } catch (ChainlogException _) {
      return new LogRange(0, trimOffset);
    }
  }

  private static List<String> describeDeletion(
      ChainlogClient client,
      Predicate<LogName> isAffected,
      Function<LogName, Long> findTrimOffset,
      String qualifier) {
    var effects = new ArrayList<String>();
    var trimOffsets = new HashMap<LogName, Long>();
    var ranges = new HashMap<LogName, LogRange>();
    try {
      awaitResult(
              new CheckpointStore(client)
                  .listOptionalRecords(
                      id -> isAffected.test(id.log()), /* includesMetadata= */ false))
          .forEach(
              (id, record) -> {
                if (record.isEmpty()) {
                  effects.add(
                      "Reader %s, whose checkpoint in log %s is lost, may lose unread entries."
                          .formatted(id.name(), id.log()));
                  return;
                }
                long offset = record.get().position().offset();
                long trimOffset = trimOffsets.computeIfAbsent(id.log(), findTrimOffset);
                if (trimOffset <= offset) {
                  return;
                }
                LogRange range =
                    ranges.computeIfAbsent(id.log(), log -> fetchRange(client, log, trimOffset));
                long lostCount = countEntries(range, offset, trimOffset);
                if (lostCount > 0) {
                  effects.add(
                      "Reader %s, whose checkpoint is at offset %d of log %s, loses %s %d unread entries."
                          .formatted(id.name(), offset, id.log(), qualifier, lostCount));
                }
              });
    } catch (ChainlogException e) {
      // A trim must stay possible while the checkpoints are unavailable, as on a full disk.
      if (e.getErrorCode() != ErrorCode.UNKNOWN_TOPIC) {
        return List.of("The effect on readers' checkpoints is unknown: " + e.getMessage());
      }
    }
    if (effects.size() > MAX_LISTED_COUNT) {
      int omittedCount = effects.size() - MAX_LISTED_COUNT;
      effects.subList(MAX_LISTED_COUNT, effects.size()).clear();
      effects.add(omittedCount + " more checkpoints lose unread entries.");
    }
    return effects;
  }
}
