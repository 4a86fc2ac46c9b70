package io.chainlog.bench.run;

import io.chainlog.bench.check.DigestChecker;
import io.chainlog.bench.check.HistoryChecker;
import io.chainlog.bench.check.LogDigest;
import io.chainlog.bench.check.Violation;
import io.chainlog.bench.generator.GeneratorGroup;
import io.chainlog.bench.generator.GeneratorResult;
import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.report.CheckedCounts;
import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.system.TargetSystem;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The end of a shard's run: stops the readers at the ends of the logs, reads the logs back, and
 * checks the history.
 */
record Verification(
    List<Violation> violations,
    List<LogDigest> digests,
    CheckedCounts checked,
    List<String> errors) {

  static final Verification UNCHECKED =
      new Verification(
          List.of(), List.of(), CheckedCounts.NONE, List.of(ShardResult.UNCHECKED_ERROR));

  /** Calls {@code onReadersFinished} before the read-back, which can take minutes. */
  static Verification verifyRun(
      TrafficPlan plan,
      List<WorkerHistory> appendHistories,
      GeneratorGroup generators,
      TargetSystem system,
      Endpoint endpoint,
      Consumer<List<GeneratorResult>> onReadersFinished)
      throws InterruptedException {
    Workload workload = plan.getWorkload();
    var workers = new ArrayList<>(appendHistories);
    var errors = new ArrayList<String>();
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 12);
    List<GeneratorResult> readerResults;
    List<LogImage> memberImages;
    try (Driver driver =
        Driver.openDriver(system.getDriverClass().getName(), endpoint, threadCount)) {
      var markers = new FinishMarkers(plan, driver);
      boolean sharded = plan.getShard().count() > 1;
      if (sharded) {
        workers.add(markers.appendMarkers());
      }
      List<Integer> logs = listReadBackLogs(plan, workers);
      if (sharded) {
        errors.addAll(markers.waitForMarkers(logs));
      }
      var readBack = new ReadBack(workload, driver, threadCount);
      // The readers stop first, so that the read-back covers whatever they have seen.
      readerResults =
          generators.finishReaders(readBack.fetchEndOffsets(logs, workload.cluster().logs()));
      onReadersFinished.accept(readerResults);
      memberImages = readBack.readLogs(logs);
      workers.add(readBack.getHistory());
      errors.addAll(readBack.getErrors());
    }
    readerResults.forEach(result -> errors.addAll(result.failures()));
    List<LogImage> readerImages =
        readerResults.stream().flatMap(result -> result.images().stream()).toList();
    var references = new TreeMap<Integer, LogImage>();
    for (LogImage image : memberImages) {
      references.merge(
          image.getLog(),
          image,
          (old, next) -> next.getEndOffset() > old.getEndOffset() ? next : old);
    }
    references.replaceAll((_, image) -> prependTrimmedEntries(image, workers, readerImages));
    List<LogImage> otherImages =
        Stream.concat(memberImages.stream(), readerImages.stream())
            .filter(image -> !references.containsValue(image))
            .toList();
    return new Verification(
        HistoryChecker.checkHistory(plan, workers, references, otherImages),
        computeDigests(plan, workers, references),
        new CheckedCounts(
            workers.stream().mapToLong(worker -> worker.getAppends().size()).sum(),
            workers.stream().mapToLong(worker -> worker.streamDuplicates().count()).sum(),
            countEntries(readerImages),
            workers.stream().mapToLong(worker -> worker.streamPointReads().count()).sum(),
            workers.stream().mapToLong(worker -> worker.streamLatestAnswers().count()).sum(),
            countEntries(memberImages)),
        errors);
  }

  /**
   * Takes the trimmed entries from a tailing reader, or else from this shard's acknowledgements.
   */
  private static LogImage prependTrimmedEntries(
      LogImage retained, List<WorkerHistory> workers, List<LogImage> readerImages) {
    if (retained.getStartOffset() == 0) {
      return retained;
    }
    var entryIds = new long[Math.toIntExact(retained.getStartOffset())];
    Arrays.fill(entryIds, EntryIds.ABSENT);
    for (WorkerHistory worker : workers) {
      AppendHistory appends = worker.getAppends();
      for (int index = 0; index < appends.size(); index++) {
        if (appends.getLog(index) == retained.getLog()
            && appends.isAcknowledged(index)
            && appends.getResult(index) < entryIds.length) {
          entryIds[(int) appends.getResult(index)] = appends.getEntryId(index);
        }
      }
    }
    for (LogImage image : readerImages) {
      if (image.getLog() == retained.getLog()) {
        for (long offset = image.getStartOffset();
            offset < Math.min(entryIds.length, image.getEndOffset());
            offset++) {
          entryIds[(int) offset] = image.getEntryId(offset);
        }
      }
    }
    var whole = new LogImage(retained.getReaderName(), retained.getLog(), 0);
    LongStream.concat(Arrays.stream(entryIds), retained.streamEntryIds())
        .forEachOrdered(entryId -> whole.addEntry(whole.getNextOffset(), entryId));
    return whole;
  }

  /** Returns the owned logs, and those that a digest cannot cover because an outcome is unknown. */
  private static List<Integer> listReadBackLogs(TrafficPlan plan, List<WorkerHistory> workers) {
    var logs = new TreeSet<Integer>();
    Arrays.stream(plan.getShard().listOwnedLogs(plan.getWorkload().cluster().logs()))
        .forEach(logs::add);
    for (WorkerHistory worker : workers) {
      AppendHistory appends = worker.getAppends();
      IntStream.range(0, appends.size())
          .filter(index -> !appends.isAcknowledged(index))
          .forEach(index -> logs.add(appends.getLog(index)));
    }
    return List.copyOf(logs);
  }

  private static List<LogDigest> computeDigests(
      TrafficPlan plan, List<WorkerHistory> workers, Map<Integer, LogImage> references) {
    var digests = new ArrayList<LogDigest>();
    if (plan.getShard().count() > 1) {
      digests.addAll(DigestChecker.digestAcknowledgements(plan, workers, references.keySet()));
      references.values().forEach(image -> digests.addAll(DigestChecker.digestLog(plan, image)));
    }
    return digests;
  }

  private static long countEntries(List<LogImage> images) {
    return images.stream().mapToLong(image -> image.getEndOffset() - image.getStartOffset()).sum();
  }
}
