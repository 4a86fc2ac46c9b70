package io.chainlog.client.queue;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.NewEntry;
import io.chainlog.client.queue.SegmentContent.DamageHandler;
import io.chainlog.platform.DiskOperation;
import io.chainlog.platform.DurableFiles;
import io.chainlog.protocol.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue's events in segment files. Any thread appends. One thread reads and finishes, except
 * that any thread lists and finishes unsaved refusals. The monitor guards the content and the
 * counts of segments, and {@code appendLock} their end, so that reading never waits for an append's
 * sync.
 *
 * <p>The position of a record that may have been sent is never used again: each start writes to a
 * new segment after the last record of the previous one, and the newest segment is never deleted or
 * rewritten.
 *
 * <p>An append is confirmed once its record and then its count in the {@link SegmentManifest} are
 * synced. With one sync for both, a corrupt last record could not be told from a torn one.
 *
 * <p>Events of different logs finish in any order. While one log is unavailable no segment finishes
 * completely, so older segments are compacted: rewritten without their finished events.
 */
final class EventJournal implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventJournal.class);

  /** Only a segment of one event is larger, so that each rewrite fits into the reserve. */
  static final int SEGMENT_BYTES = 1 << 20;

  /** The events with positions in {@code [startPosition, endPosition)}. */
  record Chunk(long startPosition, long endPosition, List<QueuedEvent> events) {
    boolean containsPosition(long position) {
      return position >= startPosition && position < endPosition;
    }
  }

  private record RecordLocation(int byteIndex, int checksum) {}

  private static final class Segment {
    /** The confirmed bytes. A damaged file can have fewer or more. */
    long byteCount;

    long finishedBytes;

    Segment(long byteCount) {
      this.byteCount = byteCount;
    }

    boolean isFinished() {
      return finishedBytes == byteCount;
    }

    boolean isHalfFinished() {
      return 2 * finishedBytes >= byteCount;
    }
  }

  private final QueueDirectory directory;
  private final SegmentManifest manifest;
  private final QueueReserve reserve;
  private final UndeliverableStore undeliverable;
  private final long maxBytes;
  private final long openPosition;

  /** By base position. */
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /** By position, the records of the segment that was marked last, until a segment is replaced. */
  private final Map<Long, RecordLocation> recordLocations = new HashMap<>();

  /** By segment base, the last position of an acknowledged event without a mark. */
  private final Map<Long, Long> unmarkedPositions = new HashMap<>();

  private final AtomicLong pendingBytes = new AtomicLong();
  private final Set<Long> repeatedPositions = ConcurrentHashMap.newKeySet();
  private final Object appendLock = new Object();
  private boolean hasWriteFailed;
  private volatile boolean isClosed;

  /** The bytes of finished events that are still in a segment. */
  private long finishedBytes;

  /** Saves a search of all segments after each result. */
  private boolean mayHaveFinishedSegment;

  /** Everything before it is synced. */
  private volatile long endPosition;

  /** Everything before it is acknowledged or saved as undeliverable. */
  private volatile long finishedPosition;

  /**
   * Takes ownership of {@code directory} and of its recovered {@code manifest}. An empty journal
   * starts at a random position, so a record inside a payload cannot pass for one of this queue.
   */
  EventJournal(
      QueueDirectory directory,
      SegmentManifest manifest,
      QueueReserve reserve,
      UndeliverableStore undeliverable,
      long maxBytes)
      throws IOException {
    this.directory = directory;
    this.manifest = manifest;
    this.reserve = reserve;
    this.undeliverable = undeliverable;
    this.maxBytes = maxBytes;
    manifest
        .getByteCountsByBase()
        .forEach(
            (base, byteCount) -> {
              segments.put(base, new Segment(byteCount));
              pendingBytes.addAndGet(byteCount);
            });
    long progress = directory.readProgress();
    long startPosition =
        segments.isEmpty()
            ? new SecureRandom().nextLong(1L << 62)
            : segments.lastKey() + getSegment(segments.lastKey()).byteCount;
    openPosition = Math.max(startPosition, progress);
    endPosition = openPosition;
    reserve.runWrite(() -> directory.syncSegment(getOpenPosition()));
    segments.put(openPosition, new Segment(0));
    manifest.setByteCount(openPosition, 0);
    tryWriteManifest();
    recordProgress(Math.max(progress, segments.firstKey()));
    // The sender keeps damaged bytes when it reads them, and can retry that on a full disk.
    for (QueuedEvent event : readChunk(finishedPosition, range -> {}).events()) {
      if (event.position() < finishedPosition) {
        finishEvent(event);
      }
    }
  }

  /**
   * Returns the first position of this process. An earlier process may have sent earlier events.
   */
  long getOpenPosition() {
    return openPosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  long getFinishedPosition() {
    return finishedPosition;
  }

  long getPendingBytes() {
    return pendingBytes.get();
  }

  /** Returns whether the event's request id may have been sent before this process read it. */
  boolean mayHaveBeenSent(QueuedEvent event) {
    return event.position() < openPosition || repeatedPositions.contains(event.position());
  }

  /**
   * Stores a prefix of {@code entries} with one write, and returns its length once it is synced.
   * {@code isRepeated} says that the only entry's request id is not new.
   */
  int appendEvents(List<NewEntry> entries, boolean isRepeated) throws IOException {
    synchronized (appendLock) {
      checkOpen();
      if (hasWriteFailed) {
        throw new IOException("queue directory=" + directory + " must be reopened after a failure");
      }
      long position = endPosition;
      byte[] first = QueuedEvent.encodeEvent(position, entries.get(0));
      long freeBytes = maxBytes - pendingBytes.get();
      if (first.length > freeBytes) {
        throw new ChainlogException(
            ErrorCode.DISK_FULL,
            "queue directory=%s is at its limit, maxBytes=%d".formatted(directory, maxBytes));
      }
      List<byte[]> records =
          encodeGroup(first, entries, position, Math.min(freeBytes, SEGMENT_BYTES));
      byte[] bytes = concatenateRecords(records);
      DiskOperation append = () -> appendRecord(bytes, position, isRepeated);
      if (isRepeated) {
        reserve.runResend(bytes.length, append);
      } else {
        reserve.runAppend(append);
      }
      return records.size();
    }
  }

  /** Returns {@code first}, and the records of the further entries while they are valid and fit. */
  private static List<byte[]> encodeGroup(
      byte[] first, List<NewEntry> entries, long position, long maxGroupBytes) {
    var records = new ArrayList<>(List.of(first));
    long byteCount = first.length;
    for (NewEntry entry : entries.subList(1, entries.size())) {
      if (byteCount + entry.payload().length > maxGroupBytes) {
        break;
      }
      byte[] record;
      try {
        record = QueuedEvent.encodeEvent(position + byteCount, entry);
      } catch (IllegalArgumentException | ChainlogException e) {
        break; // Its caller gets the exception when it is the first of a group.
      }
      byteCount += record.length;
      if (byteCount > maxGroupBytes) {
        break;
      }
      records.add(record);
    }
    return records;
  }

  private static byte[] concatenateRecords(List<byte[]> records) {
    if (records.size() == 1) {
      return records.get(0);
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(records.stream().mapToInt(record -> record.length).sum());
    records.forEach(bytes::put);
    return bytes.array();
  }

  private void appendRecord(byte[] record, long position, boolean isRepeated) throws IOException {
    // After a failed write or sync the file's content is unknown, so nothing may follow it.
    hasWriteFailed = true;
    long segmentBytes = position - segments.lastKey();
    if (segmentBytes == 0
        || segmentBytes + record.length > SEGMENT_BYTES
        || directory.getSegmentBytes(segments.lastKey()) != segmentBytes) {
      startSegment(position);
    }
    long base = segments.lastKey();
    directory.appendRecord(base, position - base, record);
    manifest.setByteCount(base, position - base + record.length);
    manifest.writeChanges();
    hasWriteFailed = false;
    getSegment(position).byteCount += record.length;
    pendingBytes.addAndGet(record.length);
    if (isRepeated) {
      repeatedPositions.add(position);
    }
    endPosition = position + record.length;
  }

  /** Lists the segment before its first write, because all bytes of an unlisted one count. */
  private void startSegment(long base) throws IOException {
    directory.syncSegment(base);
    manifest.setByteCount(base, 0);
    manifest.writeChanges();
    segments.putIfAbsent(base, new Segment(0));
  }

  /** Reads the synced events of one segment, from {@code position} or earlier to its end. */
  synchronized Chunk readChunk(long position, DamageHandler damageHandler) throws IOException {
    SegmentContent content = readContent(position);
    var events = new ArrayList<QueuedEvent>();
    content.decodeEvents(skipFinishedRanges(damageHandler), (event, index) -> events.add(event));
    return new Chunk(content.startPosition(), content.endPosition(), events);
  }

  /** Returns the unsaved refusals of the segment at {@code base}, which may have been deleted. */
  synchronized List<QueuedEvent> readUnsavedRefusals(long base) throws IOException {
    var events = new ArrayList<QueuedEvent>();
    if (segments.containsKey(base)) {
      visitRecords(
          base,
          (event, location) -> {
            if (event.isUnsavedRefusal() && event.position() >= finishedPosition) {
              events.add(event);
            }
          });
    }
    return events;
  }

  /**
   * Overwrites the checksum of the event's record. Only the first mark is synced, because losing
   * the second only saves the event again.
   */
  synchronized void markEvent(QueuedEvent event, ResultMark mark) throws IOException {
    checkOpen();
    long base = findBase(event.position());
    if (!recordLocations.containsKey(event.position())) {
      recordLocations.clear();
      visitRecords(base, (found, location) -> recordLocations.put(found.position(), location));
    }
    RecordLocation location = recordLocations.get(event.position());
    if (location == null) {
      return; // No process sends a record that has been damaged since it was read.
    }
    var checksums = Map.of(location.byteIndex(), location.checksum() ^ mark.encodeMark());
    reserve.runWrite(() -> directory.overwriteChecksums(base, checksums, !mark.isSaved()));
  }

  /** One step, because a compaction after the mark would release the event's space as well. */
  synchronized void markAndFinishEvent(QueuedEvent event, ResultMark mark) throws IOException {
    markEvent(event, mark);
    finishEvent(event);
  }

  /** Returns whether a restart would send an acknowledged event again. */
  boolean hasUnmarkedEvents() {
    return unmarkedPositions.values().stream().anyMatch(position -> position >= finishedPosition);
  }

  /**
   * Marks the acknowledged events that follow an unfinished one. After a trim, the log would refuse
   * them if a later process sent them again. Not synced, like the progress.
   */
  synchronized void markAcknowledgedEvents(Predicate<QueuedEvent> hasResult) throws IOException {
    for (var segment : Map.copyOf(unmarkedPositions).entrySet()) {
      long base = segment.getKey();
      if (!isClosed && segment.getValue() >= finishedPosition) {
        var checksums = new HashMap<Integer, Integer>();
        visitRecords(
            base,
            (event, location) -> {
              if (event.position() >= finishedPosition
                  && event.mark() == null
                  && hasResult.test(event)) {
                checksums.put(
                    location.byteIndex(),
                    location.checksum() ^ ResultMark.ACKNOWLEDGED.encodeMark());
              }
            });
        reserve.runWrite(
            () -> directory.overwriteChecksums(base, checksums, /* isSynced= */ false));
      }
      unmarkedPositions.remove(base);
    }
  }

  void recordAcknowledgement(QueuedEvent event) {
    unmarkedPositions.merge(findBase(event.position()), event.position(), Math::max);
    finishEvent(event);
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isInNewestSegment(long position) {
    return position >= segments.lastKey();
  }

  /** Releases the space of an event that has its final result. */
  synchronized void finishEvent(QueuedEvent event) {
    repeatedPositions.remove(event.position());
    Segment segment = getSegment(event.position());
    long byteCount = Math.min(event.byteCount(), segment.byteCount - segment.finishedBytes);
    segment.finishedBytes += byteCount;
    finishedBytes += byteCount;
    // A segment's first result also follows the moment at which its predecessor became deletable.
    mayHaveFinishedSegment |=
        segment.finishedBytes == byteCount
            || (segment.isFinished() && !isInNewestSegment(event.position()));
    pendingBytes.addAndGet(-byteCount);
  }

  /** Records that every event before {@code position} is finished, and deletes whole segments. */
  synchronized void recordProgress(long position) throws IOException {
    try {
      reserve.runWrite(() -> directory.writeProgress(position));
    } catch (IOException e) {
      // The deletions below may be the only way to free space for this write.
      LOGGER.warn(
          "cannot record position={} in queue directory={}: {}", position, directory, e.toString());
    }
    for (long base : segments.headMap(findBase(position)).keySet()) {
      replaceSegment(base, new byte[0]);
    }
    finishedPosition = position;
  }

  /**
   * Compacts one segment, and returns whether it did. One with unfinished events is rewritten only
   * if finished events take more than two segments and an eighth of the pending bytes, which bounds
   * both the space and the rewriting. Others go first, because their deletion needs no space.
   *
   * @param isSpaceNeeded also rewrites a segment of which at least half is finished, or any while
   *     rewrites would free half a segment in total
   */
  synchronized boolean compactSegment(Predicate<QueuedEvent> isFinished, boolean isSpaceNeeded)
      throws IOException {
    long reclaimableBytes = finishedBytes - getSegment(segments.lastKey()).finishedBytes;
    boolean isRewriteDue =
        finishedBytes > 2L * SEGMENT_BYTES + pendingBytes.get() / 8
            || (isSpaceNeeded && reclaimableBytes >= SEGMENT_BYTES / 2);
    if (!isRewriteDue && !isSpaceNeeded && !mayHaveFinishedSegment) {
      return false;
    }
    Optional<Long> selectedBase =
        segments.headMap(segments.lastKey()).entrySet().stream()
            .filter(segment -> segment.getValue().finishedBytes > 0)
            .filter(
                segment ->
                    isRewriteDue
                        || segment.getValue().isFinished()
                        || (isSpaceNeeded && segment.getValue().isHalfFinished()))
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparing(Segment::isFinished)
                        .thenComparingLong(segment -> segment.finishedBytes)))
            .map(Map.Entry::getKey);
    if (selectedBase.isEmpty()) {
      mayHaveFinishedSegment = false;
      return false;
    }
    long base = selectedBase.get();
    SegmentContent content = readContent(base);
    var retained = new ByteArrayOutputStream();
    content.decodeEvents(
        skipFinishedRanges(undeliverable::saveDamagedRange),
        (event, index) -> {
          if (!isFinished.test(event)) {
            retained.write(content.bytes(), index, event.byteCount());
          }
        });
    replaceSegment(base, retained.toByteArray());
    finishedPosition = Math.max(getFinishedPosition(), segments.firstKey());
    return true;
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    synchronized (appendLock) {
      try (directory) {
        manifest.close();
      }
    }
  }

  long findBase(long position) {
    return Objects.requireNonNull(segments.floorKey(position));
  }

  private Segment getSegment(long position) {
    return Objects.requireNonNull(segments.floorEntry(position)).getValue();
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("queue directory=" + directory + " is closed");
    }
  }

  /** Reads the confirmed bytes of one segment, from {@code position} or earlier to its end. */
  private SegmentContent readContent(long position) throws IOException {
    long syncedPosition = endPosition;
    long base = findBase(position);
    Long nextBase = segments.higherKey(position);
    // Only in the newest segment does a position determine the byte index.
    long startIndex = nextBase == null ? position - base : 0;
    long endIndex = nextBase == null ? syncedPosition - base : getSegment(base).byteCount;
    return new SegmentContent(
        directory.readSegment(base, startIndex, endIndex),
        endIndex - startIndex,
        base + startIndex,
        nextBase == null ? syncedPosition : nextBase);
  }

  /** Damage to finished events loses nothing. */
  private DamageHandler skipFinishedRanges(DamageHandler handler) {
    return range -> {
      if (range.endPosition() > finishedPosition) {
        handler.handleRange(range);
      }
    };
  }

  private void visitRecords(long base, BiConsumer<QueuedEvent, RecordLocation> visitor)
      throws IOException {
    SegmentContent content = readContent(base);
    content.decodeEvents(
        range -> {},
        (event, index) -> {
          ByteBuffer record = ByteBuffer.wrap(content.bytes()).slice(index, event.byteCount());
          visitor.accept(event, new RecordLocation(index, QueuedEvent.computeChecksum(record)));
        });
  }

  /** Replaces a segment by its unfinished records, or deletes it if there are none. */
  private void replaceSegment(long base, byte[] records) throws IOException {
    Segment segment = getSegment(base);
    recordLocations.clear();
    if (records.length == 0) {
      manifest.removeSegment(base);
      // The deletion may be the only way to free space for this write, so it is repeated.
      tryWriteManifest();
      Files.deleteIfExists(directory.getSegmentPath(base));
      segments.remove(base);
      tryWriteManifest();
    } else {
      rewriteSegment(base, records);
    }
    unmarkedPositions.remove(base);
    finishedBytes -= segment.finishedBytes;
    pendingBytes.addAndGet(records.length - (segment.byteCount - segment.finishedBytes));
  }

  private void rewriteSegment(long base, byte[] records) throws IOException {
    Path file = directory.getSegmentPath(base);
    try {
      manifest.setByteCount(base, records.length);
      reserve.runWrite(manifest::writeChanges);
      reserve.runCopy(() -> DurableFiles.writeFile(file, records));
    } catch (IOException e) {
      // If only the directory's sync failed, the file has been replaced.
      if (directory.getSegmentBytes(base) != records.length) {
        manifest.setByteCount(base, getSegment(base).byteCount);
        tryWriteManifest();
        throw e;
      }
    }
    segments.put(base, new Segment(records.length));
  }

  /** A change that cannot be written now is part of the next write. */
  private void tryWriteManifest() {
    try {
      reserve.runWrite(manifest::writeChanges);
    } catch (IOException e) {
      LOGGER.warn("cannot write the manifest of queue directory={}: {}", directory, e.toString());
    }
  }
}
