package io.chainlog.client.queue;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.protocol.ErrorCode;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue's events in segment files. Any thread appends; one thread reads and finishes.
 *
 * <p>A position is never used twice: each start writes to a new segment after the last byte of the
 * previous one, torn or not, and the newest segment is never deleted.
 */
final class EventJournal implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventJournal.class);
  private static final int SEGMENT_BYTES = 4 << 20;

  /** The events of {@code [start, endPosition)} for the start position of a read. */
  record Chunk(List<QueuedEvent> events, long endPosition) {}

  private final QueueDirectory directory;
  private final long maxBytes;
  private final NavigableSet<Long> segmentBases;

  private FileOutputStream activeSegment;
  private boolean hasWriteFailed;

  /** Everything before it is synced. */
  private volatile long endPosition;

  /** Everything before it is acknowledged or saved as undeliverable. */
  private volatile long finishedPosition;

  /** Takes ownership of {@code directory}. An empty one starts at {@code initialPosition}. */
  EventJournal(QueueDirectory directory, long maxBytes, long initialPosition) throws IOException {
    this.directory = directory;
    this.maxBytes = maxBytes;
    segmentBases = directory.listSegmentBases();
    long progress = directory.readProgress();
    long startPosition = initialPosition;
    if (!segmentBases.isEmpty()) {
      // The previous process may have died between a write and its sync.
      directory.openSegment(segmentBases.last()).close();
      startPosition =
          segmentBases.last() + Files.size(directory.getSegmentPath(segmentBases.last()));
    }
    endPosition = Math.max(startPosition, progress);
    activeSegment = directory.openSegment(endPosition);
    segmentBases.add(endPosition);
    finishedPosition = Math.max(progress, segmentBases.first());
  }

  long getEndPosition() {
    return endPosition;
  }

  long getFinishedPosition() {
    return finishedPosition;
  }

  /** Returns the event's position once it is synced. */
  synchronized long appendEvent(Destination destination, byte[] payload) throws IOException {
    if (hasWriteFailed) {
      throw new IOException("queue directory=" + directory + " must be reopened after a failure");
    }
    long position = endPosition;
    byte[] record = QueuedEvent.encodeEvent(position, destination, payload);
    if (position - finishedPosition + record.length > maxBytes) {
      throw new ChainlogException(
          ErrorCode.DISK_FULL,
          "queue directory=%s is at its limit, maxBytes=%d".formatted(directory, maxBytes));
    }
    // After a failed write or sync the file's content is unknown, so nothing may follow it.
    hasWriteFailed = true;
    if (position - segmentBases.last() >= SEGMENT_BYTES) {
      activeSegment.close();
      activeSegment = directory.openSegment(position);
      segmentBases.add(position);
    }
    activeSegment.write(record);
    activeSegment.getFD().sync();
    hasWriteFailed = false;
    endPosition = position + record.length;
    return position;
  }

  /** Reads the synced events from {@code position} to the end of its segment. */
  Chunk readChunk(long position) throws IOException {
    long syncedPosition = endPosition;
    long base = Objects.requireNonNull(segmentBases.floor(position));
    long chunkEnd = Objects.requireNonNullElse(segmentBases.higher(position), syncedPosition);
    byte[] bytes;
    try (var file = new RandomAccessFile(directory.getSegmentPath(base).toFile(), "r")) {
      bytes = new byte[(int) Math.max(0, Math.min(chunkEnd, base + file.length()) - position)];
      file.seek(position - base);
      file.readFully(bytes);
    }
    if (position + bytes.length < chunkEnd) {
      LOGGER.error(
          "queue directory={} has lost positions {}..{}",
          directory,
          position + bytes.length,
          chunkEnd);
    }
    return new Chunk(decodeEvents(bytes, position), chunkEnd);
  }

  /** Records that every event before {@code position} is finished, and deletes whole segments. */
  void finishEvents(long position) throws IOException {
    directory.writeProgress(position);
    long neededBase = Objects.requireNonNull(segmentBases.floor(position));
    for (long base : segmentBases.headSet(neededBase)) {
      Files.delete(directory.getSegmentPath(base));
      segmentBases.remove(base);
    }
    finishedPosition = position;
  }

  Path saveRefusedEvent(QueuedEvent event) throws IOException {
    return directory.saveUndeliverable(event.position() + ".payload", event.payload());
  }

  @Override
  public synchronized void close() throws IOException {
    try (directory) {
      activeSegment.close();
    }
  }

  private List<QueuedEvent> decodeEvents(byte[] bytes, long startPosition) throws IOException {
    var events = new ArrayList<QueuedEvent>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int validEnd = 0;
    int index = 0;
    while (index < bytes.length) {
      QueuedEvent event =
          QueuedEvent.decodeEvent(buffer.slice(index, bytes.length - index), startPosition + index);
      if (event == null) {
        index++;
      } else {
        saveDamagedBytes(Arrays.copyOfRange(bytes, validEnd, index), startPosition + validEnd);
        events.add(event);
        index = (int) (event.endPosition() - startPosition);
        validEnd = index;
      }
    }
    saveDamagedBytes(Arrays.copyOfRange(bytes, validEnd, index), startPosition + validEnd);
    return events;
  }

  /** A torn write cannot be told from corruption of the last record, so both are kept. */
  private void saveDamagedBytes(byte[] bytes, long position) throws IOException {
    if (bytes.length > 0) {
      Path file = directory.saveUndeliverable(position + ".damaged", bytes);
      LOGGER.warn(
          "skipped byteCount={} of a torn or corrupt event; kept in {}", bytes.length, file);
    }
  }
}
