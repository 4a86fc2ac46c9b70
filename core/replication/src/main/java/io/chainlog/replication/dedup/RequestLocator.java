package io.chainlog.replication.dedup;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StoredEntry;
import io.chainlog.storage.index.RangeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Looks a request up in this replica and, if that cannot decide it, in the other holders.
 *
 * <p>Each answer names the offsets at which the entry may still be, and the lookup intersects them.
 * The request is absent only once the answers together exclude every offset that was committed when
 * the lookup began. What the replica has copied since then excludes nothing until it is searched.
 */
public final class RequestLocator {
  private static final long ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final LogStore log;
  private final HolderDirectory holders;
  private final Scheduler scheduler;
  private final Map<Long, Lookup> lookups = new HashMap<>();
  private long lastLookupId;

  RequestLocator(LogStore log, HolderDirectory holders, Scheduler scheduler) {
    this.log = log;
    this.holders = holders;
    this.scheduler = scheduler;
    // A replica that was deleted and created again must not accept its predecessor's replies.
    this.lastLookupId = scheduler.getMonotonicNanos();
  }

  /** Like {@link LogStore#findRequest}. It is {@code Undetermined} after 2 s without an answer. */
  public void findRequest(byte[] clientId, long requestId, Consumer<LookupResult> callback) {
    long commitOffset = log.getCommitOffset();
    log.findRequest(
        clientId,
        requestId,
        result -> {
          if (result instanceof LookupResult.Undetermined) {
            var lookup = new Lookup(++lastLookupId, clientId, requestId, commitOffset, callback);
            lookups.put(lookup.lookupId, lookup);
            lookup.addResult(result);
            lookup.askHolders();
          } else {
            callback.accept(result);
          }
        });
  }

  void handleReply(PeerMessage.LookupReply reply) {
    Lookup lookup = lookups.get(reply.lookupId());
    if (lookup == null || !log.containsPosition(reply.commitPosition())) {
      return;
    }
    RecordBatch entry = reply.entry();
    lookup.addResult(
        entry == null
            ? new LookupResult.Undetermined(reply.committed(), reply.possibleRanges())
            : new LookupResult.Found(
                new StoredEntry(entry.getFirstOffset(), entry, RecordBatch.HEADER_BYTES)));
  }

  private final class Lookup {
    final long lookupId;
    private final byte[] clientId;
    private final long requestId;
    private final long commitOffset;
    private final Consumer<LookupResult> callback;
    private List<OffsetRange> possibleRanges = List.of(new OffsetRange(0, Long.MAX_VALUE));
    private boolean committed;
    private int attemptCount;

    Lookup(
        long lookupId,
        byte[] clientId,
        long requestId,
        long commitOffset,
        Consumer<LookupResult> callback) {
      this.lookupId = lookupId;
      this.clientId = clientId;
      this.requestId = requestId;
      this.commitOffset = commitOffset;
      this.callback = callback;
    }

    void askHolders() {
      var message =
          new PeerMessage.Lookup(log.getLogId(), holders.getEpoch(), lookupId, clientId, requestId);
      for (NodeIdentity holder : holders.listHolders()) {
        holders.sendMessage(holder, message);
      }
      scheduler.schedule(ATTEMPT_NANOS, this::repeatLookup);
    }

    void addResult(LookupResult result) {
      if (!(result instanceof LookupResult.Undetermined partial)) {
        finishLookup(result);
        return;
      }
      committed |= partial.committed();
      possibleRanges = RangeSet.intersectRanges(possibleRanges, partial.possibleRanges());
      if (committed && possibleRanges.isEmpty()) {
        finishLookup(new LookupResult.Expired());
      } else if (!committed
          && possibleRanges.stream().allMatch(range -> range.fromOffset() >= commitOffset)) {
        finishLookup(new LookupResult.Absent());
      }
    }

    private void repeatLookup() {
      if (++attemptCount == MAX_ATTEMPT_COUNT) {
        finishLookup(new LookupResult.Undetermined(committed, possibleRanges));
      } else if (lookups.containsKey(lookupId)) {
        log.findRequest(clientId, requestId, this::addResult);
        askHolders();
      }
    }

    private void finishLookup(LookupResult result) {
      if (lookups.remove(lookupId) != null) {
        callback.accept(result);
      }
    }
  }
}
