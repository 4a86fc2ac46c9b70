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
 * last one down. Each call then advances by one step, so a search that nobody repeats ends.
 */
final class RequestSearch {
  private static final int MAX_RUNNING_COUNT = 4;
  private static final int MAX_STATE_COUNT = 1024;
  private static final int MAX_MATCH_COUNT = 64;
  private static final int OBJECTS_PER_STEP = 16;

  private record Client(ArchiveReference log, ByteBuffer clientId) {}

  private record RequestKey(Client client, long requestId) {}

  private record StepKey(RequestKey request, List<OffsetRange> searchedRanges) {}

  /** {@code offset} is -1 if the request is not in {@code searchedRanges}. */
  private record Step(long offset, List<OffsetRange> searchedRanges) {}

  private final ResultCache<StepKey, Step> steps;
  private final Function<ArchiveReference, Function<ObjectStore, ArchivedLog>> openerFinder;
  private final SequencedMap<RequestKey, List<OffsetRange>> searchedRanges = new LinkedHashMap<>();

  /** Guarded by itself, because the tasks of a client's further retries are already queued. */
  private final SequencedMap<Client, ArchiveObject> lastMatches = new LinkedHashMap<>();

  RequestSearch(
      ArchiveExecutor executor,
      Scheduler scheduler,
      Function<ArchiveReference, Function<ObjectStore, ArchivedLog>> openerFinder) {
    this.steps = new ResultCache<>(executor, scheduler, MAX_RUNNING_COUNT, MAX_STATE_COUNT);
    this.openerFinder = openerFinder;
  }

  void findRequest(
      ArchiveReference log,
      OffsetRange range,
      byte[] clientId,
      long requestId,
      Consumer<ArchiveResult<Long>> callback) {
    var request = new RequestKey(new Client(log, ByteBuffer.wrap(clientId)), requestId);
    List<OffsetRange> searched = searchedRanges.getOrDefault(request, List.of());
    List<OffsetRange> remaining = OffsetRanges.subtractRanges(List.of(range), searched);
    if (remaining.isEmpty()) {
      callback.accept(new ArchiveResult.Success<>(-1L));
      return;
    }
    Function<ArchivedLog, Step> search =
        archive -> {
          long offset = searched.isEmpty() ? guessOffset(archive, request, range) : -1;
          return offset >= 0
              ? new Step(offset, List.of())
              : scanObjects(archive, request, remaining.getLast());
        };
    steps.requestResult(
        new ResultCache.Task<>(
            new StepKey(request, searched), log.url(), 1, openerFinder.apply(log).andThen(search)),
        result -> {
          if (!(result instanceof ArchiveResult.Success<Step>(Step step)) || step.offset() >= 0) {
            callback.accept(result.mapValue(Step::offset));
            return;
          }
          List<OffsetRange> ranges = OffsetRanges.mergeRanges(searched, step.searchedRanges());
          putBounded(searchedRanges, request, ranges, MAX_STATE_COUNT);
          callback.accept(
              OffsetRanges.subtractRanges(List.of(range), ranges).isEmpty()
                  ? new ArchiveResult.Success<>(-1L)
                  : new ArchiveResult.Failure<>(
                      "the search for requestId=%d in %s continues".formatted(requestId, log.url()),
                      false));
        });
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

  private Step scanObjects(ArchivedLog log, RequestKey request, OffsetRange range) {
    long offset = range.toOffset();
    for (int count = 0; count < OBJECTS_PER_STEP && offset > range.fromOffset(); count++) {
      ObjectName name = log.findName(offset - 1);
      offset = name == null ? range.fromOffset() : name.firstOffset();
      try {
        RequestRow row =
            name == null
                ? null
                : findRow(log, ArchiveObject.openObject(log.getStore(), name), request);
        if (row != null && row.requestId() == request.requestId()) {
          return new Step(row.offset(), List.of());
        }
      } catch (ArchiveIntegrityException _) {
        // The request then counts as expired, which is true of any archived one.
      }
    }
    return new Step(-1, OffsetRanges.createRanges(offset, range.toOffset()));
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
