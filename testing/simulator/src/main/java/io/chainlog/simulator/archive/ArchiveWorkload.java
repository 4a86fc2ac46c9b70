package io.chainlog.simulator.archive;

import static java.util.Objects.requireNonNull;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.read.RestorePlanner;
import io.chainlog.archive.read.RestoreSource;
import io.chainlog.archive.read.SnapshotRestorePlanner;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.upload.LogExpiry;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.RestoredTopic;
import io.chainlog.protocol.TopicNames;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Archives the topic with one to three archivers, which are killed and paused, while the store
 * fails and an operator trims as far as the controllers allow.
 */
public final class ArchiveWorkload implements AutoCloseable {
  private static final String URL = "s3://simulated";
  private static final long CHECK_INTERVAL_NANOS = EventLoop.convertMillis(20);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final ObjectStore store;
  private final TrimmedEntriesAreArchived invariant;
  private final List<SimulatedArchiver> archivers = new ArrayList<>();
  private FaultyObjectStore.StoreFaults storeFaults = FaultyObjectStore.StoreFaults.NONE;
  private @Nullable Operator operator;
  private @Nullable ArchiveStatus status;

  /** That of the topic, and of its snapshot topic if it is compacted. */
  private List<ArchiveStatus> statuses = List.of();

  private @Nullable ReadOnlyArchiveIsUnchanged readOnlyInvariant;
  private boolean isArchiving = true;
  private long nextRepairNanos;
  private boolean isEnabled;
  private boolean hasFaults;
  private boolean damagesObjects = true;
  private boolean hasInjectedDamage;
  private boolean isRemoving;
  private boolean isTrimming = true;
  private boolean isCompacted;
  private boolean isClosed;

  public ArchiveWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    store = cluster.getBucket().getStore();
    invariant = new TrimmedEntriesAreArchived(store);
  }

  /** Must precede the first trim, which must wait for {@link #isEnabled}. */
  public void startArchiving(Operator operator) {
    this.operator = operator;
    for (int index = loop.getRandom().nextInt(1, 4); index > 0; index--) {
      var archiver =
          new SimulatedArchiver(
              cluster,
              operator,
              "archiver" + index,
              waiter -> new FaultyObjectStore(loop, store, waiter, () -> storeFaults));
      archivers.add(archiver);
      repeatAction(100, () -> requestStatus(archiver));
    }
    hasFaults = true;
    repeatAction(500, this::updateSettings);
    repeatAction(700, this::injectFault);
    repeatAction(300, this::requestTrim);
    checkTrims();
  }

  /** The compactors then trim the logs, and the nodes serve nothing from the archive. */
  public void expectCompactedTopic() {
    isCompacted = true;
    isTrimming = false;
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  /** A damaged object waits for the operator. All other faults go on. */
  public void stopDamagingObjects() {
    damagesObjects = false;
  }

  public void setTrimming(boolean value) {
    isTrimming = value;
  }

  /** Kills the archivers. They stay down until {@link #planRestore}. */
  public void stopArchiving() {
    isArchiving = false;
    archivers.forEach(SimulatedArchiver::killProcess);
  }

  /**
   * Plans the restore of the entries from before {@code untilMs}, and removes all later ones from
   * the reference logs. The store must then not change before {@link #resumeArchive}.
   */
  public AdminRequest planRestore(long untilMs) {
    TopicDescriptor topic = readSettings(Operator.TOPIC, untilMs);
    var logs = new ArrayList<RestoredTopic.RestoredLog>();
    for (int index = 0; index < topic.logIds().size(); index++) {
      logs.add(RestorePlanner.planLog(selectHistory(topic, index), untilMs));
      RestoredTopic.RestoredLog log = logs.getLast();
      long endOffset =
          Math.max(
              log.end().offset(),
              log.startOffset() > topic.getFirstOffset() ? log.startOffset() : 0);
      ReferenceLog reference = cluster.getChecker().getLog(topic.logIds().get(index));
      CommittedEntry next = reference.findEntryAtOrAfter(endOffset);
      if (next != null
          && next.offset() < requireNonNull(status).logs().get(index).archivedOffset()
          && next.batch().getTimestampMs() < untilMs) {
        throw new PromiseViolationError("P1", "the restore omits the archived " + next);
      }
      reference.recordRestore(log.startOffset(), endOffset);
    }
    var topics = new ArrayList<>(List.of(new RestoredTopic(URL, topic, logs)));
    if (isCompacted) {
      topics.add(planSnapshotRestore(topic, logs, untilMs));
    }
    readOnlyInvariant = new ReadOnlyArchiveIsUnchanged(store);
    archivers.forEach(SimulatedArchiver::replaceClient);
    isArchiving = true;
    return new AdminRequest.RestoreArchive(topics, false, 0);
  }

  private TopicDescriptor readSettings(String name, long untilMs) {
    return RestoreSource.selectSource(RestoreSource.listSources(List.of(store), name), untilMs)
        .readSettings(List.of(store), untilMs);
  }

  private ArchivedLog selectHistory(TopicDescriptor topic, int logIndex) {
    var location = new LogLocation(topic.name(), topic.topicId(), logIndex);
    return HistorySelector.selectHistory(store, location, Set.of());
  }

  private RestoredTopic planSnapshotRestore(
      TopicDescriptor compacted, List<RestoredTopic.RestoredLog> compactedLogs, long untilMs) {
    TopicDescriptor topic = readSettings(TopicNames.formatSnapshotTopic(Operator.TOPIC), untilMs);
    var logs = new ArrayList<RestoredTopic.RestoredLog>();
    for (int index = 0; index < compactedLogs.size(); index++) {
      RestoredTopic.RestoredLog log =
          new SnapshotRestorePlanner(
                  selectHistory(compacted, index), compactedLogs.get(index), compacted)
              .planLog(selectHistory(topic, index), untilMs);
      logs.add(log);
      cluster
          .getChecker()
          .getLog(topic.logIds().get(index))
          .recordRestore(log.startOffset(), log.end().offset());
    }
    return new RestoredTopic(URL, topic, logs);
  }

  public AdminRequest resumeArchive() {
    readOnlyInvariant = null;
    return new AdminRequest.ResumeArchive(false);
  }

  /**
   * Runs the steps of an expiry of the entries from before {@code beforeMs}.
   *
   * @param committer sends a request, and returns whether it has seen it succeed
   */
  public void expireEntries(long beforeMs, Predicate<AdminRequest> committer) {
    ArchiveStatus archive = requireNonNull(status);
    TopicDescriptor topic = archive.topic();
    List<LogExpiry> logs =
        archive.logs().stream()
            .map(log -> LogExpiry.planExpiry(store, topic, log, beforeMs))
            .toList();
    for (ArchivedLogStatus log : archive.logs()) {
      LogExpiry expiry = logs.get(log.log());
      ReferenceLog reference = getReferenceLog(archive, log);
      CommittedEntry last = reference.findEntryBefore(expiry.getOffset());
      if (last != null
          && last.offset() >= reference.getExpiredOffset()
          && last.batch().getTimestampMs() >= beforeMs) {
        throw new PromiseViolationError("P1", "the expiry includes the later " + last);
      }
      expiry.keepRequestIds();
      reference.recordExpiry(expiry.getOffset());
    }
    List<Long> offsets = logs.stream().map(LogExpiry::getOffset).toList();
    if (committer.test(
        new AdminRequest.ExpireArchive(
            topic.name(), topic.archive().archiveId(), offsets, false))) {
      logs.forEach(LogExpiry::deleteObjects);
    }
  }

  /** Opens the history that the last status shows. */
  public ArchivedLog openLog(int logIndex) {
    ArchiveStatus archive = requireNonNull(status);
    ArchivedLogStatus log = archive.logs().get(logIndex);
    return ArchivedLog.openHistory(store, locateLog(archive, log), log.historyId());
  }

  public void stopFaults() {
    hasFaults = false;
    setStoreFaults(FaultyObjectStore.StoreFaults.NONE);
  }

  /** Returns whether the last status shows every committed entry as archived. */
  public boolean isComplete() {
    return createProgressCondition().getAsBoolean();
  }

  /** Returns a condition that holds once the entries that are committed now are archived. */
  public BooleanSupplier createProgressCondition() {
    var offsets = new HashMap<ReferenceLog, Long>();
    for (ArchiveStatus archive : statuses) {
      archive.logs().stream()
          .map(log -> getReferenceLog(archive, log))
          .forEach(log -> offsets.put(log, log.getCommitOffset()));
    }
    return () ->
        !offsets.isEmpty() && statuses.stream().allMatch(archive -> hasReached(archive, offsets));
  }

  private boolean hasReached(ArchiveStatus archive, Map<ReferenceLog, Long> offsets) {
    return archive.logs().stream()
        .allMatch(
            log ->
                log.confirmed()
                    && log.failure().isEmpty()
                    && log.archivedOffset()
                        >= offsets.getOrDefault(getReferenceLog(archive, log), Long.MAX_VALUE));
  }

  /** Compares the complete archive with the reference logs. */
  public void checkArchive() {
    ArchiveStatus archive = requireNonNull(status);
    for (ArchivedLogStatus log : archive.logs()) {
      TrimmedEntriesAreArchived.checkScan(openLog(log.log()), getReferenceLog(archive, log));
    }
  }

  public void checkAndRemoveArchive() {
    checkArchive();
    isRemoving = true;
    setServed(false);
  }

  public boolean isRemoved() {
    return isRemoving && !isEnabled;
  }

  /** Ends the archivers' threads and timers. */
  @Override
  public void close() {
    isClosed = true;
    archivers.forEach(SimulatedArchiver::killProcess);
  }

  private void requestStatus(SimulatedArchiver archiver) {
    requireNonNull(operator)
        .sendRequest(
            new AdminRequest.GetStatus(Long.MAX_VALUE),
            response -> {
              if (response instanceof AdminResponse.Status(ClusterStatus received) && !isClosed) {
                status = received.archives().isEmpty() ? status : received.archives().getFirst();
                statuses = received.archives().isEmpty() ? statuses : received.archives();
                received.archives().forEach(this::recordConfirmations);
                if (isArchiving) {
                  archiver.handleStatus(received);
                }
              }
            });
  }

  private void recordConfirmations(ArchiveStatus archive) {
    archive.logs().stream()
        .filter(ArchivedLogStatus::confirmed)
        .map(log -> getReferenceLog(archive, log))
        .forEach(log -> log.recordConfirmedArchive(archive.topic().archive().archiveId()));
  }

  private void updateSettings() {
    if (isEnabled == isRemoving) {
      boolean enables = !isRemoving;
      requireNonNull(operator)
          .sendRequest(
              new AdminRequest.SetArchive(Operator.TOPIC, enables ? URL : "", false, false),
              response -> {
                isEnabled = response instanceof AdminResponse.Result ? enables : isEnabled;
                setServed(isEnabled && !isRemoving && !isCompacted);
              });
    } else if (isEnabled && status != null && loop.getNowNanos() >= nextRepairNanos) {
      statuses.stream()
          .flatMap(archive -> archive.logs().stream())
          .map(ArchivedLogStatus::failure)
          .filter(failure -> failure.startsWith("object "))
          .findFirst()
          .ifPresent(this::repairObject);
    }
  }

  /** No race between archivers may look like damage, because that needs an operator. */
  private void repairObject(String failure) {
    if (!hasInjectedDamage) {
      throw new AssertionError(
          "an archiver has reported a bad object in an intact store: " + failure);
    }
    nextRepairNanos = loop.getNowNanos() + EventLoop.convertMillis(10_000);
    requireNonNull(operator)
        .sendRequest(new AdminRequest.SetArchive(Operator.TOPIC, URL, true, false));
  }

  private void injectFault() {
    if (!hasFaults) {
      return;
    }
    SimulatedArchiver archiver = loop.drawElement(archivers);
    switch (loop.getRandom().nextInt(10)) {
      case 0, 1 -> archiver.killProcess();
      case 2, 3 -> archiver.pauseProcess(EventLoop.convertMillis(loop.drawLogUniform(10, 4000)));
      case 4 -> setStoreFaults(new FaultyObjectStore.StoreFaults(1, 0));
      case 5 -> setStoreFaults(new FaultyObjectStore.StoreFaults(0.05, 0));
      case 6 -> {
        setStoreFaults(new FaultyObjectStore.StoreFaults(0, damagesObjects ? 0.3 : 0));
        hasInjectedDamage |= damagesObjects;
      }
      default -> setStoreFaults(FaultyObjectStore.StoreFaults.NONE);
    }
  }

  /** Half of the outages leave the nodes' requests without an answer. */
  private void setStoreFaults(FaultyObjectStore.StoreFaults faults) {
    storeFaults = faults;
    cluster.getBucket().setFailureProbability(faults.failureProbability());
    cluster.getBucket().setStalled(faults.failureProbability() == 1 && loop.drawChance(0.5));
  }

  private void setServed(boolean isServed) {
    cluster
        .getChains()
        .forEach(
            chain -> cluster.getChecker().getLog(chain.logId()).setServedFromArchive(isServed));
  }

  private void requestTrim() {
    if (isEnabled && isTrimming && !isRemoving && status != null) {
      ArchivedLogStatus log = loop.drawElement(status.logs());
      long offset = loop.drawChance(0.5) ? log.archivedOffset() : log.commitOffset();
      requireNonNull(operator)
          .sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, log.log(), offset, false));
    }
  }

  private void checkTrims() {
    if (isRemoving || isClosed) {
      return;
    }
    if (readOnlyInvariant != null) {
      readOnlyInvariant.checkStore();
    }
    for (ArchiveStatus archive : statuses) {
      for (ArchivedLogStatus log : archive.logs()) {
        invariant.checkLog(locateLog(archive, log), getReferenceLog(archive, log));
      }
    }
    loop.schedule(CHECK_INTERVAL_NANOS, this::checkTrims);
  }

  private void repeatAction(int meanIntervalMs, Runnable action) {
    loop.schedule(
        EventLoop.convertMillis(loop.getRandom().nextInt(1, 2 * meanIntervalMs)),
        () -> {
          if (!isClosed) {
            action.run();
            repeatAction(meanIntervalMs, action);
          }
        });
  }

  private ReferenceLog getReferenceLog(ArchiveStatus archive, ArchivedLogStatus log) {
    return cluster.getChecker().getLog(archive.topic().logIds().get(log.log()));
  }

  private static LogLocation locateLog(ArchiveStatus archive, ArchivedLogStatus log) {
    return new LogLocation(archive.topic().name(), archive.topic().topicId(), log.log());
  }

  @Override
  public String toString() {
    return String.valueOf(status);
  }
}
