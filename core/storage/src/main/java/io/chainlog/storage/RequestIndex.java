package io.chainlog.storage;

import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.ClientPageRequest;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.archive.ArchivedIds;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication state of a {@link LogStore}. It covers committed entries only, trimmed ones
 * included. A replica that has skipped entries gains it in three stages: each client's highest id,
 * the exact set of ids, and, with the copy of the entries, the offset of each id.
 */
public interface RequestIndex {
  /** One transfer of the highest ids or of the exact ids from other replicas. */
  interface ClientImport {
    /** Returns the next page to fetch from any holder, or null once the import is complete. */
    @Nullable ClientPageRequest getNextRequest();

    /** Returns false if a new import would ask for other offsets and repeat no useful work. */
    boolean isUseful();

    /**
     * Stores the answer to {@link #getNextRequest}. The callback gets false if the page is of no
     * use: unavailable, malformed, or from entries that this log does not have.
     */
    void importPage(ClientPage page, Consumer<Boolean> callback);

    /**
     * Like {@link #importPage}, for a page that may also have ids of entries that this log has
     * lost. Its exact ids are therefore undecidable instead of committed.
     */
    void importArchivedPage(ClientPage page, Consumer<Boolean> callback);
  }

  /**
   * Returns whether no lookup needs another replica, and every filled batch is durable. Damage to
   * an entry that the state already covers does not change it.
   */
  boolean hasDeduplicationState();

  /** Returns whether every client's highest committed id is known, which a head needs. */
  boolean hasHighestRequestIds();

  /**
   * Returns whether memory proves that the client id in the given bytes has not committed {@code
   * requestId}. It allocates nothing. After one {@link #findRequest}, it holds for rising ids.
   */
  boolean isNewRequest(byte[] buffer, int clientIdIndex, int clientIdLength, long requestId);

  /** Returns whether memory proves that {@code requestId} committed as the last of a series. */
  boolean isLatestRequest(byte[] buffer, int clientIdIndex, int clientIdLength, long requestId);

  /** Returns whether memory has a hint of {@code requestId} at {@code minOffset} or later. */
  boolean hasRecentHint(
      byte[] buffer, int clientIdIndex, int clientIdLength, long requestId, long minOffset);

  /** Returns whether memory proves that the client has committed no id above {@code requestId}. */
  boolean hasNoRequestAbove(byte[] clientId, long requestId);

  /** Passes the highest committed id or -1, or nothing without {@link #hasHighestRequestIds}. */
  void findHighestRequestId(byte[] clientId, Consumer<OptionalLong> callback);

  /** Searches the committed entries. The result is {@code Undetermined} unless it is exact. */
  void findRequest(byte[] clientId, long requestId, Consumer<LookupResult> callback);

  /** Returns the committed offsets whose exact ids are unknown. */
  List<OffsetRange> listRangesWithoutIds();

  /** Returns the committed offsets that {@link #hasHighestRequestIds} waits for. */
  List<OffsetRange> listRangesWithoutHighestIds();

  /**
   * Adds request ids of this log's committed entries, which include all those of {@code ranges}.
   * The callback gets false if the store cannot take them now.
   */
  void importArchivedIds(ArchivedIds ids, List<OffsetRange> ranges, Consumer<Boolean> callback);

  /** Starts to import the exact or the highest ids, or returns null if none are needed now. */
  @Nullable ClientImport startClientImport(boolean exact);

  /** Reads a page for another replica's import, after a checkpoint if the ids are in memory. */
  void exportClientPage(ClientPageRequest request, Consumer<ClientPage> callback);

  /**
   * Gives up, in the background, the unknown ids of the entries between the offsets that this
   * replica does not hold. Every id up to its client's highest imported id is then undecidable
   * unless its entry is found. Without {@link #hasHighestRequestIds}, a retry of such an entry may
   * be appended again. Repeated calls are cheap and continue the work.
   */
  void abandonRequestIds(long fromOffset, long toOffset);

  /** Records that no entry of this log's history is in {@code range}, so no id of it is missing. */
  void coverSkippedRange(OffsetRange range);
}
