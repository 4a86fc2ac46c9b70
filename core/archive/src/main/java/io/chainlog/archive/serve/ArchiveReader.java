package io.chainlog.archive.serve;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.EarlierIdPage;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.ExpiryMarkers;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.read.ArchiveEnds;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.ArchivedRequestIds;
import io.chainlog.archive.read.EarlierIds;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.cluster.archive.ArchiveSource;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.cluster.archive.EndQuery;
import io.chainlog.cluster.archive.TimeSearchKey;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves archives to one node. Its state belongs to the core thread, and only the tasks that it
 * passes to the {@link ArchiveExecutor} block.
 *
 * <p>Reads, subscriptions and copies share one cache of runs of blocks. A reader that passes from
 * one run to the next doubles the number of runs that are prefetched for it.
 */
public final class ArchiveReader implements ArchiveSource {
  private static final int MAX_RUNNING_READ_COUNT = 16;
  private static final int MAX_RUNNING_SEARCH_COUNT = 4;
  private static final int MAX_PREFETCH_COUNT = 12;
  private static final int MAX_SEQUENCE_COUNT = 1024;

  /** Two footers of a typical object. */
  private static final int OBJECT_BYTES = 64 << 10;

  private static final int MAX_SEARCH_RESULT_COUNT = 64;

  private record Position(ArchiveReference log, long offset) {}

  private record IdRead(ArchiveReference log, OffsetRange range, boolean exact) {}

  private record PageRead(ArchiveReference log, boolean exact, ByteBuffer resumeKey) {}

  private record EndSearch(ArchiveReference log, EndQuery query) {}

  private record Search(ArchiveReference log, OffsetRange range, @Nullable TimeSearchKey time) {}

  private final ResultCache<Position, LinkedObject> objects;
  private final ResultCache<Position, List<RecordBatch>> runs;
  private final ResultCache<Search, Long> offsetSearches;
  private final ResultCache<Search, List<LogPosition>> epochSearches;
  private final ResultCache<EndSearch, ArchiveEnd> endSearches;
  private final ResultCache<IdRead, ArchivedIds> idReads;
  private final ResultCache<PageRead, ClientPage> pageReads;
  private final RequestSearch requestSearch;
  private final long maxPrefetchBytes;

  /** By the end of a run that was read, the number of runs to prefetch for a reader of the next. */
  private final SequencedMap<Position, Integer> prefetchCounts = new LinkedHashMap<>();

  /** The caches hold about {@code maxBytes}, or one run if that is larger. */
  public ArchiveReader(ArchiveExecutor executor, Scheduler scheduler, long maxBytes) {
    long indexBytes = Math.min(maxBytes / 8, 256L * OBJECT_BYTES);
    objects = new ResultCache<>(executor, scheduler, MAX_RUNNING_READ_COUNT, indexBytes);
    runs = new ResultCache<>(executor, scheduler, MAX_RUNNING_READ_COUNT, maxBytes - indexBytes);
    offsetSearches =
        ResultCache.createSearchCache(
            executor, scheduler, MAX_RUNNING_SEARCH_COUNT, MAX_SEARCH_RESULT_COUNT);
    epochSearches =
        ResultCache.createSearchCache(
            executor, scheduler, MAX_RUNNING_SEARCH_COUNT, MAX_SEARCH_RESULT_COUNT);
    idReads =
        ResultCache.createSearchCache(
            executor, scheduler, MAX_RUNNING_SEARCH_COUNT, 2 * MAX_RUNNING_SEARCH_COUNT);
    pageReads =
        ResultCache.createSearchCache(
            executor, scheduler, MAX_RUNNING_SEARCH_COUNT, 2 * MAX_RUNNING_SEARCH_COUNT);
    requestSearch = new RequestSearch(executor, scheduler, this::findLogOpener);
    endSearches =
        ResultCache.createSearchCache(
            executor, scheduler, MAX_RUNNING_SEARCH_COUNT, MAX_SEARCH_RESULT_COUNT);
    maxPrefetchBytes = maxBytes / 2;
  }

  @Override
  public void readBatches(
      ArchiveReference log,
      OffsetRange range,
      int maxBytes,
      Consumer<ArchiveResult<List<RecordBatch>>> callback) {
    LinkedObject cached = findObject(log, range.fromOffset());
    if (cached != null) {
      readRun(cached, range, maxBytes, callback);
      return;
    }
    objects.requestResult(
        createObjectTask(log, range.fromOffset()),
        result -> {
          switch (result) {
            case ArchiveResult.Success<LinkedObject>(LinkedObject object) ->
                readRun(object, range, maxBytes, callback);
            case ArchiveResult.Failure<LinkedObject> failure ->
                callback.accept(failure.convertType());
          }
        });
  }

  @Override
  public void findTimestamp(
      ArchiveReference log,
      OffsetRange range,
      TimeSearchKey key,
      Consumer<ArchiveResult<Long>> callback) {
    offsetSearches.requestResult(
        createSearchTask(
            new Search(log, range, key),
            archive -> IndexSearches.findTimestamp(archive, range, key)),
        callback);
  }

  @Override
  public void findRequest(
      ArchiveReference log,
      List<OffsetRange> ranges,
      byte[] clientId,
      long requestId,
      Consumer<ArchiveResult<Long>> callback) {
    requestSearch.findRequest(log, ranges, clientId, requestId, callback);
  }

  @Override
  public void findObjectStart(
      ArchiveReference log, OffsetRange range, Consumer<ArchiveResult<Long>> callback) {
    offsetSearches.requestResult(
        createSearchTask(
            new Search(log, range, null), archive -> IndexSearches.findObjectStart(archive, range)),
        callback);
  }

  @Override
  public void listEpochs(
      ArchiveReference log,
      OffsetRange range,
      Consumer<ArchiveResult<List<LogPosition>>> callback) {
    epochSearches.requestResult(
        createSearchTask(
            new Search(log, range, null), archive -> IndexSearches.listEpochs(archive, range)),
        callback);
  }

  @Override
  public void readExpiredFingerprint(ArchiveReference log, Consumer<ArchiveResult<Long>> callback) {
    var location = new LogLocation(log.topic(), log.topicId(), log.logIndex());
    // No other search has a range of expired offsets.
    var search = new Search(log, new OffsetRange(0, log.expiredOffset()), null);
    offsetSearches.requestResult(
        new ResultCache.Task<>(
            search,
            log.url(),
            1,
            store -> ExpiryMarkers.readFingerprint(store, location, log.expiredOffset())),
        callback);
  }

  @Override
  public void findEnd(
      ArchiveReference log, EndQuery query, Consumer<ArchiveResult<ArchiveEnd>> callback) {
    var location = new LogLocation(log.topic(), log.topicId(), log.logIndex());
    endSearches.requestResult(
        new ResultCache.Task<>(
            new EndSearch(log, query),
            log.url(),
            1,
            store -> searchEnd(store, location, log.historyId(), query)),
        callback);
  }

  private static ArchiveEnd searchEnd(
      ObjectStore store, LogLocation location, long historyId, EndQuery query) {
    ArchiveEnd end = ArchiveEnds.findContinuation(store, location, historyId, query);
    long confirmedOffset = 0;
    if (!end.isLater()
        && query.search().minOffset() == 0
        && query.commitOffset() < query.endOffset()) {
      ArchiveEnd inSuffix =
          ArchiveEnds.findContinuation(store, location, historyId, query.omitUncommittedSuffix());
      confirmedOffset =
          inSuffix.isLater()
              ? query.history().findCommonOffset(inSuffix.position(), query.endOffset())
              : 0;
    }
    return end.withOffsets(ExpiryMarkers.readExpiredOffset(store, location), confirmedOffset);
  }

  @Override
  public void readRequestIds(
      ArchiveReference log,
      OffsetRange range,
      boolean exact,
      Consumer<ArchiveResult<ArchivedIds>> callback) {
    readOnce(
        idReads,
        new IdRead(log, range, exact),
        log,
        archive -> ArchivedRequestIds.readIds(archive, range, exact),
        callback);
  }

  @Override
  public void readEarlierIds(
      ArchiveReference log,
      boolean exact,
      byte[] resumeKey,
      Consumer<ArchiveResult<ClientPage>> callback) {
    readOnce(
        pageReads,
        new PageRead(log, exact, ByteBuffer.wrap(resumeKey)),
        log,
        archive -> {
          EarlierIdPage page = EarlierIds.readPage(archive, exact, resumeKey);
          return new ClientPage(
              OffsetRanges.createRanges(0, archive.getHistory().startOffset()),
              LogPosition.ZERO,
              page.rows(),
              page.resumeKey());
        },
        callback);
  }

  /** Does not keep the result, which has megabytes and only one reader. */
  private <K, V> void readOnce(
      ResultCache<K, V> cache,
      K key,
      ArchiveReference log,
      Function<ArchivedLog, V> reader,
      Consumer<ArchiveResult<V>> callback) {
    cache.requestResult(
        new ResultCache.Task<>(key, log.url(), 1, findLogOpener(log).andThen(reader)),
        result -> {
          if (result instanceof ArchiveResult.Success) {
            cache.removeResult(key);
          }
          callback.accept(result);
        });
  }

  private void readRun(
      LinkedObject object,
      OffsetRange range,
      int maxBytes,
      Consumer<ArchiveResult<List<RecordBatch>>> callback) {
    long offset = range.fromOffset();
    OffsetRange gap = object.findGap(offset);
    if (gap != null) {
      RecordBatch batch =
          RecordBatch.createGap(
              gap.countEntries(),
              /* epoch= */ 0,
              gap.fromOffset(),
              object.object().getFooter().findBlock(offset).lastTimestampMs());
      callback.accept(new ArchiveResult.Success<>(List.of(batch)));
      return;
    }
    List<EntryBlock> run = object.findRun(offset);
    runs.requestResult(
        createRunTask(object, run),
        result ->
            callback.accept(
                result.mapValue(batches -> selectBatches(object.log(), batches, range, maxBytes))));
    prefetchRuns(object, run, range.toOffset());
  }

  private static List<RecordBatch> selectBatches(
      ArchivedLog log, List<RecordBatch> batches, OffsetRange range, int maxBytes) {
    var selected = new ArrayList<RecordBatch>();
    long offset = range.fromOffset();
    long byteCount = 0;
    for (RecordBatch batch : batches) {
      if (batch.getEndOffset() <= offset) {
        continue;
      }
      if (batch.getFirstOffset() > offset || log.findLostRange(offset) != null) {
        break;
      }
      selected.add(batch);
      offset = batch.getEndOffset();
      byteCount += batch.getByteCount();
      if (offset >= range.toOffset() || byteCount >= maxBytes) {
        break;
      }
    }
    return selected;
  }

  private void prefetchRuns(LinkedObject current, List<EntryBlock> currentRun, long endOffset) {
    ArchiveReference log = current.reference();
    int prefetchCount =
        prefetchCounts.getOrDefault(new Position(log, currentRun.getFirst().firstOffset()), 0);
    long offset = currentRun.getLast().endOffset();
    prefetchCounts.putLast(
        new Position(log, offset), Math.clamp(2L * prefetchCount, 2, MAX_PREFETCH_COUNT));
    if (prefetchCounts.size() > MAX_SEQUENCE_COUNT) {
      prefetchCounts.pollFirstEntry();
    }
    long byteCount = 0;
    for (int count = 0;
        count < prefetchCount && offset < endOffset && byteCount < maxPrefetchBytes;
        count++) {
      LinkedObject object = findObject(log, offset);
      if (object == null) {
        objects.prefetchResult(createObjectTask(log, offset));
        return;
      }
      List<EntryBlock> run = object.findRun(offset);
      ResultCache.Task<Position, List<RecordBatch>> task = createRunTask(object, run);
      if (!runs.prefetchResult(task)) {
        return;
      }
      byteCount += task.byteCount();
      offset = run.getLast().endOffset();
    }
  }

  private @Nullable LinkedObject findObject(ArchiveReference log, long offset) {
    return objects.findValue(
        object -> object.containsOffset(offset) && object.reference().equals(log));
  }

  private ResultCache.Task<Position, LinkedObject> createObjectTask(
      ArchiveReference log, long offset) {
    LinkedObject previous = findObject(log, offset - 1);
    ArchiveObject known =
        previous == null || previous.getEndOffset() != offset ? null : previous.successor();
    return new ResultCache.Task<>(
        new Position(log, offset),
        log.url(),
        OBJECT_BYTES,
        detectExpiry(
            log,
            offset,
            findLogOpener(log)
                .andThen(
                    archive ->
                        LinkedObject.linkObject(
                            log, archive, known != null ? known : archive.getObject(offset)))));
  }

  private static ResultCache.Task<Position, List<RecordBatch>> createRunTask(
      LinkedObject object, List<EntryBlock> run) {
    return new ResultCache.Task<>(
        new Position(object.reference(), run.getFirst().firstOffset()),
        object.reference().url(),
        // The minimum bounds the number of results.
        Math.max(OBJECT_BYTES, run.stream().mapToLong(block -> block.section().rawBytes()).sum()),
        detectExpiry(
            object.reference(),
            run.getFirst().firstOffset(),
            _ -> object.object().readBlocks(run).stream().flatMap(List::stream).toList()));
  }

  private <V> ResultCache.Task<Search, V> createSearchTask(
      Search search, Function<ArchivedLog, V> function) {
    return new ResultCache.Task<>(
        search,
        search.log().url(),
        1,
        detectExpiry(
            search.log(),
            search.range().fromOffset(),
            findLogOpener(search.log()).andThen(function)));
  }

  /**
   * The chain table may show an expiry only after its deletions. The retry then finds the new
   * start.
   */
  private static <V> Function<ObjectStore, V> detectExpiry(
      ArchiveReference log, long offset, Function<ObjectStore, V> task) {
    return store -> {
      try {
        return task.apply(store);
      } catch (ArchiveIntegrityException e) {
        var location = new LogLocation(log.topic(), log.topicId(), log.logIndex());
        long expiredOffset = ExpiryMarkers.readExpiredOffset(store, location);
        if (offset >= expiredOffset) {
          throw e;
        }
        throw new ObjectStoreException(
            "log %s has expired below offset=%d; if the chain table does not follow, repeat chainlog archive expire"
                .formatted(location, expiredOffset),
            e);
      }
    };
  }

  /** Returns a function for a task. It reads the history unless a cached object has it. */
  private Function<ObjectStore, ArchivedLog> findLogOpener(ArchiveReference log) {
    LinkedObject cached = objects.findValue(object -> object.reference().equals(log));
    if (cached != null) {
      return _ -> cached.log();
    }
    var location = new LogLocation(log.topic(), log.topicId(), log.logIndex());

    return store ->
        (log.historyId() == 0
                ? selectHistory(store, location)
                : ArchivedLog.openHistory(store, location, log.historyId()))
            .raiseStartOffset(log.expiredOffset());
  }

  /**
   * After an adoption the controllers know no history. An archiver's report ends any failure here.
   */
  private static ArchivedLog selectHistory(ObjectStore store, LogLocation location) {
    try {
      return HistorySelector.selectHistory(store, location, Set.of());
    } catch (ArchiveIntegrityException | IllegalArgumentException e) {
      throw new ObjectStoreException(
          "no archiver has verified a history of log %s: %s".formatted(location, e.getMessage()),
          e);
    }
  }
}
