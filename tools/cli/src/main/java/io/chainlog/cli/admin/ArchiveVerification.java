package io.chainlog.cli.admin;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchiveVerifier;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.EarlierIds;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archiver.ObjectStores;
import io.chainlog.cli.support.ArchiveOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.UsageException;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work of {@code chainlog archive verify}. */
final class ArchiveVerification {
  record Result(
      String topic,
      long topicId,
      int log,
      long historyId,
      long startOffset,
      long endOffset,
      long objects,
      List<String> problems) {}

  @Option(names = "--topic", paramLabel = "TOPIC", description = "Default: all.")
  @Nullable String topicName;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only entries from a time or an age on. Default: all.")
  Instant startTime = Instant.EPOCH;

  @Mixin ArchiveOptions selection = new ArchiveOptions();
  @Mixin OutputOptions output = new OutputOptions();

  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final List<String> problems = new ArrayList<>();

  void verifyStore(ObjectStore store) {
    List<String> names = topicName == null ? StoredTopic.listNames(store) : List.of(topicName);
    if (names.isEmpty()) {
      throw new CommandException("the archive at %s has no topic".formatted(store.getUrl()));
    }
    for (String name : names) {
      for (long topicId : selection.listTopicIds(store, name)) {
        StoredTopic topic = findTopic(store, name, topicId);
        for (int index = 0; topic != null && index < topic.logCount(); index++) {
          LogLocation location = topic.locateLog(index);
          verifyLog(
              location, () -> selection.openLog(store, location), topic.decodeSettings(), null);
        }
      }
    }
    checkProblems();
  }

  void verifyCluster(List<ArchiveStatus> archives) {
    if (selection.hasSelection()) {
      throw new UsageException("--topic-id and --history need the archive's URL");
    }
    for (ArchiveStatus archive : selectArchives(archives, topicName)) {
      TopicDescriptor topic = archive.topic();
      ObjectStore store = ObjectStores.openStore(topic.archive().url());
      findTopic(store, topic.name(), topic.topicId());
      for (ArchivedLogStatus log : archive.logs()) {
        var location = new LogLocation(topic.name(), topic.topicId(), log.log());
        if (log.confirmed()) {
          verifyLog(
              location,
              () -> ArchivedLog.openHistory(store, location, log.historyId()),
              topic,
              log);
        } else {
          printProblem(
              topic.archive().readOnly()
                  ? "log %s is restored and not archived; pass the archive's URL"
                      .formatted(location)
                  : "no archiver has confirmed log %s yet; run chainlog archive run"
                      .formatted(location));
        }
      }
    }
    checkProblems();
  }

  /** Returns at least one. */
  static List<ArchiveStatus> selectArchives(
      List<ArchiveStatus> archives, @Nullable String topicName) {
    List<ArchiveStatus> selected =
        archives.stream()
            .filter(archive -> topicName == null || archive.topic().name().equals(topicName))
            .toList();
    if (selected.isEmpty()) {
      throw new CommandException(
          topicName == null
              ? "no topic has an archive"
              : "topic '%s' has no archive".formatted(topicName));
    }
    return selected;
  }

  private @Nullable StoredTopic findTopic(ObjectStore store, String name, long topicId) {
    try {
      return StoredTopic.readTopic(store, name, topicId);
    } catch (ArchiveIntegrityException e) {
      printProblem(e.getMessage());
      return null;
    }
  }

  private void verifyLog(
      LogLocation location,
      Supplier<ArchivedLog> opener,
      TopicDescriptor topic,
      @Nullable ArchivedLogStatus status) {
    ArchiveVerifier.Report report;
    var logProblems = new LinkedHashSet<String>();
    try {
      ArchivedLog log = opener.get();
      report = ArchiveVerifier.verifyLog(log, startTime.toEpochMilli(), executor);
      logProblems.addAll(report.problems());
      EarlierIds.findProblem(log, topic.getFirstOffset()).ifPresent(logProblems::add);
      if (status != null) {
        ArchiveVerifier.findEndProblem(log, status.archivedOffset(), status.digest())
            .ifPresent(logProblems::add);
      }
    } catch (ArchiveIntegrityException | IllegalArgumentException e) {
      printProblem(String.valueOf(e.getMessage()));
      return;
    }
    problems.addAll(logProblems);
    var lines = new ArrayList<String>();
    lines.add(
        "%s: %d objects, offsets %d to %d, %s"
            .formatted(
                location,
                report.objectCount(),
                report.startOffset(),
                report.endOffset(),
                logProblems.isEmpty() ? "intact" : "with problems"));
    logProblems.forEach(problem -> lines.add("  " + problem));
    output.printResult(
        new Result(
            location.topic(),
            location.topicId(),
            location.logIndex(),
            report.historyId(),
            report.startOffset(),
            report.endOffset(),
            report.objectCount(),
            List.copyOf(logProblems)),
        () -> lines);
  }

  private void printProblem(String problem) {
    record Problems(List<String> problems) {}
    problems.add(problem);
    output.printResult(new Problems(List.of(problem)), () -> List.of(problem));
  }

  private void checkProblems() {
    if (!problems.isEmpty()) {
      throw new CommandException(
          "found %d problems; the first: %s".formatted(problems.size(), problems.getFirst()));
    }
  }
}
