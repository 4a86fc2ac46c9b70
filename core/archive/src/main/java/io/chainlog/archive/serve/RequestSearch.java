package io.chainlog.archive.serve;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.RequestRow;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.Scheduler;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset of a request in the request-id pages of the objects.
 *
 * <p>It tries the object of the client's last match, and then a binary search, which succeeds if
 * the client's ids rise and it has appended steadily. Otherwise it reads every object, from the
 * last one down. Each call then advances by one step, so a search that nobody repeats ends. A step
 * looks for all requests of the log that are being searched. The objects that a pass could not read
 * are tried again in the next one.
 */
final class RequestSearch {
  private static final int MAX_RUNNING_COUNT = 4;
  private static final int MAX_STATE_COUNT = 4096;
  private static final int MAX_MATCH_COUNT = 256;
  private static final int OBJECTS_PER_STEP = 16;

  private record Client(ArchiveReference log, ByteBuffer clientId) {}

  private record RequestKey(Client client, long requestId) {}

  /** The state of one request. Its fields are guarded by {@code searches}. */
  private static final class Search {
    final RequestKey request;
    List<OffsetRange> ranges = List.of();

    /** Offsets at which intact objects show that the request is absent. */
    List<OffsetRange> searchedRanges = List.of();

    /** The present pass continues below it. */
    long nextOffset = Long.MAX_VALUE;

    /** Names an object that the present pass could not read. */
    @Nullable String problem;

    long offset = -1;
    long stepCount;

    Search(RequestKey request) {
      this.request = request;
    }

    List<OffsetRange> listUnsearchedRanges() {
      return offset >= 0 ? List.of() : OffsetRanges.subtractRanges(ranges, searchedRanges);
    }

    List<OffsetRange> listPendingRanges() {
      return OffsetRanges.intersectRanges(
          listUnsearchedRanges(), OffsetRanges.createRanges(0, nextOffset));
    }

    void addSearchedRange(long fromOffset, long toOffset) {
      searchedRanges =
          OffsetRanges.mergeRanges(searchedRanges, OffsetRanges.createRanges(fromOffset, toOffset));
    }
  }

  private record StepKey(Search search, long stepCount) {}

  private final ResultCache<StepKey, Search> steps;
  private final Function<ArchiveReference, Function<ObjectStore, ArchivedLog>> openerFinder;

  /** Guarded by itself, because a step also advances the other searches of its log. */
  private final SequencedMap<RequestKey, Search> searches = new LinkedHashMap<>();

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
    Search search;
    StepKey key;
    synchronized (searches) {
      search = searches.containsKey(request) ? searches.get(request) : new Search(request);
      putBounded(searches, request, search, MAX_STATE_COUNT);
      search.ranges = ranges;
      key = search.listUnsearchedRanges().isEmpty() ? null : new StepKey(search, search.stepCount);
    }
    if (key == null) {
      callback.accept(finishStep(search));
      return;
    }
    steps.requestResult(
        new ResultCache.Task<>(
            key, log.url(), 1, openerFinder.apply(log).andThen(archive -> runStep(archive, key))),
        result ->
            callback.accept(
                result instanceof ArchiveResult.Failure<Search> failure
                    ? new ArchiveResult.Failure<>(failure.message(), /* isCorrupt= */ false)
                    : finishStep(search)));
  }

  private ArchiveResult<Long> finishStep(Search search) {
    synchronized (searches) {
      if (search.listUnsearchedRanges().isEmpty()) {
        return new ArchiveResult.Success<>(search.offset);
      }
      String problem = search.problem;
      if (search.listPendingRanges().isEmpty()) {
        search.nextOffset = Long.MAX_VALUE;
        search.problem = null;
      }
      return new ArchiveResult.Failure<>(
          problem != null
              ? problem
              : "the search for requestId=%d in %s continues"
                  .formatted(search.request.requestId(), search.request.client().log().url()),
          /* isCorrupt= */ false);
    }
  }

  private Search runStep(ArchivedLog log, StepKey key) {
    Search search = key.search();
    List<OffsetRange> ranges = listPendingRanges(search);
    if (key.stepCount() == 0 && !ranges.isEmpty()) {
      var span = new OffsetRange(ranges.getFirst().fromOffset(), ranges.getLast().toOffset());
      long offset = guessOffset(log, search.request, span);
      synchronized (searches) {
        search.offset = Math.max(search.offset, offset);
      }
    }
    for (int count = 0; count < OBJECTS_PER_STEP; count++) {
      ranges = listPendingRanges(search);
      if (ranges.isEmpty()) {
        break;
      }
      scanObject(log, search, ranges.getLast().toOffset());
    }
    synchronized (searches) {
      search.stepCount++;
    }
    return search;
  }

  private List<OffsetRange> listPendingRanges(Search search) {
    synchronized (searches) {
      return search.listPendingRanges();
    }
  }

  private long guessOffset(ArchivedLog log, RequestKey request, OffsetRange range) {
    ArchiveObject match;
    synchronized (lastMatches) {
      match = lastMatches.get(request.client());
    }
    long lowOffset = range.fromOffset();
    long highOffset = range.toOffset();
    boolean hasCheckedOrder = false;
    try {
      while (lowOffset < highOffset) {
        long offset = (lowOffset + highOffset) >>> 1;
        ObjectName name = match != null ? match.getName() : log.findName(offset);
        if (name == null) {
          return -1;
        }
        ArchiveObject object = match != null ? match : findOnlineObject(log, name);
        if (object == null) {
          lowOffset = offset + 1;
          continue;
        }
        // The range may end after the archive.
        if (match == null && object.getEnd().offset() <= offset) {
          highOffset = Math.max(lowOffset, object.getEnd().offset());
          continue;
        }
        match = null;
        RequestRow row = object.findRequestRow(request.client().clientId(), request.requestId());
        row = row == null || log.findLostRange(row.offset()) != null ? null : row;
        if (row != null && row.requestId() == request.requestId()) {
          recordMatch(request, object);
          return row.offset();
        } else if (row != null) {
          // An object with ids on both sides of the request shows that they do not rise.
          if (!hasCheckedOrder
              && !row.equals(object.findRequestRow(request.client().clientId(), Long.MAX_VALUE))) {
            return -1;
          }
          hasCheckedOrder = true;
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

  /** Offline objects are the oldest, and must not block the search among the later ones. */
  private static @Nullable ArchiveObject findOnlineObject(ArchivedLog log, ObjectName name) {
    try {
      return ArchiveObject.openObject(log.getStore(), name);
    } catch (ObjectStoreException e) {
      if (e.isOffline()) {
        return null;
      }
      throw e;
    }
  }

  /** Searches the object that ends at or after {@code endOffset}. */
  private void scanObject(ArchivedLog log, Search search, long endOffset) {
    if (endOffset <= log.getStartOffset()) {
      synchronized (searches) {
        search.addSearchedRange(0, endOffset);
      }
      return;
    }
    ObjectName name = log.findName(endOffset - 1);
    if (name == null) {
      skipObject(search, log.getStartOffset(), log.createMissingFailure(log.getStartOffset()));
      return;
    }
    try {
      ArchiveObject object = ArchiveObject.openObject(log.getStore(), name);
      searchObject(log, object, search);
      long objectEndOffset = object.getEnd().offset();
      if (objectEndOffset < endOffset) {
        skipObject(search, objectEndOffset, log.createMissingFailure(objectEndOffset));
      }
    } catch (ArchiveIntegrityException e) {
      skipObject(search, name.firstOffset(), e);
    }
  }

  /** Reads each page once for all searches that need it. A bad page stops only those. */
  private void searchObject(ArchivedLog log, ArchiveObject object, Search caller) {
    var range = new OffsetRange(object.getName().firstOffset(), object.getEnd().offset());
    var searchesByPage = new TreeMap<Integer, Set<Search>>();
    synchronized (searches) {
      // The caller may have been evicted.
      for (Search search : Stream.concat(Stream.of(caller), searches.values().stream()).toList()) {
        RequestKey request = search.request;
        if (request.client().log().equals(caller.request.client().log())
            && !OffsetRanges.intersectRanges(search.listUnsearchedRanges(), List.of(range))
                .isEmpty()) {
          searchesByPage
              .computeIfAbsent(
                  object.findRequestPageIndex(request.client().clientId(), request.requestId()),
                  _ -> new LinkedHashSet<>())
              .add(search);
        }
      }
    }
    searchesByPage.forEach(
        (pageIndex, group) -> {
          try {
            Map<ByteBuffer, List<RequestRow>> rows = object.readRequestRows(pageIndex);
            group.forEach(search -> searchRows(log, object, rows, search));
          } catch (ArchiveIntegrityException e) {
            if (group.contains(caller)) {
              skipObject(caller, range.fromOffset(), e);
            }
          }
        });
  }

  private void searchRows(
      ArchivedLog log,
      ArchiveObject object,
      Map<ByteBuffer, List<RequestRow>> rows,
      Search search) {
    RequestKey request = search.request;
    long offset = -1;
    for (RequestRow row : rows.getOrDefault(request.client().clientId(), List.of())) {
      if (row.requestId() == request.requestId() && log.findLostRange(row.offset()) == null) {
        offset = row.offset();
        recordMatch(request, object);
      }
    }
    synchronized (searches) {
      search.offset = Math.max(search.offset, offset);
      search.addSearchedRange(object.getName().firstOffset(), object.getEnd().offset());
    }
  }

  private void skipObject(Search search, long firstOffset, ArchiveIntegrityException failure) {
    synchronized (searches) {
      search.nextOffset = Math.min(search.nextOffset, firstOffset);
      search.problem = failure.getMessage();
    }
  }

  private void recordMatch(RequestKey request, ArchiveObject object) {
    synchronized (lastMatches) {
      putBounded(lastMatches, request.client(), object, MAX_MATCH_COUNT);
    }
  }

  private static <K, V> void putBounded(SequencedMap<K, V> map, K key, V value, int maxCount) {
    map.putLast(key, value);
    if (map.size() > maxCount) {
      map.pollFirstEntry();
    }
  }
}
