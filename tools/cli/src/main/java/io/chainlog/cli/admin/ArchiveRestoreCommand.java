package io.chainlog.cli.admin;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.read.OrderedPrefetcher;
import io.chainlog.archive.read.RestorePlanner;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archiver.ObjectStores;
import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.RestoredTopic;
import io.chainlog.launcher.AdminClient;
import io.chainlog.launcher.AdminRequestException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work of {@code chainlog archive restore}. */
final class ArchiveRestoreCommand {
  private static final int THREAD_COUNT = 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Source(ObjectStore store, TopicDescriptor topic) {}

  /** {@code lastTimeMs} is that of the last restored entry, or 0. */
  private record PlannedLog(RestoredTopic.RestoredLog log, long lastTimeMs) {}

  /** A checkpoint or group offset after entries that were not restored. */
  record Position(String name, String topic, int log, long offset, long endOffset) {}

  record Completion(List<Position> positionsPastEnd) {}

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "Only entries from before a time or an age. Default: all.")
  @Nullable Instant endTime;

  @Option(
      names = "--topic",
      paramLabel = "TOPIC",
      split = ",",
      description = "Only these topics, and the checkpoints. Default: all.")
  Set<String> topicNames = new HashSet<>();

  @Option(
      names = "--history",
      paramLabel = "ID",
      split = ",",
      description = "Selects among the histories of each log that has conflicting ones.")
  Set<Long> historyIds = new HashSet<>();

  @Option(names = "--newest-history", description = "Selects the newest of conflicting histories.")
  boolean prefersNewest;

  @Option(
      names = "--chain-length",
      paramLabel = "COUNT",
      description = "For a drill on few nodes. Default: each topic's.")
  @Nullable Integer chainLength;

  @Option(
      names = "--min-sites",
      paramLabel = "COUNT",
      description = "For a cluster with fewer sites. Default: each topic's.")
  @Nullable Integer minSites;

  @Mixin ChangeOptions change = new ChangeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  void restoreCluster(List<String> urls, ConnectionOptions connection) throws InterruptedException {
    var topics = new ArrayList<RestoredTopic>();
    var effects = new ArrayList<String>();
    Executor executor = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    for (Source source : findSources(urls)) {
      TopicDescriptor topic = source.topic();
      // In the order of the names, a snapshot topic follows its compacted topic.
      RestoredTopic compacted =
          topics.stream()
              .filter(
                  other ->
                      TopicNames.formatSnapshotTopic(other.topic().name()).equals(topic.name()))
              .findFirst()
              .orElse(null);
      // An earlier topic of that name has left these snapshots.
      if (compacted != null && !compacted.topic().config().isCompacted()) {
        continue;
      }
      var logs = new ArrayList<PlannedLog>();
      new OrderedPrefetcher<>(
              IntStream.range(0, topic.logIds().size())
                  .<Supplier<PlannedLog>>mapToObj(index -> () -> planLog(source, index, compacted))
                  .iterator(),
              executor,
              THREAD_COUNT)
          .forEachRemaining(logs::add);
      topics.add(
          new RestoredTopic(
              source.store().getUrl(),
              applyOverrides(topic),
              logs.stream().map(PlannedLog::log).toList()));
      effects.addAll(describeTopic(topic, logs));
    }
    connection.sendChange(
        new AdminRequest.RestoreArchive(topics, change.isPreview()), effects, output);
    if (!change.isPreview()) {
      waitUntilActive(connection);
      printCompletion(listPositionsPastEnd(connection, topics));
    }
  }

  /** A topic that has moved between the archives comes from its last one. */
  private Collection<Source> findSources(List<String> urls) {
    var sources = new TreeMap<String, Source>();
    for (String url : urls) {
      ObjectStore store = ObjectStores.openStore(url);
      List<String> names = StoredTopic.listNames(store);
      if (names.isEmpty()) {
        throw new CommandException("the archive at %s has no topic".formatted(url));
      }
      for (String name : names) {
        if (topicNames.isEmpty()
            || topicNames.contains(TopicNames.removeSnapshotSuffix(name))
            || name.equals(TopicNames.CHECKPOINTS)) {
          sources.merge(
              name,
              new Source(store, RestorePlanner.readNewestTopic(store, name)),
              (first, second) ->
                  second.topic().archive().timeMs() > first.topic().archive().timeMs()
                      ? second
                      : first);
        }
      }
    }
    for (String name : topicNames) {
      if (!sources.containsKey(name)) {
        throw new CommandException("the archive has no topic '%s'".formatted(name));
      }
    }
    return sources.values();
  }

  private PlannedLog planLog(Source source, int index, @Nullable RestoredTopic compacted) {
    TopicDescriptor topic = source.topic();
    var location = new LogLocation(topic.name(), topic.topicId(), index);
    if (!HistorySelector.hasHistory(source.store(), location)) {
      return new PlannedLog(new RestoredTopic.RestoredLog(0, 0, 0, LogPosition.ZERO, 0), 0);
    }
    ArchivedLog archive = selectHistory(source.store(), location);
    RestoredTopic.RestoredLog log;
    try {
      log =
          compacted != null && index < compacted.logs().size()
              ? RestorePlanner.planSnapshotLog(archive, compacted.logs().get(index))
              : RestorePlanner.planLog(
                  archive, endTime == null ? Long.MAX_VALUE : Math.max(1, endTime.toEpochMilli()));
    } catch (ArchiveIntegrityException e) {
      throw new CommandException(
          e.getMessage() + "; repair it, or give up its entries with an earlier --until");
    }
    long lastOffset = log.end().offset() - 1;
    return new PlannedLog(
        log, lastOffset < 0 ? 0 : RestorePlanner.readEntry(archive, lastOffset).getTimestampMs());
  }

  private ArchivedLog selectHistory(ObjectStore store, LogLocation location) {
    if (!Collections.disjoint(historyIds, location.listHistoryIds(store))) {
      return HistorySelector.selectHistory(store, location, historyIds);
    }
    try {
      return prefersNewest
          ? HistorySelector.selectNewestHistory(store, location)
          : HistorySelector.selectHistory(store, location, Set.of());
    } catch (IllegalArgumentException e) {
      throw new CommandException(e.getMessage() + ", or pass --newest-history");
    }
  }

  private TopicDescriptor applyOverrides(TopicDescriptor topic) {
    int length = Objects.requireNonNullElse(chainLength, topic.chainLength());
    int minLength = Math.min(length, topic.minChainLength());
    return topic
        .withChainLength(length, minLength)
        .withMinSites(Math.min(minLength, Objects.requireNonNullElse(minSites, topic.minSites())));
  }

  private static List<String> describeTopic(TopicDescriptor topic, List<PlannedLog> logs) {
    long lastTimeMs = logs.stream().mapToLong(PlannedLog::lastTimeMs).reduce(0, Math::max);
    var effects = new ArrayList<String>();
    effects.add(
        "Topic %s is restored with %d logs, %s."
            .formatted(
                topic.name(),
                logs.size(),
                lastTimeMs == 0
                    ? "and no entry"
                    : "up to its entry of " + Instant.ofEpochMilli(lastTimeMs)));
    List<Integer> absentIndexes =
        IntStream.range(0, logs.size())
            .filter(index -> logs.get(index).log().historyId() == 0)
            .boxed()
            .toList();
    if (!absentIndexes.isEmpty()) {
      effects.add(
          "The archive has nothing of its logs %s, which start empty.".formatted(absentIndexes));
    }
    return effects;
  }

  /** The restore continues if the command is interrupted. */
  private static void waitUntilActive(ConnectionOptions connection) throws InterruptedException {
    AdminClient admin = connection.connectAdmin();
    long progressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
    while (true) {
      String reason = findWaitReason(admin);
      if (reason == null) {
        return;
      }
      if (System.nanoTime() - progressNanos > 0) {
        progressNanos += PROGRESS_INTERVAL_NANOS;
        System.err.println("Waiting for " + reason + "; see chainlog cluster status");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static @Nullable String findWaitReason(AdminClient admin) {
    List<LogStatus> waiting;
    try {
      waiting = admin.fetchStatus().logs().stream().filter(log -> !log.active()).toList();
    } catch (AdminRequestException | ChainlogException e) {
      if (e instanceof ChainlogException failure
          && failure.getErrorCode() == ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      return "the status: " + e.getMessage();
    }
    return waiting.stream()
        .findFirst()
        .map(
            log ->
                "%d logs, such as %s/%d: %s"
                    .formatted(waiting.size(), log.topic(), log.log(), log.waitReason()))
        .orElse(null);
  }

  private static List<Position> listPositionsPastEnd(
      ConnectionOptions connection, List<RestoredTopic> topics) throws InterruptedException {
    var endOffsets = new HashMap<LogName, Long>();
    for (RestoredTopic restored : topics) {
      for (int index = 0; index < restored.logs().size(); index++) {
        endOffsets.put(
            new LogName(restored.topic().name(), index),
            Math.max(restored.logs().get(index).end().offset(), restored.topic().getFirstOffset()));
      }
    }
    var positions = new ArrayList<Position>();
    if (endOffsets.containsKey(new LogName(TopicNames.CHECKPOINTS, 0))) {
      ChainlogException.awaitResult(
              new CheckpointStore(connection.connectClient())
                  .listOptionalRecords(
                      id -> endOffsets.containsKey(id.log()), /* includesMetadata= */ false))
          .forEach(
              (id, record) -> {
                long offset = record.map(value -> value.position().offset()).orElse(0L);
                long endOffset = endOffsets.getOrDefault(id.log(), Long.MAX_VALUE);
                if (offset > endOffset) {
                  positions.add(
                      new Position(
                          id.name(), id.log().topic(), id.log().index(), offset, endOffset));
                }
              });
    }
    positions.sort(
        Comparator.comparing(Position::name)
            .thenComparing(Position::topic)
            .thenComparingInt(Position::log));
    return positions;
  }

  private void printCompletion(List<Position> positions) {
    var lines = new ArrayList<String>();
    for (Position position : positions) {
      lines.add(
          "Reader %s is at offset %d of log %s/%d, past its restored end at %d. It has processed entries that are lost."
              .formatted(
                  position.name(),
                  position.offset(),
                  position.topic(),
                  position.log(),
                  position.endOffset()));
    }
    lines.add("All logs accept appends.");
    output.printResult(new Completion(positions), () -> lines);
  }
}
