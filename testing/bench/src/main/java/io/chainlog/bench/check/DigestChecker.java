package io.chainlog.bench.check;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.traffic.TrafficPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Extends the check across shards without clocks or histories. A shard checks the logs that it read
 * back entry by entry. For every other log it publishes a digest of its acknowledgements, which
 * must equal the digest that the log's owner computed from that shard's entries in the log.
 */
public final class DigestChecker {
  private DigestChecker() {}

  /** Returns this shard's digest for each log that it did not read back. */
  public static List<LogDigest> digestAcknowledgements(
      TrafficPlan plan, List<WorkerHistory> workers, Set<Integer> readBackLogs) {
    List<LogDigest.Builder> builders = createBuilders(plan.getWorkload().cluster().logs());
    for (WorkerHistory worker : workers) {
      AppendHistory appends = worker.getAppends();
      for (int index = 0; index < appends.size(); index++) {
        if (appends.isAcknowledged(index)) {
          builders
              .get(appends.getLog(index))
              .addEntry(appends.getResult(index), appends.getEntryId(index));
        }
      }
    }
    return IntStream.range(0, builders.size())
        .filter(log -> !readBackLogs.contains(log))
        .mapToObj(log -> builders.get(log).buildDigest(log, plan.getShard().index()))
        .toList();
  }

  /**
   * Returns one digest per shard of a log that was read back. It ends at the last finish marker:
   * every acknowledged append precedes its shard's marker, and two shards that read the log at
   * different times agree on that prefix.
   */
  public static List<LogDigest> digestLog(TrafficPlan plan, LogImage image) {
    long endOffset = image.getEndOffset();
    while (endOffset > 0 && !EntryIds.isMarker(image.getEntryId(endOffset - 1))) {
      endOffset--;
    }
    List<LogDigest.Builder> builders = createBuilders(plan.getShard().count());
    for (long offset = 0; offset < endOffset; offset++) {
      long entryId = image.getEntryId(offset);
      int shardIndex = plan.findShardIndex(EntryIds.getClientIndex(entryId));
      if (shardIndex >= 0) {
        builders.get(shardIndex).addEntry(offset, entryId);
      }
    }
    return IntStream.range(0, builders.size())
        .mapToObj(shardIndex -> builders.get(shardIndex).buildDigest(image.getLog(), shardIndex))
        .toList();
  }

  /** Checks that all digests of the same log and shard are equal. */
  public static List<Violation> compareDigests(List<LogDigest> digests) {
    var violations = new Violations();
    var firstDigests = new HashMap<List<Integer>, LogDigest>();
    for (LogDigest digest : digests) {
      LogDigest first =
          firstDigests.putIfAbsent(List.of(digest.log(), digest.shardIndex()), digest);
      if (first != null && !first.equals(digest)) {
        violations.addViolation(Rule.DIGESTS_AGREE, () -> first + " differs from " + digest);
      }
    }
    return violations.listViolations();
  }

  private static List<LogDigest.Builder> createBuilders(int count) {
    return Stream.generate(LogDigest.Builder::new).limit(count).toList();
  }
}
