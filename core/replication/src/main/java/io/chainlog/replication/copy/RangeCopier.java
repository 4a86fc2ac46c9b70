package io.chainlog.replication.copy;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.RateMeter;
import io.chainlog.replication.Ticks;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica's missing ranges from the other holders, those with the fewest holders first.
 * The ranges are committed and fixed, so the copy needs no active epoch, and the store's missing
 * ranges are all the state that it needs to resume after a crash.
 */
public final class RangeCopier {
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(16);

  /** The time that holders have to answer before the copy reports that it has no source. */
  private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Two streams copy the batch at their boundary twice, so only long streams are split. */
  private static final long MIN_SPLIT_BYTES = 32L * BulkPacer.CHUNK_BYTES;

  /**
   * Streams copy short, adjacent stripes. A data file with distant offsets would outlive its first
   * trimmed entry by most of the retention period.
   */
  private static final int STRIPES_PER_DATA_FILE = 4;

  private final CopyServices services;
  private final LogStore log;
  private final BulkPacer pacer;
  private final CopySources sources;
  private final ReadThroughLog readThroughLog;
  private final GapWriter gapWriter;
  private final ArchiveExtender archiveExtender;
  private final ArchiveEndFinder archiveEndFinder;
  private final HistoryCorrector historyCorrector;
  private final ArchiveCopier archiveCopier;
  private final ArchiveIdCopier archiveIdCopier;
  private final RateMeter copiedBytes;
  private final CopyLimiter limiter;
  private final List<CopyStream> streams = new ArrayList<>();

  /** Null while the replica has no role. */
  private @Nullable ChainConfiguration configuration;

  /** The missing ranges that streams copy at present. */
  private List<OffsetRange> selectedRanges = List.of();

  /** Null while there is nothing that this replica may copy. */
  private @Nullable CopyDeadline deadline;

  private long requiredBytesPerSecond;
  private long ticksWithoutSource;
  private long copiedEntryCount;
  private long lastFetchId;
  private long fetchTimeoutNanos = FETCH_TIMEOUT_NANOS;

  public RangeCopier(CopyServices services) {
    this.services = services;
    this.log = services.log();
    this.pacer = services.bulkPacer();
    this.sources =
        new CopySources(
            services.log(), services.messenger(), services.scheduler(), services.table());
    this.readThroughLog = new ReadThroughLog(services, sources);
    this.gapWriter = new GapWriter(services);
    this.historyCorrector = new HistoryCorrector(services);
    this.archiveCopier =
        new ArchiveCopier(
            services, historyCorrector, this::recordCopy, this::computeLimitWaitNanos);
    this.archiveIdCopier = new ArchiveIdCopier(services);
    this.archiveExtender = new ArchiveExtender(services);
    this.archiveEndFinder = new ArchiveEndFinder(services);
    this.copiedBytes = new RateMeter(services.scheduler().getMonotonicNanos());
    this.limiter = new CopyLimiter(services.scheduler().getMonotonicNanos());
  }

  public ArchiveExtender getArchiveExtender() {
    return archiveExtender;
  }

  public HistoryCorrector getHistoryCorrector() {
    return historyCorrector;
  }

  public @Nullable ArchiveEnd getArchiveEnd() {
    return configuration == null ? null : archiveEndFinder.getResult(configuration);
  }

  /** See {@link ReplicaReport#unreadableIdRanges}. */
  public List<OffsetRange> listUnreadableIdRanges() {
    return archiveIdCopier.listUnreadableRanges().stream()
        .limit(ReplicaReport.MAX_RANGE_COUNT)
        .toList();
  }

  public ReadThroughLog getReadThroughLog() {
    return readThroughLog;
  }

  public void setConfiguration(@Nullable ChainConfiguration configuration) {
    this.configuration = configuration;
    readThroughLog.setConfiguration(configuration);
    archiveCopier.setConfiguration(configuration);
    archiveIdCopier.setConfiguration(configuration);
    if (configuration == null) {
      ticksWithoutSource = 0;
      List.copyOf(streams).forEach(this::closeStream);
      updateDeadline(List.of());
    }
  }

  public void handleTick() {
    readThroughLog.expireReads();
    archiveExtender.handleTick();
    if (!log.hasDeduplicationState()) {
      // A copied or recovered gap does not show whether it replaces entries.
      OffsetRanges.intersectRanges(
              services.bounds().listSkippedRanges(),
              OffsetRanges.mergeRanges(
                  log.getGapRanges(), OffsetRanges.createRanges(0, log.getStartOffset())))
          .forEach(log::coverSkippedRange);
    }
    if (configuration != null
        && configuration.findMemberIndex(services.messenger().getIdentity()) == 0) {
      if (!archiveExtender.isPending()) {
        archiveEndFinder.handleTick(configuration);
      }
      if (!historyCorrector.isPending()) {
        gapWriter.executeLoss(configuration, archiveIdCopier.awaitsHighestIds());
      }
      if (ticksWithoutSource > 0) {
        gapWriter.rewriteLostGaps(configuration);
      }
    }
    List<OffsetRange> missingRanges = log.getMissingRanges();
    archiveCopier.handleTick(hasNoHolder());
    archiveIdCopier.handleTick();
    updateDeadline(missingRanges);
    if (configuration == null || (streams.isEmpty() && missingRanges.isEmpty())) {
      ticksWithoutSource = 0;
      return;
    }
    List.copyOf(streams).forEach(this::expireFetch);
    selectedRanges =
        sources.selectRarestRanges(
            OffsetRanges.subtractRanges(missingRanges, listRestrictedRanges(configuration)));
    boolean hasNoSource =
        selectedRanges.isEmpty()
            && streams.isEmpty()
            && listRestrictedRanges(configuration).isEmpty();
    ticksWithoutSource = hasNoSource ? ticksWithoutSource + 1 : 0;
    sources.refreshSources(configuration, selectedRanges.isEmpty());
    if (mayWriteCopies()) {
      assignStreams();
    }
  }

  public void handleRangeReport(NodeIdentity sender, PeerMessage.RangeReport report) {
    List<OffsetRange> missingRanges = log.getMissingRanges();
    if (configuration == null || missingRanges.isEmpty()) {
      return;
    }
    CopySources.Source source =
        sources.recordReport(sender, report, historyCorrector.findTrustedOffset(report));
    if (report.startOffset() > missingRanges.getFirst().fromOffset()
        && report.startOffset() <= source.commonOffset()) {
      services.destroyer().importSourceTrim(log, sender, report.startOffset());
    }
  }

  public void handleFetchReply(NodeIdentity sender, PeerMessage.FetchReply reply) {
    if (reply.fetchId() < 0) {
      readThroughLog.handleFetchReply(sender, reply);
      return;
    }
    CopyStream stream =
        streams.stream()
            .filter(
                candidate -> candidate.isWaitingFor(sender) && candidate.fetchId == reply.fetchId())
            .findFirst()
            .orElse(null);
    if (stream == null) {
      return;
    }
    stream.fetchId = CopyStream.NO_FETCH;
    fetchTimeoutNanos =
        Math.max(
            FETCH_TIMEOUT_NANOS,
            4 * (services.scheduler().getMonotonicNanos() - stream.fetchStartNanos));
    pacer.recordFetchReply(stream.fetchStartNanos, stream.fetchBytes, reply);
    CopySources.Source source = sources.findSource(sender);
    if (source != null && historyCorrector.isPending()) {
      historyCorrector.correctHistory(
          reply.batches().stream()
              .filter(batch -> batch.getEndOffset() <= source.commonOffset())
              .toList());
    }
    List<RecordBatch> batches =
        FetchVerifier.selectOwnBatches(log, source, stream.fromOffset, reply.batches());
    if (batches.isEmpty()) {
      sources.removeSource(sender);
      scheduleFetch(stream);
    } else {
      storeBatches(stream, batches);
    }
  }

  public CopyProgress createProgress() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    List<OffsetRange> missingRanges = log.getMissingRanges();
    long bytesPerSecond = copiedBytes.computeRatePerSecond(nowNanos);
    if (!missingRanges.isEmpty()) {
      bytesPerSecond =
          limiter.estimateRate(
              bytesPerSecond, services.table().getCopyLimitBytesPerSecond(), nowNanos);
    }
    long remainingBytes = estimateMissingBytes(missingRanges);
    return new CopyProgress(
        remainingBytes,
        copiedBytes.getTotal(),
        bytesPerSecond,
        missingRanges.isEmpty() ? findIdBlocker() : findBlocker(),
        deadline != null
            && deadline.isMissed(
                services.scheduler().getMonotonicNanos(), copiedBytes.getTotal(), remainingBytes));
  }

  /** Returns the holders whose recent reports offer none of the missing ranges. */
  public List<NodeIdentity> listComparedHolders() {
    return ticksWithoutSource == 0 ? List.of() : sources.listHoldersWithout(log.getMissingRanges());
  }

  private void updateDeadline(List<OffsetRange> missingRanges) {
    long rate = 0;
    if (configuration == null
        || missingRanges.isEmpty()
        || !listRestrictedRanges(configuration).isEmpty()) {
      deadline = null;
    } else {
      if (deadline == null) {
        deadline =
            new CopyDeadline(
                services.copyDeadlineNanos(),
                services.scheduler().getMonotonicNanos(),
                copiedBytes.getTotal());
      }
      rate =
          (long)
              deadline.computeMinBytesPerSecond(
                  services.scheduler().getMonotonicNanos(),
                  copiedBytes.getTotal(),
                  estimateMissingBytes(missingRanges));
    }
    pacer.addRequiredRate(rate - requiredBytesPerSecond);
    requiredBytesPerSecond = rate;
  }

  private boolean hasNoHolder() {
    return ticksWithoutSource * Ticks.TICK_NANOS >= SOURCE_TIMEOUT_NANOS;
  }

  /** The controllers count on the archive for request ids too, until the replica has tried it. */
  private CopyProgress.Blocker findIdBlocker() {
    return !log.hasDeduplicationState()
            && archiveIdCopier.needsIds()
            && !archiveIdCopier.hasUntriedRanges()
        ? CopyProgress.Blocker.NO_SOURCE
        : CopyProgress.Blocker.NONE;
  }

  private CopyProgress.Blocker findBlocker() {
    if (configuration == null) {
      return CopyProgress.Blocker.NO_ROLE;
    } else if (streams.isEmpty() && !listRestrictedRanges(configuration).isEmpty()) {
      return CopyProgress.Blocker.RESTRICTED;
    } else if (hasNoHolder()) {
      return archiveCopier.hasUntriedRanges() || archiveIdCopier.hasUntriedRanges()
          ? CopyProgress.Blocker.ARCHIVE
          : CopyProgress.Blocker.NO_SOURCE;
    } else if (services.store().isDiskFull()) {
      return CopyProgress.Blocker.DISK_FULL;
    } else if (computeLimitWaitNanos() > 0) {
      return CopyProgress.Blocker.COPY_LIMIT;
    } else if (streams.isEmpty() && !selectedRanges.isEmpty()) {
      return CopyProgress.Blocker.QUEUED;
    }
    return pacer.isCongested() ? CopyProgress.Blocker.PACED : CopyProgress.Blocker.NONE;
  }

  private List<OffsetRange> listRestrictedRanges(ChainConfiguration chain) {
    return OffsetRanges.createRanges(
        0, chain.repairs().getCopyStartOffset(services.messenger().getIdentity().nodeId()));
  }

  private void expireFetch(CopyStream stream) {
    NodeIdentity source = stream.source;
    if (source == null || !stream.isWaitingFor(source)) {
      return;
    }
    // The base timeout finds a faster source. Without one, a repeat would queue behind this reply.
    boolean isArriving =
        fetchTimeoutNanos > FETCH_TIMEOUT_NANOS
            && pacer.isReceivingFrom(source.nodeId(), fetchTimeoutNanos);
    boolean timedOut =
        !isArriving
            && services.scheduler().getMonotonicNanos() - stream.fetchStartNanos
                > fetchTimeoutNanos;
    if (timedOut || services.health().isDisconnected(source)) {
      stream.fetchId = CopyStream.NO_FETCH;
      sources.removeSource(source);
      // The timeout grows after all sources missed it, so that a slow link still makes progress.
      if (timedOut && selectSource(stream) == null) {
        fetchTimeoutNanos = Math.min(2 * fetchTimeoutNanos, MAX_FETCH_TIMEOUT_NANOS);
      }
      scheduleFetch(stream);
    }
  }

  /** Confines the streams to {@code selectedRanges}, and opens streams for the rest of those. */
  private void assignStreams() {
    List<OffsetRange> unassignedRanges = selectedRanges;
    for (CopyStream stream : streams) {
      OffsetRange range = OffsetRanges.findRange(selectedRanges, stream.fromOffset);
      stream.toOffset =
          range == null
              ? stream.fromOffset
              : Math.min(
                  Math.min(stream.toOffset, range.toOffset()), findStripeEnd(stream.fromOffset));
      unassignedRanges =
          OffsetRanges.subtractRanges(
              unassignedRanges, OffsetRanges.createRanges(stream.fromOffset, stream.toOffset));
    }
    for (OffsetRange range : unassignedRanges) {
      for (long offset = range.fromOffset();
          offset < range.toOffset();
          offset = findStripeEnd(offset)) {
        if (!openStream(offset, Math.min(findStripeEnd(offset), range.toOffset()))) {
          return;
        }
      }
    }
    CopyStream longest =
        streams.stream().max(Comparator.comparingLong(CopyStream::countEntries)).orElse(null);
    if (longest != null
        && longest.countEntries() > 1
        && longest.countEntries() * estimateEntryBytes() >= MIN_SPLIT_BYTES) {
      long middleOffset = longest.fromOffset + longest.countEntries() / 2;
      if (openStream(middleOffset, longest.toOffset)) {
        longest.toOffset = middleOffset;
      }
    }
  }

  /** The gap after a restore has trillions of offsets, and is one stripe. */
  private long findStripeEnd(long offset) {
    OffsetRange gap = OffsetRanges.findRange(services.bounds().listSkippedRanges(), offset);
    long stripeBytes = services.store().getDataFileBytes() / STRIPES_PER_DATA_FILE + 1;
    return gap != null ? gap.toOffset() : offset + Math.ceilDiv(stripeBytes, estimateEntryBytes());
  }

  private boolean openStream(long fromOffset, long toOffset) {
    // The first reply gives the entry size, and so the length of a stripe.
    if ((copiedEntryCount == 0 && !streams.isEmpty())
        || !pacer.acquireStream(streams.isEmpty(), services.memoryLimits().getCopyStreamCount())) {
      return false;
    }
    var stream = new CopyStream(fromOffset, toOffset);
    streams.add(stream);
    scheduleFetch(stream);
    return true;
  }

  private void closeStream(CopyStream stream) {
    if (streams.remove(stream)) {
      pacer.releaseStream();
    }
  }

  private boolean mayWriteCopies() {
    return !services.store().isDiskFull() && !services.yieldsDisk().getAsBoolean();
  }

  private long computeLimitWaitNanos() {
    return limiter.computeWaitNanos(
        services.table().getCopyLimitBytesPerSecond(), services.scheduler().getMonotonicNanos());
  }

  private void scheduleFetch(CopyStream stream) {
    long waitNanos = computeLimitWaitNanos();
    if (!streams.contains(stream) || stream.countEntries() <= 0 || !mayWriteCopies()) {
      closeStream(stream);
    } else if (waitNanos > 0) {
      // The limit may change during the wait.
      services
          .scheduler()
          .schedule(Math.min(waitNanos, Ticks.TICK_NANOS), () -> scheduleFetch(stream));
    } else {
      pacer.submitFetch(() -> sendFetch(stream));
    }
  }

  /** Returns the requested bytes, or 0 if the stream has closed. */
  private int sendFetch(CopyStream stream) {
    NodeIdentity source = selectSource(stream);
    if (configuration == null
        || source == null
        || !streams.contains(stream)
        || stream.countEntries() <= 0) {
      closeStream(stream);
      return 0;
    }
    stream.source = source;
    stream.fetchId = ++lastFetchId;
    stream.fetchStartNanos = services.scheduler().getMonotonicNanos();
    stream.fetchBytes = pacer.getFetchBytes();
    services
        .messenger()
        .sendMessage(
            source,
            new PeerMessage.Fetch(
                log.getLogId(),
                configuration.epoch(),
                stream.fetchId,
                stream.fromOffset,
                stream.toOffset,
                stream.fetchBytes,
                pacer.computeMaxFetchDelayMs()));
    pacer.recordFetch(stream.fetchStartNanos);
    return stream.fetchBytes;
  }

  private @Nullable NodeIdentity selectSource(CopyStream stream) {
    return configuration == null
        ? null
        : sources.selectSource(
            configuration,
            stream.fromOffset,
            holder -> streams.stream().filter(other -> other.isWaitingFor(holder)).count());
  }

  private void recordCopy(List<RecordBatch> batches) {
    long byteCount = RecordBatch.countBytes(batches);
    copiedBytes.addAmount(byteCount);
    batches.forEach(batch -> copiedEntryCount += batch.getEntryCount());
    limiter.recordCopy(
        byteCount,
        services.table().getCopyLimitBytesPerSecond(),
        services.scheduler().getMonotonicNanos());
  }

  private void storeBatches(CopyStream stream, List<RecordBatch> batches) {
    recordCopy(batches);
    log.fillBatches(
        batches,
        () -> {
          pacer.recordDiskUse();
          stream.fromOffset = batches.getLast().getEndOffset();
          scheduleFetch(stream);
        });
  }

  private long estimateMissingBytes(List<OffsetRange> missingRanges) {
    return missingRanges.isEmpty()
        ? 0
        : sources.estimateBytes(
            missingRanges, estimateEntryBytes(), services.bounds()::countEntries);
  }

  private long estimateEntryBytes() {
    if (copiedEntryCount > 0) {
      return Math.max(EntryFormat.HEADER_BYTES, copiedBytes.getTotal() / copiedEntryCount);
    }
    long heldEntryCount = OffsetRanges.countEntries(log.listEntryRanges(log.getEndOffset()));
    return Math.max(EntryFormat.HEADER_BYTES, log.getStoredBytes() / Math.max(1, heldEntryCount));
  }
}
