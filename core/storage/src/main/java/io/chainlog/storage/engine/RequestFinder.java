package io.chainlog.storage.engine;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StoredEntry;
import io.chainlog.storage.dedup.ClientQuery;
import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.RowTable;
import io.chainlog.storage.index.RangeSet;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the committed entry of a request. Unless the client index proves it absent, it checks the
 * hints in memory and then those in runs, each by reading its entry. Concurrent lookups share one
 * task.
 */
final class RequestFinder {
  private static final int MAX_TASK_COUNT = 4;
  private static final int MAX_LOOKUPS_PER_TASK = 256;

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final ClientFinder clientFinder;
  private final ArrayDeque<Lookup> waitingLookups = new ArrayDeque<>();
  private final EntryReader entryReader = new EntryReader();
  private int taskCount;

  /** The offset less the request id of the last match, which a repeated series has in common. */
  private long lastOffsetDifference;

  RequestFinder(StoreRuntime runtime, StoreState storeState, ClientFinder clientFinder) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.clientFinder = clientFinder;
  }

  /** Most retries are of recent entries, which a hint in memory finds without the client index. */
  void findRequest(
      SharedFileLog log, byte[] clientId, long requestId, Consumer<LookupResult> callback) {
    var offsets = new ArrayList<Long>(0);
    storeState.hints.findRecentOffsets(computeHintKey(log, clientId, requestId), offsets);
    if (offsets.isEmpty()) {
      searchIndex(log, clientId, requestId, callback);
      return;
    }
    Consumer<@Nullable StoredEntry> checker =
        entry -> {
          if (entry != null && isRequestedEntry(entry, clientId, requestId)) {
            callback.accept(new LookupResult.Found(entry));
          } else {
            searchIndex(log, clientId, requestId, callback);
          }
        };
    Runnable reader =
        () -> {
          if (isReadable(log, offsets.getLast())) {
            entryReader.readEntry(log, offsets.getLast(), checker);
          } else {
            checker.accept(null);
          }
        };
    runtime.scheduler().schedule(0, () -> log.runUnlessDeleted(reader));
  }

  private static boolean isReadable(SharedFileLog log, long offset) {
    return offset >= log.getStartOffset() && offset < log.getCommitOffset();
  }

  private static boolean isRequestedEntry(StoredEntry entry, byte[] clientId, long requestId) {
    byte[] bytes = entry.batch().getBytes();
    int idIndex = entry.entryIndex() + EntryFormat.HEADER_BYTES;
    int idEnd = EntryFormat.getPayloadIndex(bytes, entry.entryIndex());
    return EntryFormat.getRequestId(bytes, entry.entryIndex()) == requestId
        && Arrays.equals(bytes, idIndex, idEnd, clientId, 0, clientId.length);
  }

  private long computeHintKey(SharedFileLog log, byte[] clientId, long requestId) {
    long clientHash = storeState.clients.hashClientId(clientId, 0, clientId.length);
    return HintIndex.computeKey(log.getLogId(), clientHash, requestId);
  }

  private void searchIndex(
      SharedFileLog log, byte[] clientId, long requestId, Consumer<LookupResult> callback) {
    var query = new ClientQuery(log.state.clients, clientId, requestId);
    long commitOffset = log.getCommitOffset();
    Runnable continuation =
        () -> {
          if (query.isCommitted()
              || query.isUndecidable()
              || !query.listUndecidedRanges().isEmpty()) {
            new Lookup(log, query, commitOffset, callback).checkNextOffset();
          } else {
            callback.accept(new LookupResult.Absent());
          }
        };
    clientFinder.submitQuery(query, () -> log.runUnlessDeleted(continuation));
  }

  private void startTask() {
    if (taskCount == MAX_TASK_COUNT || waitingLookups.isEmpty()) {
      return;
    }
    var lookups = new ArrayList<Lookup>();
    while (lookups.size() < MAX_LOOKUPS_PER_TASK && !waitingLookups.isEmpty()) {
      lookups.add(waitingLookups.remove());
    }
    taskCount++;
    runtime
        .tasks()
        .runAction(
            TaskQueue.LOOKUP,
            () -> searchRuns(lookups),
            () -> {
              taskCount--;
              startTask();
              lookups.forEach(lookup -> lookup.log.runUnlessDeleted(lookup::completeRunSearch));
            });
  }

  private void searchRuns(List<Lookup> lookups) throws IOException {
    var openRuns = new LinkedHashMap<HintRun, RowTable>();
    for (Lookup lookup : lookups) {
      for (HintRun run : lookup.runs) {
        try {
          RowTable rows = openRuns.computeIfAbsent(run, _ -> run.openRows(runtime.directory()));
          run.findOffsets(rows, lookup.key, lookup.offsets);
        } catch (MalformedDataException e) {
          lookup.unreadableRun = run;
          break;
        }
      }
    }
  }

  private final class Lookup {
    final SharedFileLog log;
    final byte[] clientId;
    final long requestId;
    final Consumer<LookupResult> callback;
    final long key;

    /** The hints that remain to be checked. */
    final List<Long> offsets = new ArrayList<>();

    /** The runs that remain to be searched, from the same moment as the hints in memory. */
    List<HintRun> runs = List.of();

    @Nullable HintRun unreadableRun;

    final ClientQuery query;

    /** The commit offset before {@code query} started. */
    final long initialCommitOffset;

    /** The offsets that may hold the entry although no hint leads to it. */
    final RangeSet unsearchedOffsets;

    Lookup(
        SharedFileLog log,
        ClientQuery query,
        long initialCommitOffset,
        Consumer<LookupResult> callback) {
      this.log = log;
      this.query = query;
      this.clientId = query.clientId;
      this.requestId = query.requestId;
      this.initialCommitOffset = initialCommitOffset;
      this.callback = callback;
      this.key = computeHintKey(log, clientId, requestId);
      this.unsearchedOffsets = RangeSet.copyRanges(log.state.uncoveredOffsets.listRanges());
      unsearchedOffsets.addRange(log.getCommitOffset(), log.state.clients.getIndexedEndOffset());
      storeState.hints.findRecentOffsets(key, offsets);
      this.runs = storeState.hints.getRuns();
      // A guess is checked like a hint. Within a recent batch it needs no disk access.
      long guessedOffset = requestId + lastOffsetDifference;
      if (entryReader.findRecentEntry(log, guessedOffset) != null) {
        offsets.add(guessedOffset);
      }
    }

    void checkNextOffset() {
      while (!offsets.isEmpty()) {
        long offset = offsets.removeLast();
        if (isReadable(log, offset)) {
          entryReader.readEntry(log, offset, entry -> checkEntry(offset, entry));
          return;
        }
      }
      if (!runs.isEmpty()) {
        waitingLookups.add(this);
        startTask();
      } else {
        callback.accept(createResultWithoutEntry());
      }
    }

    private LookupResult createResultWithoutEntry() {
      List<OffsetRange> removedRanges = log.state.listRemovedRanges();
      if (query.isCommitted()) {
        List<OffsetRange> ranges =
            OffsetRanges.subtractRanges(unsearchedOffsets.listRanges(), removedRanges);
        return ranges.isEmpty()
            ? new LookupResult.Expired()
            : new LookupResult.Undetermined(
                /* committed= */ true, ranges, /* undecidable= */ false);
      }
      removedRanges.forEach(
          range -> unsearchedOffsets.addRange(range.fromOffset(), range.toOffset()));
      RangeSet possibleOffsets =
          RangeSet.copyRanges(
              OffsetRanges.intersectRanges(
                  unsearchedOffsets.listRanges(), query.listUndecidedRanges()));
      if (possibleOffsets.isEmpty()) {
        return query.isUndecidable() ? new LookupResult.Undecidable() : new LookupResult.Absent();
      }
      possibleOffsets.addRange(initialCommitOffset, Long.MAX_VALUE);
      return new LookupResult.Undetermined(
          /* committed= */ false, possibleOffsets.listRanges(), query.isUndecidable());
    }

    void completeRunSearch() {
      runs = List.of();
      if (unreadableRun == null) {
        checkNextOffset();
      } else {
        // Either the run is damaged, or a merge has replaced it since the lookup started.
        storeState.abandonHintRun(unreadableRun);
        searchIndex(log, clientId, requestId, callback);
      }
    }

    private void checkEntry(long offset, @Nullable StoredEntry entry) {
      if (entry == null) {
        unsearchedOffsets.addRange(offset, offset + 1);
      } else if (isRequestedEntry(entry, clientId, requestId)) {
        lastOffsetDifference = offset - requestId;
        callback.accept(new LookupResult.Found(entry));
        return;
      }
      checkNextOffset();
    }
  }
}
