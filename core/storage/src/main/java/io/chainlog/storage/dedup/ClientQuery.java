package io.chainlog.storage.dedup;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.storage.dedup.ClientKey.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search of the index for a client's highest id and for one of its ids. It runs in three steps:
 * {@link ClientIndex#startQuery}, {@link #searchRuns} off the core thread, and {@link
 * ClientIndex#completeQuery}.
 */
public final class ClientQuery {
  final LogClients clients;
  public final byte[] clientId;
  public final long requestId;

  /** The oldest ids that the searched runs lack. */
  @Nullable RecentIds recentIds;

  int cacheVersion;
  boolean isHighestIdCached;
  long highestId;
  boolean committed;

  /** No run has an id above {@code requestId} and up to this one. */
  long lastFreeId;

  private final ClientKey exactKey;
  private long highestImportedId;
  private boolean undecidable;
  private List<OffsetRange> rangesWithoutHighestIds = List.of();
  private List<OffsetRange> rangesWithoutExactIds = List.of();

  /** With a {@code requestId} of {@link Long#MAX_VALUE}, in general only the highest id is read. */
  public ClientQuery(LogClients clients, byte[] clientId, long requestId) {
    this.clients = clients;
    this.clientId = clientId;
    this.requestId = requestId;
    this.exactKey = new ClientKey(clients.indexId, Kind.EXACT, clientId);
  }

  /**
   * Returns whether {@link #getHighestId} reflects all entries that were committed at the start.
   */
  public boolean hasHighestId() {
    return rangesWithoutHighestIds.isEmpty();
  }

  public long getHighestId() {
    return highestId;
  }

  public boolean isCommitted() {
    return committed;
  }

  /** Returns whether a removed entry whose id is unknown may have been the request. */
  public boolean isUndecidable() {
    return undecidable;
  }

  /** Returns the ranges, committed at the start, in which a request that was not found may be. */
  public List<OffsetRange> listUndecidedRanges() {
    return requestId <= highestImportedId ? rangesWithoutExactIds : rangesWithoutHighestIds;
  }

  /** Searches in the order of the keys, so that neighbouring queries share their pages. */
  public static void searchRuns(ClientRunReader reader, List<ClientQuery> queries)
      throws IOException {
    var sortedQueries = new ArrayList<>(queries);
    sortedQueries.sort(
        Comparator.comparing((ClientQuery query) -> query.exactKey)
            .thenComparingLong(query -> query.requestId));
    for (ClientQuery query : sortedQueries) {
      if (!query.isHighestIdCached || !query.rangesWithoutExactIds.isEmpty()) {
        query.readHighestIds(reader);
      }
    }
    for (ClientQuery query : sortedQueries) {
      if (query.requestId <= query.highestId) {
        query.committed |= query.searchIds(reader, query.exactKey);
        query.undecidable =
            query.searchIds(
                reader, query.exactKey.deriveKey(query.clients.indexId, Kind.UNDECIDABLE));
      }
    }
  }

  /** Records that the runs are unreadable, so that the index excludes no offset. */
  public void recordReadError() {
    rangesWithoutHighestIds = List.of(new OffsetRange(0, Long.MAX_VALUE));
    rangesWithoutExactIds = rangesWithoutHighestIds;
  }

  void resetResults() {
    cacheVersion = clients.cacheVersion;
    rangesWithoutHighestIds = clients.highestIds.listUncoveredRanges();
    rangesWithoutExactIds = clients.exactIds.listUncoveredRanges();
    highestImportedId = ClientIndex.NO_ID;
    lastFreeId = Long.MAX_VALUE;
    committed = false;
    undecidable = false;
  }

  private void readHighestIds(ClientRunReader reader) throws IOException {
    ClientKey ownKey = exactKey.deriveKey(clients.indexId, Kind.HIGHEST);
    ClientKey importedKey = exactKey.deriveKey(clients.indexId, Kind.IMPORTED_HIGHEST);
    reader.seekRange(ownKey, 0);
    for (IdRange range; (range = reader.readRange()) != null; ) {
      if (range.key().equals(importedKey)) {
        highestImportedId = Math.max(highestImportedId, range.lastId());
      } else if (!range.key().equals(ownKey)) {
        return;
      }
      highestId = Math.max(highestId, range.lastId());
    }
  }

  /** Returns whether the set {@code key} has the request, and lowers {@code lastFreeId} for it. */
  private boolean searchIds(ClientRunReader reader, ClientKey key) throws IOException {
    boolean isFound = false;
    reader.seekRange(key, requestId);
    for (IdRange range; (range = reader.readRange()) != null && range.key().equals(key); ) {
      isFound |= range.firstId() <= requestId;
      if (range.lastId() > requestId) {
        lastFreeId = Math.clamp(range.firstId() - 1, requestId, lastFreeId);
        break;
      }
    }
    return isFound;
  }
}
