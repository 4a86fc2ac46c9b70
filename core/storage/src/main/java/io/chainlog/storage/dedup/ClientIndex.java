package io.chainlog.storage.dedup;

import io.chainlog.storage.format.Hashing;
import io.chainlog.storage.format.StoreFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The set of committed request ids, and the highest of them, for every client of every log of a
 * store. An id is added when its entry commits and is never removed, so trimming does not concern
 * the index, and any two parts of it merge by union. Only a client id that has expired, and that
 * every replica therefore refuses, is dropped by a merge.
 *
 * <p>Each id is in a run or, until the next checkpoint, in memory. Adding one never reads the disk.
 * A cache of two generations decides a rising id, and a filter a new client; a miss needs a {@link
 * ClientQuery}. Memory is bounded because a checkpoint follows {@link #needsCheckpoint}, and syncs
 * wait at {@link #isMemoryExhausted}.
 */
public final class ClientIndex {
  /** In place of a request id: there is none. */
  public static final long NO_ID = -1;

  private static final int MAX_PREFETCH_COUNT = 4096;
  private static final int MIN_RANGE_LIMIT = 1024;
  private static final int MIN_EXCESS_BYTES = 64 << 10;

  /** High, because ordinary traffic with gaps in its ids must not wait for a slow checkpoint. */
  private static final int MAX_RANGE_EXCESS_FACTOR = 8;

  /** A range's share of the active ids, of the frozen ids, and of their sorted copy. */
  private static final int BYTES_PER_RANGE = 112;

  /** The commits after which a row is prefetched. A client id that is used once costs no read. */
  private static final int ROW_PREFETCH_MISS_COUNT = 2;

  /** The rising ids after which a free range is prefetched. Shuffled ids rarely rise so often. */
  private static final int RANGE_PREFETCH_MISS_COUNT = 8;

  /** The ids that a checkpoint writes. */
  public record FrozenIds(ClientRun run, ClientRunWriter writer) {}

  private final long hashSeed;
  private final ArrayDeque<ClientQuery> prefetchQueries = new ArrayDeque<>();

  /** A client that has no row here has not committed since {@code previousCache} was current. */
  private ClientCache cache = new ClientCache();

  private ClientCache previousCache = new ClientCache();

  /** Null during the recovery. */
  private @Nullable ClientFilter filter;

  private long maxGenerationBytes = Integer.MAX_VALUE;
  private RecentIds activeIds = new RecentIds(cache, 0);

  /** The oldest ids that are not in {@code runs}: those of a running checkpoint, or the active. */
  private RecentIds oldestIds = activeIds;

  private List<ClientRun> runs = List.of();

  public ClientIndex(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /** May be called once. */
  public void setCacheBytes(long cacheBytes) {
    maxGenerationBytes = cacheBytes / 2;
    filter = new ClientFilter(Math.ceilDiv(cacheBytes, 4));
  }

  /** Returns the part of an empty log, for an {@code indexId} that no run has. */
  public LogClients createClients(int indexId) {
    return new LogClients(indexId, /* isFilterComplete= */ filter != null);
  }

  public long hashClientId(byte[] buffer, int index, int length) {
    return Hashing.hashBytes(hashSeed, buffer, index, length);
  }

  /** Returns whether the cache proves that {@code requestId} is not committed. */
  public boolean isNewId(LogClients clients, byte[] buffer, int index, int length, long requestId) {
    long clientHash = hashClientId(buffer, index, length);
    int hash = hashRow(clients, clientHash);
    ClientCache generation = cache;
    int row = generation.findRow(hash, clients.indexId, buffer, index, length);
    if (row == ClientCache.NO_ROW) {
      generation = previousCache;
      row = generation.findRow(hash, clients.indexId, buffer, index, length);
    }
    return row == ClientCache.NO_ROW
        ? isNewClient(clients, clientHash) && !isCacheOverfull()
        : generation.getVersion(row) == clients.cacheVersion && generation.isFreeId(row, requestId);
  }

  /** Returns whether the cache proves that {@code requestId} committed as the last of a series. */
  public boolean isLatestId(
      LogClients clients, byte[] buffer, int index, int length, long requestId) {
    int hash = hashRow(clients, hashClientId(buffer, index, length));
    int row = cache.findRow(hash, clients.indexId, buffer, index, length);
    if (row != ClientCache.NO_ROW) {
      return cache.isLatestId(row, requestId);
    }
    row = previousCache.findRow(hash, clients.indexId, buffer, index, length);
    return row != ClientCache.NO_ROW && previousCache.isLatestId(row, requestId);
  }

  /** Returns whether the current cache generation proves that no higher id is committed. */
  public boolean hasNoIdAbove(LogClients clients, byte[] clientId, long requestId) {
    int hash = hashRow(clients, hashClientId(clientId, 0, clientId.length));
    int row = cache.findRow(hash, clients.indexId, clientId, 0, clientId.length);
    return row != ClientCache.NO_ROW
        && cache.getVersion(row) == clients.cacheVersion
        && cache.getHighestId(row) <= requestId;
  }

  /** Returns the client's row, for {@link #addId}. It is valid until the next checkpoint starts. */
  public int openRow(LogClients clients, long clientHash, byte[] buffer, int index, int length) {
    int hash = hashRow(clients, clientHash);
    int row = cache.findRow(hash, clients.indexId, buffer, index, length);
    if (row == ClientCache.NO_ROW) {
      row = cache.addRow(hash, clients.indexId, buffer, index, length);
      int previousRow = previousCache.findRow(hash, clients.indexId, buffer, index, length);
      if (previousRow != ClientCache.NO_ROW) {
        cache.copyValues(row, previousCache, previousRow);
      } else if (isNewClient(clients, clientHash)) {
        cache.loadRow(row, clients.cacheVersion, NO_ID);
        Objects.requireNonNull(filter).addKey(clients.indexId, clientHash);
      }
    }
    return row;
  }

  /**
   * Adds a committed id. Returns whether a head would repeatedly have missed the cache for this
   * client's ids, although {@link #requestPrefetch} can prevent that.
   */
  public boolean addId(LogClients clients, int row, int clientIdLength, long requestId) {
    activeIds.addId(row, clientIdLength, requestId);
    if (cache.commitHighestId(row, clients.cacheVersion, requestId)) {
      return false;
    }
    boolean isLoaded = cache.getVersion(row) == clients.cacheVersion;
    boolean isRising = requestId > cache.getLatestId(row);
    boolean wasFree = cache.commitId(row, requestId);
    int missCount = isLoaded && (wasFree || !isRising) ? 0 : cache.getMissCount(row) + 1;
    boolean isDue = missCount >= (isLoaded ? RANGE_PREFETCH_MISS_COUNT : ROW_PREFETCH_MISS_COUNT);
    cache.setMissCount(row, isDue ? 0 : missCount);
    return isDue && clients.highestIds.isComplete();
  }

  /** Queues a query that only fills the cache, so that a follower is prepared to become head. */
  public void requestPrefetch(ClientQuery query) {
    if (prefetchQueries.size() < MAX_PREFETCH_COUNT) {
      prefetchQueries.add(query);
    }
  }

  public @Nullable ClientQuery pollPrefetch() {
    return prefetchQueries.poll();
  }

  /** Prepares {@code query} for a search of the present {@link #getRuns}. */
  public void startQuery(ClientQuery query) {
    query.resetResults();
    query.recentIds = oldestIds;
    int row = findRow(cache, query);
    query.isHighestIdCached =
        row != ClientCache.NO_ROW && cache.getVersion(row) == query.cacheVersion;
    query.highestId = query.isHighestIdCached ? cache.getHighestId(row) : NO_ID;
  }

  /** Adds the ids that the searched runs lacked to the result, and caches it. */
  public void completeQuery(ClientQuery query) {
    for (RecentIds ids = query.recentIds; ids != null; ids = ids.successor) {
      int row = findRow(ids.cache, query);
      query.highestId = Math.max(query.highestId, ids.findHighestId(row));
      query.committed |= ids.findNextId(row, query.requestId) == query.requestId;
    }
    // Queries alone must not grow the cache while a checkpoint is late.
    if (query.hasHighestId()
        && query.cacheVersion == query.clients.cacheVersion
        && !isCacheFull()) {
      cacheResult(query);
    }
    query.recentIds = null;
  }

  /** Returns whether the cache or the ids in memory have reached their limit. */
  public boolean needsCheckpoint() {
    return isCacheFull() || activeIds.getRangeCount() > getRangeLimit();
  }

  /** Returns whether commits must wait for the running checkpoint. */
  public boolean isMemoryExhausted() {
    return cache.getByteCount() > 2 * (maxGenerationBytes + MIN_EXCESS_BYTES)
        || activeIds.getRangeCount() > MAX_RANGE_EXCESS_FACTOR * getRangeLimit();
  }

  /** Returns whether the cache has grown well past its limit while it waits for a checkpoint. */
  public boolean isCacheOverfull() {
    return cache.getByteCount()
        > maxGenerationBytes + Math.max(maxGenerationBytes / 4, MIN_EXCESS_BYTES);
  }

  /** Returns an immutable list. */
  public List<ClientRun> getRuns() {
    return runs;
  }

  public void replaceRuns(List<ClientRun> removed, List<ClientRun> added) {
    var updated = new ArrayList<>(runs);
    updated.removeAll(removed);
    updated.addAll(added);
    runs = List.copyOf(updated);
  }

  /**
   * Returns the ids in memory as a run in {@code file}, or null if there are none, and evicts the
   * older generation of a full cache. The ids stay searchable until {@link #completeCheckpoint}.
   */
  public @Nullable FrozenIds startCheckpoint(
      StoreFile file, Map<Integer, Integer> logIdsByIndexId) {
    if (isCacheFull()) {
      previousCache = cache;
      cache = new ClientCache();
    }
    RecentIds frozen = activeIds;
    activeIds = new RecentIds(cache, frozen.getRangeCount());
    frozen.successor = activeIds;
    return frozen.getRangeCount() == 0
        ? null
        : new FrozenIds(
            new ClientRun(file, frozen.estimateRunBytes()),
            new ClientRunWriter(file, frozen.freezeRanges()).withLogIds(logIdsByIndexId));
  }

  public void completeCheckpoint(@Nullable FrozenIds written) {
    oldestIds = activeIds;
    if (written != null) {
      replaceRuns(List.of(), List.of(written.run));
    }
  }

  private boolean isNewClient(LogClients clients, long clientHash) {
    return clients.isFilterComplete
        && filter != null
        && !filter.mayContain(clients.indexId, clientHash);
  }

  private long getRangeLimit() {
    return Math.max(MIN_RANGE_LIMIT, maxGenerationBytes / BYTES_PER_RANGE);
  }

  private boolean isCacheFull() {
    return cache.getByteCount() > maxGenerationBytes;
  }

  private void cacheResult(ClientQuery query) {
    byte[] clientId = query.clientId;
    long clientHash = hashClientId(clientId, 0, clientId.length);
    int row = openRow(query.clients, clientHash, clientId, 0, clientId.length);
    if (cache.getVersion(row) != query.cacheVersion) {
      cache.loadRow(row, query.cacheVersion, query.highestId);
    }
    long latestId = cache.getLatestId(row);
    boolean endsSeries = latestId < query.requestId || latestId == Long.MAX_VALUE;
    if ((query.committed && endsSeries)
        || query.isUndecidable()
        || !query.listUndecidedRanges().isEmpty()) {
      return;
    }
    // The series of a committed id may have advanced during the query.
    long firstFreeId = query.committed ? latestId + 1 : query.requestId;
    long lastFreeId = Math.min(query.lastFreeId, cache.getHighestId(row) - 1);
    for (RecentIds ids = query.recentIds; ids != null; ids = ids.successor) {
      long nextId = ids.findNextId(findRow(ids.cache, query), firstFreeId);
      lastFreeId = nextId == NO_ID ? lastFreeId : Math.min(lastFreeId, nextId - 1);
    }
    if (firstFreeId <= lastFreeId) {
      cache.addFreeRange(row, firstFreeId, lastFreeId);
    }
  }

  private int findRow(ClientCache generation, ClientQuery query) {
    int length = query.clientId.length;
    int hash = hashRow(query.clients, hashClientId(query.clientId, 0, length));
    return generation.findRow(hash, query.clients.indexId, query.clientId, 0, length);
  }

  private static int hashRow(LogClients clients, long clientHash) {
    return (int) clientHash + clients.indexId * 0x9e3779b9;
  }
}
