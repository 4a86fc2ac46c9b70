package io.chainlog.bench.check;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.history.WorkerHistory.Duplicate;
import io.chainlog.bench.history.WorkerHistory.LatestAnswer;
import io.chainlog.bench.history.WorkerHistory.PointRead;
import io.chainlog.bench.traffic.EntryCodec;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.traffic.TrafficPlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Checks one shard's history against the promises. The final read-back of a log is the reference
 * that every acknowledgement, delivery and answer must agree with. The check compares no times:
 * each query carries what its own process knew when it started.
 */
public final class HistoryChecker {
  private final TrafficPlan plan;
  private final EntryCodec codec;
  private final Map<Integer, LogImage> references;
  private final Violations violations = new Violations();

  /** By log: the offsets that were acknowledged to this shard. */
  private final BitSet[] acknowledgedOffsets;

  /** By log: the appends that may or may not be stored, with their results. */
  private final Map<Integer, Map<Long, Long>> unacknowledgedResults = new HashMap<>();

  private HistoryChecker(TrafficPlan plan, Map<Integer, LogImage> references) {
    this.plan = plan;
    this.codec = new EntryCodec(plan.getWorkload());
    this.references = references;
    this.acknowledgedOffsets = new BitSet[plan.getWorkload().cluster().logs()];
    Arrays.setAll(acknowledgedOffsets, _ -> new BitSet());
  }

  /**
   * Returns one violation per broken rule.
   *
   * @param references by log, what was read back from offset 0 after all appends had ended
   * @param images what all other readers and chain members returned
   */
  public static List<Violation> checkHistory(
      TrafficPlan plan,
      List<WorkerHistory> workers,
      Map<Integer, LogImage> references,
      List<LogImage> images) {
    var checker = new HistoryChecker(plan, references);
    workers.forEach(worker -> checker.checkAppends(worker.getAppends()));
    for (WorkerHistory worker : workers) {
      worker.streamDuplicates().forEach(item -> checker.checkDuplicate(worker.getAppends(), item));
      worker.streamLatestAnswers().forEach(checker::checkLatestAnswer);
      worker.streamPointReads().forEach(checker::checkPointRead);
    }
    references.values().parallelStream().forEach(checker::checkReference);
    images.parallelStream().forEach(checker::checkImage);
    return checker.violations.listViolations();
  }

  private void checkAppends(AppendHistory appends) {
    var lastIndexByClientAndLog = new HashMap<Long, Integer>();
    for (int index = 0; index < appends.size(); index++) {
      int log = appends.getLog(index);
      long entryId = appends.getEntryId(index);
      if (!appends.isAcknowledged(index)) {
        unacknowledgedResults
            .computeIfAbsent(log, _ -> new HashMap<>())
            .put(entryId, appends.getResult(index));
        continue;
      }
      checkAcknowledgement(appends, index);
      long key = (long) EntryIds.getClientIndex(entryId) * acknowledgedOffsets.length + log;
      Integer previousIndex = lastIndexByClientAndLog.put(key, index);
      if (previousIndex != null && appends.getResult(previousIndex) >= appends.getResult(index)) {
        String later = describeAppend(appends, index);
        violations.addViolation(
            Rule.OFFSETS_FOLLOW_SUBMISSION,
            () -> describeAppend(appends, previousIndex) + ", then " + later);
      }
    }
  }

  private void checkAcknowledgement(AppendHistory appends, int index) {
    int log = appends.getLog(index);
    long offset = appends.getResult(index);
    LogImage reference = references.get(log);
    if (reference != null && reference.getEntryId(offset) != appends.getEntryId(index)) {
      violations.addViolation(
          Rule.ACKNOWLEDGED_ENTRY_IS_STORED,
          () -> describeAppend(appends, index) + "; " + describeRead(reference, offset));
    }
    int bitIndex = (int) Math.min(offset, Integer.MAX_VALUE - 1);
    if (acknowledgedOffsets[log].get(bitIndex)) {
      violations.addViolation(
          Rule.OFFSET_IS_ACKNOWLEDGED_ONCE,
          () -> describeAppend(appends, index) + ", as was another append");
    }
    acknowledgedOffsets[log].set(bitIndex);
  }

  private void checkDuplicate(AppendHistory appends, Duplicate duplicate) {
    long result = duplicate.result();
    if (result != AppendHistory.UNKNOWN && result != appends.getResult(duplicate.appendIndex())) {
      violations.addViolation(
          Rule.DUPLICATE_GETS_ORIGINAL_OFFSET,
          () ->
              describeAppend(appends, duplicate.appendIndex())
                  + (result < 0 ? "; its duplicate was refused" : "; its duplicate at " + result));
    }
  }

  private void checkLatestAnswer(LatestAnswer latest) {
    String format = "log=%d: a latest-offset query returned %d, %s %d";
    if (latest.answer() < latest.knownEndOffset()) {
      violations.addViolation(
          Rule.ANSWER_IS_CURRENT,
          () ->
              format.formatted(
                  latest.log(),
                  latest.answer(),
                  "and its process already knew of",
                  latest.knownEndOffset()));
    }
    long endOffset = findFinalEndOffset(latest.log());
    if (latest.answer() > endOffset) {
      violations.addViolation(
          Rule.ANSWER_IS_COMMITTED,
          () -> format.formatted(latest.log(), latest.answer(), "and the log ends at", endOffset));
    }
  }

  /** Without a read-back, only this shard's finish marker bounds the answers that preceded it. */
  private long findFinalEndOffset(int log) {
    LogImage reference = references.get(log);
    if (reference != null) {
      return reference.getEndOffset();
    }
    boolean hasMarker = plan.getShard().count() > 1 && !unacknowledgedResults.containsKey(log);
    return hasMarker ? acknowledgedOffsets[log].length() : Long.MAX_VALUE;
  }

  private void checkPointRead(PointRead read) {
    LogImage reference = references.get(read.log());
    long expected =
        reference == null ? read.acknowledgedEntryId() : reference.getEntryId(read.offset());
    Supplier<String> operation =
        () ->
            "log=%d offset=%d: a point read returned %s; expected %s"
                .formatted(
                    read.log(),
                    read.offset(),
                    codec.describeEntry(read.readEntryId()),
                    expected == EntryIds.ABSENT ? "an entry" : codec.describeEntry(expected));
    if (read.readEntryId() == EntryIds.ABSENT) {
      violations.addViolation(Rule.ANSWER_IS_CURRENT, operation);
    } else if (expected != EntryIds.ABSENT && read.readEntryId() != expected) {
      violations.addViolation(Rule.READERS_AGREE, operation);
    }
  }

  private void checkReference(LogImage reference) {
    checkSequence(reference);
    for (int offset = 0; offset < reference.getEndOffset(); offset++) {
      if (!acknowledgedOffsets[reference.getLog()].get(offset)) {
        checkUnacknowledgedOffset(reference, offset);
      }
    }
    long[] sortedIds = reference.streamEntryIds().filter(entryId -> entryId >= 0).toArray();
    Arrays.parallelSort(sortedIds);
    for (int index = 1; index < sortedIds.length; index++) {
      long entryId = sortedIds[index];
      if (entryId == sortedIds[index - 1]) {
        violations.addViolation(Rule.ENTRY_IS_UNIQUE, () -> describeCopies(reference, entryId));
      }
    }
  }

  /** An offset that no client of this shard was given needs an append that may have committed. */
  private void checkUnacknowledgedOffset(LogImage reference, long offset) {
    long entryId = reference.getEntryId(offset);
    boolean hasSender = plan.findShardIndex(EntryIds.getClientIndex(entryId)) >= 0;
    if (hasSender && !plan.isLocalEntry(entryId)) {
      return; // The digest of the sender's shard covers it.
    }
    Long result = unacknowledgedResults.getOrDefault(reference.getLog(), Map.of()).get(entryId);
    if (result == null) {
      violations.addViolation(
          Rule.ENTRY_WAS_SENT,
          () -> describeRead(reference, offset) + ", which no pending append explains");
    } else if (result == AppendHistory.REFUSED) {
      violations.addViolation(Rule.REFUSAL_CHANGES_NOTHING, () -> describeRead(reference, offset));
    }
  }

  private void checkImage(LogImage image) {
    checkSequence(image);
    LogImage reference = references.get(image.getLog());
    if (reference == null) {
      return;
    }
    for (long offset = image.getStartOffset(); offset < image.getEndOffset(); offset++) {
      long expected = reference.getEntryId(offset);
      if (image.getEntryId(offset) != expected) {
        long differentOffset = offset;
        violations.addViolation(
            expected == EntryIds.ABSENT ? Rule.ANSWER_IS_COMMITTED : Rule.READERS_AGREE,
            () ->
                describeRead(image, differentOffset)
                    + "; "
                    + describeRead(reference, differentOffset));
      }
    }
  }

  private void checkSequence(LogImage image) {
    LogImage.Anomaly anomaly = image.getFirstAnomaly();
    if (anomaly != null) {
      violations.addViolation(
          anomaly.offset() == anomaly.expectedOffset()
              ? Rule.READERS_AGREE
              : Rule.READS_HAVE_NO_GAPS,
          () ->
              "log=%d: %s asked for offset %d and got offset %d with %s; earlier there: %s"
                  .formatted(
                      image.getLog(),
                      image.getReaderName(),
                      anomaly.expectedOffset(),
                      anomaly.offset(),
                      codec.describeEntry(anomaly.entryId()),
                      codec.describeEntry(image.getEntryId(anomaly.offset()))));
    }
  }

  private String describeAppend(AppendHistory appends, int index) {
    return String.format(
        Locale.ROOT,
        "log=%d: %s was acknowledged at offset %d at %.3f s",
        appends.getLog(index),
        codec.describeEntry(appends.getEntryId(index)),
        appends.getResult(index),
        appends.getResultNanos(index) / 1e9);
  }

  private String describeRead(LogImage image, long offset) {
    return "log=%d offset=%d: %s read %s"
        .formatted(
            image.getLog(),
            offset,
            image.getReaderName(),
            codec.describeEntry(image.getEntryId(offset)));
  }

  private String describeCopies(LogImage reference, long entryId) {
    long[] offsets =
        LongStream.range(0, reference.getEndOffset())
            .filter(offset -> reference.getEntryId(offset) == entryId)
            .limit(10)
            .toArray();
    return "log=%d: %s is at offsets %s"
        .formatted(reference.getLog(), codec.describeEntry(entryId), Arrays.toString(offsets));
  }
}
