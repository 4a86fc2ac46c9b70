package io.chainlog.replication.dedup;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.LogArchive;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StoredEntry;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Looks a request up in this replica and, if that cannot decide it or its disk is late, in the
 * other holders.
 *
 * <p>Each answer names the offsets at which the entry may still be, and the lookup intersects them.
 * The request is absent only once the answers together exclude every offset that was committed when
 * the lookup began. What the replica has copied since then excludes nothing until it is searched.
 */
public final class RequestLocator {
  private static final long ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final long LOCAL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long BUSY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The lookups for which one check asks the holders. An overloaded disk must not overload them.
   */
  private static final int MAX_ATTEMPTS_PER_CHECK = 256;

  // A hedge asks the holders before the own disk has answered. A few suffice to get an append past
  // a stalled disk, whose sync then shows the stall. More would spread a busy head's load.
  private static final int MAX_HEDGES_PER_CHECK = 2;
  private static final int MAX_HEDGE_COUNT = 8;

  private final LogStore log;
  private final HolderDirectory holders;
  private final LogArchive archive;
  private final Scheduler scheduler;
  private final Map<Long, Lookup> lookups = new LinkedHashMap<>();

  // Each lookup is in one of these, oldest first: the second once it has asked the holders.
  private final Set<Lookup> localLookups = new LinkedHashSet<>();
  private final Set<Lookup> remoteLookups = new LinkedHashSet<>();

  private boolean checkScheduled;
  private long lastLookupId;
  private long lastOwnResultNanos;

  RequestLocator(LogStore log, HolderDirectory holders, LogArchive archive, Scheduler scheduler) {
    this.log = log;
    this.holders = holders;
    this.archive = archive;
    this.scheduler = scheduler;
    // A replica that was deleted and created again must not accept its predecessor's replies.
    this.lastLookupId = scheduler.getMonotonicNanos();
    this.lastOwnResultNanos = scheduler.getMonotonicNanos();
  }

  /**
   * Like {@link LogStore#findRequest}. It is {@code Undetermined} once the holders have been asked
   * for 2 s without an answer.
   *
   * @param comparedBytes how many bytes of the stored batch, from the request's entry on, the
   *     caller reads. A holder sends only the entries that fit without their extensions. If it is
   *     0, the archive is not searched, so a new append never waits for it.
   */
  public void findRequest(
      byte[] clientId, long requestId, int comparedBytes, Consumer<LookupResult> callback) {
    var lookup =
        new Lookup(
            ++lastLookupId, clientId, requestId, comparedBytes, log.getCommitOffset(), callback);
    lookups.put(lookup.lookupId, lookup);
    localLookups.add(lookup);
    lookup.searchOwnLog();
    scheduleCheck();
  }

  void handleReply(PeerMessage.LookupReply reply) {
    Lookup lookup = lookups.get(reply.lookupId());
    if (lookup == null || !log.containsPosition(reply.commitPosition())) {
      return;
    }
    RecordBatch entry = reply.entry();
    lookup.addResult(
        entry == null
            ? new LookupResult.Undetermined(
                reply.committed(), reply.possibleRanges(), reply.undecidable())
            : new LookupResult.Found(
                new StoredEntry(entry.getFirstOffset(), entry, RecordBatch.HEADER_BYTES)));
  }

  private void scheduleCheck() {
    if (!checkScheduled && !lookups.isEmpty()) {
      checkScheduled = true;
      long dueNanos = scheduler.getMonotonicNanos() + LOCAL_TIMEOUT_NANOS;
      scheduler.schedule(LOCAL_TIMEOUT_NANOS, () -> repeatLateLookups(dueNanos));
    }
  }

  private void repeatLateLookups(long dueNanos) {
    checkScheduled = false;
    long nowNanos = scheduler.getMonotonicNanos();
    // A disk that completes other lookups is not stalled, and results wait behind a late thread.
    boolean isBusy =
        nowNanos - lastOwnResultNanos < LOCAL_TIMEOUT_NANOS
            || nowNanos - dueNanos >= LOCAL_TIMEOUT_NANOS;
    long extensionNanos = isBusy ? BUSY_TIMEOUT_NANOS : 0;
    long hedgeCount = remoteLookups.stream().filter(lookup -> lookup.searchingOwnLog).count();
    Stream<Lookup> hedges =
        localLookups.stream()
            .limit(Math.clamp(MAX_HEDGE_COUNT - hedgeCount, 0, MAX_HEDGES_PER_CHECK));
    Stream.concat(hedges, remoteLookups.stream())
        .filter(
            lookup ->
                nowNanos - lookup.deadlineNanos >= (lookup.searchingOwnLog ? extensionNanos : 0))
        .limit(MAX_ATTEMPTS_PER_CHECK)
        .toList()
        .forEach(Lookup::repeatLookup);
    scheduleCheck();
  }

  private final class Lookup {
    final long lookupId;
    private final byte[] clientId;
    private final long requestId;
    private final int comparedBytes;
    private final long commitOffset;
    private final Consumer<LookupResult> callback;
    private List<OffsetRange> possibleRanges = List.of(new OffsetRange(0, Long.MAX_VALUE));
    private boolean committed;
    private boolean undecidable;
    private int attemptCount;
    private boolean searchingOwnLog;
    long deadlineNanos = scheduler.getMonotonicNanos() + LOCAL_TIMEOUT_NANOS;

    Lookup(
        long lookupId,
        byte[] clientId,
        long requestId,
        int comparedBytes,
        long commitOffset,
        Consumer<LookupResult> callback) {
      this.lookupId = lookupId;
      this.clientId = clientId;
      this.requestId = requestId;
      this.comparedBytes = comparedBytes;
      this.commitOffset = commitOffset;
      this.callback = callback;
    }

    void searchOwnLog() {
      searchingOwnLog = true;
      log.findRequest(
          clientId,
          requestId,
          result -> {
            searchingOwnLog = false;
            lastOwnResultNanos = scheduler.getMonotonicNanos();
            addResult(result);
            if (attemptCount == 0 && lookups.containsKey(lookupId)) {
              askHolders();
            }
          });
    }

    private void askHolders() {
      attemptCount++;
      localLookups.remove(this);
      remoteLookups.add(this);
      var message =
          new PeerMessage.Lookup(
              log.getLogId(), holders.getEpoch(), lookupId, clientId, requestId, comparedBytes);
      for (NodeIdentity holder : holders.listHolders()) {
        holders.sendMessage(holder, message);
      }
      deadlineNanos = scheduler.getMonotonicNanos() + ATTEMPT_NANOS;
    }

    void addResult(LookupResult result) {
      if (!(result instanceof LookupResult.Undetermined partial)) {
        finishLookup(result);
        return;
      }
      committed |= partial.committed();
      undecidable |= partial.undecidable();
      possibleRanges = OffsetRanges.intersectRanges(possibleRanges, partial.possibleRanges());
      if (committed && possibleRanges.isEmpty()) {
        // A holder may have trimmed more than this node knows, and the archive is not searched for
        // that.
        if (searchingOwnLog && archive.isServed()) {
          return;
        }
        finishLookup(new LookupResult.Expired());
      } else if (!committed
          && possibleRanges.stream().allMatch(range -> range.fromOffset() >= commitOffset)) {
        finishLookup(undecidable ? new LookupResult.Undecidable() : new LookupResult.Absent());
      }
    }

    void repeatLookup() {
      if (attemptCount == MAX_ATTEMPT_COUNT) {
        finishLookup(new LookupResult.Undetermined(committed, possibleRanges, undecidable));
      } else if (lookups.containsKey(lookupId)) {
        if (!searchingOwnLog) {
          searchOwnLog();
        }
        askHolders();
      }
    }

    private void searchArchive() {
      archive.findExpiredRequest(
          clientId,
          requestId,
          result ->
              callback.accept(
                  result instanceof ArchiveResult.Success<LookupResult> success
                      ? success.value()
                      : new LookupResult.Undetermined(
                          /* committed= */ true,
                          OffsetRanges.createRanges(0, commitOffset),
                          /* undecidable= */ false)));
    }

    private void finishLookup(LookupResult result) {
      if (lookups.remove(lookupId) != null) {
        localLookups.remove(this);
        remoteLookups.remove(this);
        boolean isLost =
            result instanceof LookupResult.Found found
                && OffsetRanges.findRange(holders.getAcceptedLosses(), found.entry().offset())
                    != null;
        if (result instanceof LookupResult.Expired && comparedBytes > 0) {
          searchArchive();
        } else if (isLost
            && result instanceof LookupResult.Found found
            && holders.isInLostEnd(found.entry().offset())) {
          callback.accept(new LookupResult.Undecidable());
        } else {
          callback.accept(isLost ? new LookupResult.Expired() : result);
        }
      }
    }
  }
}
