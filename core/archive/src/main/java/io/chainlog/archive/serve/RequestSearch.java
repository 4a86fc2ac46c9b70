package io.chainlog.archive.serve;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.RequestRow;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.Scheduler;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset of a request in the request-id pages of the objects.
 *
 * <p>It tries the object of the client's last match, and then a binary search, which succeeds if
 * the client's ids rise and it has appended steadily. Otherwise it reads every object, from the
 * last one down. Each call then advances by one step, so a search that nobody repeats ends. The
 * objects that a pass could not read are tried again in the next one.
 */
final class RequestSearch {
  private static final int MAX_RUNNING_COUNT = 4;
  private static final int MAX_STATE_COUNT = 1024;
  private static final int MAX_MATCH_COUNT = 64;
  private static final int OBJECTS_PER_STEP = 16;
  private static final Progress FIRST_PASS = Progress.startPass(List.of());

  private record Client(ArchiveReference log, ByteBuffer clientId) {}

  private record RequestKey(Client client, long requestId) {}

  /**
   * A pass over the objects.
   *
   * @param searchedRanges offsets at which intact objects show that the request is absent
   * @param nextOffset the pass continues below it
   * @param problem names an object that the pass could not read
   */
  private record Progress(
      List<OffsetRange> searchedRanges, long nextOffset, @Nullable String problem) {
    static Progress startPass(List<OffsetRange> searchedRanges) {
      return new Progress(searchedRanges, Long.MAX_VALUE, null);
    }

    Progress addSearchedRange(long fromOffset, long toOffset) {
      return new Progress(
          OffsetRanges.mergeRanges(searchedRanges, OffsetRanges.createRanges(fromOffset, toOffset)),
          fromOffset,
          problem);
    }

    Progress skipObject(long firstOffset, ArchiveIntegrityException failure) {
      return new Progress(searchedRanges, firstOffset, failure.getMessage());
    }

    List<OffsetRange> selectPendingRanges(List<OffsetRange> ranges) {
      return OffsetRanges.intersectRanges(
          OffsetRanges.subtractRanges(ranges, searchedRanges),
          OffsetRanges.createRanges(0, nextOffset));
    }
  }

  private record StepKey(RequestKey request, Progress progress) {}

  /** {@code offset} is -1 if the step has not found the request. */
  private record Step(long offset, Progress progress) {}

  private final ResultCache<StepKey, Step> steps;
  private final Function<ArchiveReference, Function<ObjectStore, ArchivedLog>> openerFinder;
  private final SequencedMap<RequestKey, Progress> searches = new LinkedHashMap<>();

  /** Guarded by itself, because the tasks of a client's further retries are already queued. */
  private final SequencedMap<Client, ArchiveObject> lastMatches = new LinkedHashMap<>();

  RequestSearch(
      ArchiveExecutor executor,
      Scheduler scheduler,
      Function<ArchiveReference, Function<ObjectStore, ArchivedLog>> openerFinder) {
    this.steps =
        ResultCache.createSearchCache(executor, scheduler, MAX_RUNNING_COUNT, MAX_STATE_COUNT);
    this.openerFinder = openerFinder;
  }

  void findRequest(
      ArchiveReference log,
      List<OffsetRange> ranges,
      byte[] clientId,
      long requestId,
      Consumer<ArchiveResult<Long>> callback) {
    var request = new RequestKey(new Client(log, ByteBuffer.wrap(clientId)), requestId);
    Progress progress = searches.getOrDefault(request, FIRST_PASS);
    if (OffsetRanges.subtractRanges(ranges, progress.searchedRanges()).isEmpty()) {
      callback.accept(new ArchiveResult.Success<>(-1L));
      return;
    }
    var span = new OffsetRange(ranges.getFirst().fromOffset(), ranges.getLast().toOffset());
    Function<ArchivedLog, Step> search =
        archive -> {
          long offset = progress.equals(FIRST_PASS) ? guessOffset(archive, request, span) : -1;
          return offset >= 0
              ? new Step(offset, progress)
              : scanObjects(archive, request, ranges, progress);
        };
    steps.requestResult(
        new ResultCache.Task<>(
            new StepKey(request, progress), log.url(), 1, openerFinder.apply(log).andThen(search)),
        result ->
            callback.accept(
                switch (result) {
                  case ArchiveResult.Success<Step>(Step step) ->
                      step.offset() >= 0
                          ? new ArchiveResult.Success<>(step.offset())
                          : recordProgress(request, ranges, step.progress());
                  case ArchiveResult.Failure<Step> failure ->
                      new ArchiveResult.Failure<>(failure.message(), /* isCorrupt= */ false);
                }));
  }

  private ArchiveResult<Long> recordProgress(
      RequestKey request, List<OffsetRange> ranges, Progress progress) {
    boolean isPassComplete = progress.selectPendingRanges(ranges).isEmpty();
    putBounded(
        searches,
        request,
        isPassComplete ? Progress.startPass(progress.searchedRanges()) : progress,
        MAX_STATE_COUNT);
    if (OffsetRanges.subtractRanges(ranges, progress.searchedRanges()).isEmpty()) {
      return new ArchiveResult.Success<>(-1L);
    }
    return new ArchiveResult.Failure<>(
        progress.problem() != null
            ? progress.problem()
            : "the search for requestId=%d in %s continues"
                .formatted(request.requestId(), request.client().log().url()),
        /* isCorrupt= */ false);
  }

  private long guessOffset(ArchivedLog log, RequestKey request, OffsetRange range) {
    ArchiveObject match;
    synchronized (lastMatches) {
      match = lastMatches.get(request.client());
    }
    long lowOffset = range.fromOffset();
    long highOffset = range.toOffset();
    try {
      while (lowOffset < highOffset) {
        long offset = (lowOffset + highOffset) >>> 1;
        ObjectName name = match != null ? match.getName() : log.findName(offset);
        if (name == null) {
          return -1;
        }
        ArchiveObject object =
            match != null ? match : ArchiveObject.openObject(log.getStore(), name);
        // The range may end after the archive.
        if (match == null && object.getEnd().offset() <= offset) {
          highOffset = Math.max(lowOffset, object.getEnd().offset());
          continue;
        }
        match = null;
        RequestRow row = findRow(log, object, request);
        if (row != null && row.requestId() == request.requestId()) {
          return row.offset();
        } else if (row != null) {
          lowOffset = Math.max(lowOffset, object.getEnd().offset());
        } else {
          highOffset = Math.min(highOffset, object.getName().firstOffset());
        }
      }
      return -1;
    } catch (ArchiveIntegrityException _) {
      return -1;
    }
  }

  private Step scanObjects(
      ArchivedLog log, RequestKey request, List<OffsetRange> ranges, Progress start) {
    Progress progress = start;
    for (int count = 0; count < OBJECTS_PER_STEP; count++) {
      List<OffsetRange> pendingRanges = progress.selectPendingRanges(ranges);
      if (pendingRanges.isEmpty()) {
        break;
      }
      long endOffset = pendingRanges.getLast().toOffset();
      if (endOffset <= log.getStartOffset()) {
        progress = progress.addSearchedRange(0, endOffset);
        continue;
      }
      ObjectName name = log.findName(endOffset - 1);
      if (name == null) {
        progress =
            progress.skipObject(
                log.getStartOffset(), log.createMissingFailure(log.getStartOffset()));
        continue;
      }
      try {
        ArchiveObject object = ArchiveObject.openObject(log.getStore(), name);
        RequestRow row = findRow(log, object, request);
        if (row != null && row.requestId() == request.requestId()) {
          return new Step(row.offset(), progress);
        }
        long objectEndOffset = object.getEnd().offset();
        if (objectEndOffset < endOffset) {
          progress =
              progress.skipObject(objectEndOffset, log.createMissingFailure(objectEndOffset));
        }
        progress = progress.addSearchedRange(name.firstOffset(), objectEndOffset);
      } catch (ArchiveIntegrityException e) {
        progress = progress.skipObject(name.firstOffset(), e);
      }
    }
    return new Step(-1, progress);
  }

  /** Returns the client's highest row up to the request, unless its entry was given up. */
  private @Nullable RequestRow findRow(ArchivedLog log, ArchiveObject object, RequestKey request) {
    RequestRow row = object.findRequestRow(request.client().clientId(), request.requestId());
    if (row == null || log.findLostRange(row.offset()) != null) {
      return null;
    }
    if (row.requestId() == request.requestId()) {
      synchronized (lastMatches) {
        putBounded(lastMatches, request.client(), object, MAX_MATCH_COUNT);
      }
    }
    return row;
  }

  private static <K, V> void putBounded(SequencedMap<K, V> map, K key, V value, int maxCount) {
    map.putLast(key, value);
    if (map.size() > maxCount) {
      map.pollFirstEntry();
    }
  }
}
