package io.chainlog.cli.admin;

import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.read.ArchiveGrowth;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.archive.upload.LogExpiry;
import io.chainlog.archiver.Archiver;
import io.chainlog.archiver.ObjectStores;
import io.chainlog.cli.support.ArchiveOptions;
import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.TextTable;
import io.chainlog.cli.support.UsageException;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.admin.ClusterStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code chainlog archive}. */
@Command(description = "Upload topics to object storage, inspect the archive, and restore from it.")
public final class ArchiveCommand {
  record LogProgress(
      String topic,
      int log,
      String url,
      long historyId,
      long trimOffset,
      long archivedOffset,
      long commitOffset,
      long lagMs,
      boolean confirmed,
      String failure) {}

  @Command(
      name = "run",
      description = "Archive every topic that has an archive. Any number of archivers may run.")
  void runArchiver(
      @Option(
              names = "--interval",
              paramLabel = "DURATION",
              defaultValue = "15s",
              description = "About how long an entry waits for its upload. Default: 15s.")
          Duration interval,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    if (interval.toMillis() < 100) {
      throw new UsageException("--interval must be at least 100ms");
    }
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    new Archiver(connection.createClientOptions().setThreadCount(threadCount).build(), interval)
        // The launcher waits for this line, which no log level hides.
        .runArchiver(() -> System.err.println("The archiver has started."));
  }

  @Command(
      name = "status",
      description = "Show how far each log is archived. Exits 0 only if no upload fails.")
  void printStatus(@Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    var logs = new ArrayList<LogProgress>();
    var table = new TextTable("LOG", "ARCHIVED", "COMMITTED", "LAG", "STATE", "URL");
    for (ArchiveStatus archive : connection.fetchStatus().archives()) {
      String topic = archive.topic().name();
      String url = archive.topic().archive().url();
      for (ArchivedLogStatus log : archive.logs()) {
        logs.add(
            new LogProgress(
                topic,
                log.log(),
                url,
                log.historyId(),
                log.trimOffset(),
                log.archivedOffset(),
                log.commitOffset(),
                log.lagMs(),
                log.confirmed(),
                log.failure()));
        table.addRow(
            topic + "/" + log.log(),
            log.archivedOffset(),
            log.commitOffset(),
            log.lagMs() / 1000 + " s",
            archive.topic().archive().readOnly()
                ? "read-only"
                : !log.failure().isEmpty()
                    ? "failing"
                    : log.confirmed() ? "ok" : "awaiting an archiver",
            url);
      }
    }
    output.printResults(
        logs,
        () ->
            logs.isEmpty()
                ? List.of("No topic has an archive. See chainlog topic set-archive.")
                : table.formatLines());
    List<LogProgress> failing = logs.stream().filter(log -> !log.failure().isEmpty()).toList();
    if (!failing.isEmpty()) {
      LogProgress first = failing.getFirst();
      throw new CommandException(
          "%d of %d logs cannot be archived; %s/%d: %s"
              .formatted(failing.size(), logs.size(), first.topic(), first.log(), first.failure()));
    }
  }

  @Command(
      name = "verify",
      description = "Read every object, and name those that are missing, damaged or foreign.")
  void verifyArchive(
      @Parameters(
              paramLabel = "URL",
              arity = "0..1",
              converter = ArchiveOptions.Url.class,
              description =
                  "Needs no cluster. Default: the cluster's archives, which must also reach its archived offsets.")
          @Nullable String url,
      @Mixin ArchiveVerification verification,
      @Mixin ConnectionOptions connection) {
    if (url == null) {
      verification.verifyCluster(connection.fetchStatus().archives());
    } else {
      verification.verifyStore(ObjectStores.openStore(url));
    }
  }

  @Command(
      name = "restore",
      description = "Restore the archived topics and checkpoints into an empty cluster.")
  void restoreArchive(
      @Parameters(
              paramLabel = "URL",
              arity = "1..*",
              converter = ArchiveOptions.Url.class,
              description = "Every archive of the former cluster.")
          List<String> urls,
      @Mixin ArchiveRestoreCommand restore,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    restore.restoreCluster(urls, connection);
  }

  @Command(
      name = "resume",
      description = "Let a restored cluster write to its archive. Never do this in a drill.")
  void resumeArchive(
      @Option(
              names = "--hide-later-uploads",
              description = "Give up what the former cluster has uploaded since the restore.")
          boolean hidesLaterUploads,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    ClusterStatus status = connection.fetchStatus();
    var effects = new ArrayList<String>();
    for (ArchiveStatus archive : status.archives()) {
      if (archive.topic().archive().readOnly()) {
        effects.addAll(describeLaterUploads(archive, status.clusterId()));
      }
    }
    if (!effects.isEmpty() && !hidesLaterUploads) {
      throw new CommandException(
          "the archive has grown since the restore: %s Stop the former cluster's archivers, and restore again; or pass --hide-later-uploads, after which only read --archive --history has them"
              .formatted(effects.getFirst()));
    }
    connection.sendChange(new AdminRequest.ResumeArchive(change.isPreview()), effects, output);
  }

  /** A backlog is older than the restore, so its timestamps do not show it. */
  private static List<String> describeLaterUploads(ArchiveStatus archive, long clusterId) {
    TopicDescriptor topic = archive.topic();
    ObjectStore store = ObjectStores.openStore(topic.archive().url());
    long endHash = ArchiveGrowth.hashEnds(store, topic);
    boolean hasGrown =
        ArchiveSettings.computeRestoredId(endHash, clusterId) != topic.archive().archiveId();
    return !hasGrown
        ? List.of()
        : archive.logs().parallelStream()
            .flatMap(log -> describeHiddenEntries(store, topic, log).stream())
            .toList();
  }

  private static Optional<String> describeHiddenEntries(
      ObjectStore store, TopicDescriptor topic, ArchivedLogStatus log) {
    var location = new LogLocation(topic.name(), topic.topicId(), log.log());
    List<ChainEnd> ends = ArchiveGrowth.listEnds(store, location);
    if (ends.stream().anyMatch(end -> end.timestampMs() > topic.archive().timeMs())) {
      throw new CommandException(
          "%s has entries of log %s from after the restore, so another cluster writes to it; restore again once that has stopped, or set another URL"
              .formatted(store.getUrl(), location));
    }
    return ends.stream()
        .map(ChainEnd::offset)
        .filter(offset -> offset > log.archivedOffset())
        .max(Comparator.naturalOrder())
        .map(
            offset ->
                "Log %s lacks the archived offsets %d to %d."
                    .formatted(location, log.archivedOffset(), offset));
  }

  @Command(
      name = "expire",
      description = "Delete the archived entries that are trimmed and older than a time.")
  void expireArchive(
      @Option(
              names = "--before",
              required = true,
              paramLabel = "TIME",
              description = "A time or an age, such as 400d.")
          Instant endTime,
      @Option(names = "--topic", paramLabel = "TOPIC", description = "Default: all.")
          @Nullable String topicName,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    List<ArchiveStatus> archives =
        ArchiveVerification.selectArchives(connection.fetchStatus().archives(), topicName);
    var failures = new ArrayList<String>();
    for (ArchiveStatus archive : archives) {
      try {
        expireTopic(archive, endTime, change, connection, output);
      } catch (ArchiveIntegrityException | ObjectStoreException | IllegalArgumentException e) {
        failures.add(
            "topic %s has not expired: %s".formatted(archive.topic().name(), e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new CommandException(String.join("; ", failures));
    }
  }

  private static void expireTopic(
      ArchiveStatus archive,
      Instant endTime,
      ChangeOptions change,
      ConnectionOptions connection,
      OutputOptions output) {
    TopicDescriptor topic = archive.topic();
    if (topic.archive().readOnly()) {
      throw new CommandException(
          "this cluster was restored from %s and only reads it".formatted(topic.archive().url()));
    }
    ObjectStore store = ObjectStores.openStore(topic.archive().url());
    List<LogExpiry> logs =
        archive.logs().parallelStream()
            .map(log -> LogExpiry.planExpiry(store, topic, log, endTime.toEpochMilli()))
            .toList();
    List<Long> offsets = logs.stream().map(LogExpiry::getOffset).toList();
    List<String> effects = CheckpointEffects.describeExpiry(connection, topic.name(), offsets);
    if (!change.isPreview()) {
      logs.parallelStream().forEach(LogExpiry::keepRequestIds);
    }
    connection.sendChange(
        new AdminRequest.ExpireArchive(
            topic.name(), topic.archive().archiveId(), offsets, change.isPreview()),
        effects,
        output);
    if (!change.isPreview()) {
      long objectCount = logs.stream().mapToLong(LogExpiry::deleteObjects).sum();
      System.err.printf("Deleted %d objects of topic %s.%n", objectCount, topic.name());
    }
  }
}
