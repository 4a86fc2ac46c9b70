package io.chainlog.cli.admin;

import io.chainlog.archive.format.LogIdMarkers;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchiveGrowth;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.read.OrderedPrefetcher;
import io.chainlog.archive.read.RestorePlanner;
import io.chainlog.archive.read.RestoreSource;
import io.chainlog.archive.read.SnapshotRestorePlanner;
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
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.RestoredTopic;
import io.chainlog.launcher.AdminClient;
import io.chainlog.launcher.AdminRequestException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

  /**
   * The plan for one log.
   *
   * @param archive null if it has no history
   * @param lastTimeMs that of the last restored entry, or 0
   */
  private record PlannedLog(
      @Nullable ArchivedLog archive, RestoredTopic.RestoredLog log, long lastTimeMs) {}

  /**
   * {@code endHash} precedes the plans of the logs, so it changes with any object that they miss.
   */
  private record PlannedTopic(RestoreSource source, long endHash, List<PlannedLog> logs) {}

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
      names = "--topic-id",
      paramLabel = "ID",
      split = ",",
      description =
          "Selects among the topics that have had one name. Default: the last before --until.")
  Set<Long> topicIds = new HashSet<>();

  @Option(names = "--without-checkpoints", description = "Restores no checkpoint or group offset.")
  boolean omitsCheckpoints;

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

  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final List<String> effects = new ArrayList<>();
  private long pollIntervalMs = POLL_INTERVAL.toMillis();

  void restoreCluster(List<String> urls, ConnectionOptions connection) throws InterruptedException {
    List<ObjectStore> stores = urls.stream().map(ObjectStores::openStore).toList();
    var plans = new ArrayList<PlannedTopic>();
    Set<String> names = listNames(stores);
    boolean hasCheckpoints = names.remove(TopicNames.CHECKPOINTS);
    long checkpointUntilMs = getUntilMs();
    for (String name : names) {
      PlannedTopic plan = planTopic(selectSource(stores, name, getUntilMs()), null, getUntilMs());
      plans.add(plan);
      checkpointUntilMs = Math.min(checkpointUntilMs, findCheckpointUntilMs(plan));
      // The controllers refuse a compacted topic without its snapshots.
      if (plan.source().topic().config().isCompacted()) {
        plan.source()
            .findSnapshots()
            .ifPresent(source -> plans.add(planTopic(source, plan, getUntilMs())));
      }
    }
    if (hasCheckpoints) {
      RestoreSource source = selectSource(stores, TopicNames.CHECKPOINTS, checkpointUntilMs);
      plans.add(planTopic(source, null, checkpointUntilMs));
    }
    for (long topicId : topicIds) {
      if (plans.stream().noneMatch(plan -> plan.source().topic().topicId() == topicId)) {
        throw new CommandException("--topic-id %d selects no restored topic".formatted(topicId));
      }
    }
    long lastTimeMs = findLastTimeMs(plans);
    List<RestoredTopic> topics =
        plans.stream().map(plan -> createTopic(stores, plan, lastTimeMs)).toList();
    int highestLogId =
        stores.stream().mapToInt(LogIdMarkers::readHighestLogId).reduce(0, Math::max);
    // Controllers of an earlier release refuse the field.
    boolean acceptsLogId = connection.fetchStatus().clusterVersion() >= ClusterVersion.RELEASE_1_3;
    connection.sendChange(
        new AdminRequest.RestoreArchive(
            topics, change.isPreview(), acceptsLogId ? highestLogId : 0),
        effects,
        output);
    if (!change.isPreview()) {
      waitUntilActive(connection);
      printCompletion(listPositionsPastEnd(connection, topics));
    }
  }

  private long findCheckpointUntilMs(PlannedTopic plan) {
    return plan.logs().parallelStream()
        .map(PlannedLog::archive)
        .filter(Objects::nonNull)
        .mapToLong(archive -> RestorePlanner.findCheckpointUntilMs(archive, getUntilMs()))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private long getUntilMs() {
    return endTime == null ? Long.MAX_VALUE : Math.max(1, endTime.toEpochMilli());
  }

  /** Returns the names of the selected topics, without those of snapshots. */
  private Set<String> listNames(List<ObjectStore> stores) {
    var names = new TreeSet<String>();
    for (ObjectStore store : stores) {
      List<String> storedNames = StoredTopic.listNames(store);
      if (storedNames.isEmpty()) {
        throw new CommandException("the archive at %s has no topic".formatted(store.getUrl()));
      }
      storedNames.stream()
          .filter(name -> !TopicNames.isSnapshotTopic(name))
          .filter(
              name ->
                  name.equals(TopicNames.CHECKPOINTS)
                      ? !omitsCheckpoints
                      : topicNames.isEmpty() || topicNames.contains(name))
          .forEach(names::add);
    }
    for (String name : topicNames) {
      if (!names.contains(name)) {
        throw new CommandException("the archive has no topic '%s'".formatted(name));
      }
    }
    return names;
  }

  private RestoreSource selectSource(List<ObjectStore> stores, String name, long untilMs) {
    List<RestoreSource> sources = RestoreSource.listSources(stores, name);
    if (sources.isEmpty()) {
      throw new CommandException("the archive has no settings of topic '%s'".formatted(name));
    }
    List<RestoreSource> chosen =
        sources.stream().filter(source -> topicIds.contains(source.topic().topicId())).toList();
    RestoreSource selected =
        RestoreSource.selectSource(chosen.isEmpty() ? sources : chosen, untilMs);
    List<Long> ids = sources.stream().map(source -> source.topic().topicId()).distinct().toList();
    if (ids.size() > 1) {
      effects.add(
          "The name %s has had the topic ids %s, the latest first. This restores %d; see --topic-id."
              .formatted(name, ids, selected.topic().topicId()));
    }
    return selectArchive(selected, sources, untilMs);
  }

  /** Chooses among the archives between which the topic of {@code newest} has moved. */
  private RestoreSource selectArchive(
      RestoreSource newest, List<RestoreSource> sources, long untilMs) {
    List<RestoreSource> archives =
        sources.subList(sources.indexOf(newest), sources.size()).stream()
            .filter(source -> source.topic().topicId() == newest.topic().topicId())
            .toList();
    return archives.stream()
        .filter(source -> source.hasAnyHistory(historyIds))
        .findFirst()
        .orElseGet(() -> RestoreSource.selectArchive(archives, untilMs));
  }

  /** {@code compacted} is null unless {@code source} has its snapshots. */
  private PlannedTopic planTopic(
      RestoreSource source, @Nullable PlannedTopic compacted, long untilMs) {
    long endHash = ArchiveGrowth.hashEnds(source.store(), source.topic());
    var logs = new ArrayList<PlannedLog>();
    new OrderedPrefetcher<>(
            IntStream.range(0, source.topic().logIds().size())
                .<Supplier<PlannedLog>>mapToObj(
                    index -> () -> planLog(source, index, compacted, untilMs))
                .iterator(),
            executor,
            THREAD_COUNT)
        .forEachRemaining(logs::add);
    effects.addAll(describeTopic(source.topic(), logs));
    return new PlannedTopic(source, endHash, logs);
  }

  private PlannedLog planLog(
      RestoreSource source, int index, @Nullable PlannedTopic compacted, long untilMs) {
    LogLocation location = source.locateLog(index);
    ArchivedLog archive =
        HistorySelector.hasHistory(source.store(), location)
            ? selectHistory(source.store(), location)
            : null;
    boolean isOfCheckpoints = location.topic().equals(TopicNames.CHECKPOINTS);
    String omission =
        isOfCheckpoints ? "pass --without-checkpoints" : "omit the topic with --topic";
    RestoredTopic.RestoredLog log = RestorePlanner.ABSENT_LOG;
    try {
      if (compacted != null) {
        log = planSnapshotLog(archive, compacted, index);
      } else if (archive != null) {
        log = RestorePlanner.planLog(archive, untilMs);
        if (isOfCheckpoints) {
          RestorePlanner.checkCheckpoints(archive, log, source.topic().getFirstOffset());
        }
      }
    } catch (ArchiveIntegrityException e) {
      throw new CommandException(
          e.getMessage() + "; repair it, or give up its entries with an earlier --until");
    } catch (IllegalArgumentException e) {
      throw new CommandException(
          e.getMessage() + (endTime == null ? "; " : "; choose another --until, or ") + omission);
    }
    long lastOffset = log.end().offset() - 1;
    return new PlannedLog(
        archive,
        log,
        archive == null || lastOffset < 0
            ? 0
            : RestorePlanner.readEntry(archive, lastOffset).getTimestampMs());
  }

  private RestoredTopic.RestoredLog planSnapshotLog(
      @Nullable ArchivedLog snapshots, PlannedTopic compacted, int index) {
    PlannedLog plan = compacted.logs().get(index);
    return plan.archive() == null
        ? RestorePlanner.ABSENT_LOG
        : new SnapshotRestorePlanner(plan.archive(), plan.log(), compacted.source().topic())
            .planLog(snapshots, getUntilMs());
  }

  /** Returns the last time at which the restored state is known to have been current. */
  private long findLastTimeMs(List<PlannedTopic> plans) {
    long timeMs = 0;
    for (PlannedTopic plan : plans) {
      timeMs = Math.max(timeMs, plan.source().topic().archive().timeMs());
      timeMs = plan.logs().stream().mapToLong(PlannedLog::lastTimeMs).reduce(timeMs, Math::max);
    }
    return Math.min(timeMs, getUntilMs());
  }

  private RestoredTopic createTopic(List<ObjectStore> stores, PlannedTopic plan, long lastTimeMs) {
    String url = plan.source().store().getUrl();
    var archive = new ArchiveSettings(url, plan.endHash(), lastTimeMs, List.of(), List.of(), false);
    return new RestoredTopic(
        url,
        applyOverrides(plan.source().readSettings(stores, getUntilMs())).withArchive(archive),
        plan.logs().stream().map(PlannedLog::log).toList());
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
  private void waitUntilActive(ConnectionOptions connection) throws InterruptedException {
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
      Thread.sleep(pollIntervalMs);
    }
  }

  private @Nullable String findWaitReason(AdminClient admin) {
    List<LogStatus> waiting;
    try {
      ClusterStatus status = admin.fetchStatus();
      pollIntervalMs = status.computePollIntervalMs(POLL_INTERVAL.toMillis());
      waiting = status.logs().stream().filter(log -> !log.active()).toList();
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
