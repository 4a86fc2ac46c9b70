package io.chainlog.cluster.archive;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's access to archives. No method blocks. Each callback runs once on the core thread, within
 * about 2 s and possibly inside the call. Work that is late continues, so a retry gets its result.
 */
public interface ArchiveSource {
  /**
   * Reads verified consecutive batches of {@code range}, at least the one with its first offset,
   * until they total {@code maxBytes}. Lost offsets are a gap without a valid epoch.
   */
  void readBatches(
      ArchiveReference log,
      OffsetRange range,
      int maxBytes,
      Consumer<ArchiveResult<List<RecordBatch>>> callback);

  /**
   * Finds the first batch of {@code range} with the time of {@code key} or a later one, or the gap
   * just before it. Without one, the result is the end of {@code range}.
   */
  void findTimestamp(
      ArchiveReference log,
      OffsetRange range,
      TimeSearchKey key,
      Consumer<ArchiveResult<Long>> callback);

  /**
   * Finds the offset of a request. The result is -1 only if intact objects show that it is not in
   * {@code ranges}. A corrupt object that may have it is a failure that a retry may overcome.
   */
  void findRequest(
      ArchiveReference log,
      List<OffsetRange> ranges,
      byte[] clientId,
      long requestId,
      Consumer<ArchiveResult<Long>> callback);

  /** Finds the first offset in {@code range} at which an object starts, or the end of the range. */
  void findObjectStart(
      ArchiveReference log, OffsetRange range, Consumer<ArchiveResult<Long>> callback);

  /**
   * Lists each epoch that has entries in {@code range}, with the first of those offsets. It skips
   * corrupt objects.
   */
  void listEpochs(
      ArchiveReference log, OffsetRange range, Consumer<ArchiveResult<List<LogPosition>>> callback);

  /** Reads the fingerprint of the last expired entry, which may be unknown. */
  void readExpiredFingerprint(ArchiveReference log, Consumer<ArchiveResult<Long>> callback);

  /** Finds the archived end that a replica lacks, or {@link ArchiveEnd#NONE}. */
  void findEnd(ArchiveReference log, EndQuery query, Consumer<ArchiveResult<ArchiveEnd>> callback);

  /**
   * Reads the request ids of some offsets that include the last one of {@code range}. With {@code
   * exact} false, the result may have only each client's highest.
   */
  void readRequestIds(
      ArchiveReference log,
      OffsetRange range,
      boolean exact,
      Consumer<ArchiveResult<ArchivedIds>> callback);

  /**
   * Reads a page of the request ids from before the archive began. Its range ends at the start of
   * the history, and its end position is {@code ZERO}.
   */
  void readEarlierIds(
      ArchiveReference log,
      boolean exact,
      byte[] resumeKey,
      Consumer<ArchiveResult<ClientPage>> callback);
}
