package io.chainlog.storage.io;

import static io.chainlog.storage.io.OpenFile.PAGE_BYTES;

import io.chainlog.linux.ReadRing;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads many ranges of a file. Neighbouring ranges form a span, which is one disk request. Spans go
 * to the disk in groups through io_uring. Without it, or after any failure, they are read on a pool
 * of threads.
 */
final class RangeReader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeReader.class);

  /** Bounds the bytes of other logs that a read takes from the disk's bandwidth. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  /** Bounds the requests and the bytes that are on the disk ahead of an append. */
  private static final int QUEUE_COUNT = 4;

  private static final int BUFFER_BYTES = LinuxCalls.HUGE_PAGE_BYTES / QUEUE_COUNT;

  private static final int THREAD_COUNT = 16;

  /** A single span up to this size is a point read, which does not wait for a queue. */
  private static final int MAX_POINT_READ_BYTES = 288 << 10;

  /** Whole pages that contain {@code ranges}. */
  private record Span(long position, int length, List<FileRange> ranges) {
    boolean isCoveredBy(int byteCount) {
      return position + byteCount >= ranges.getLast().getEndPosition();
    }

    void fillRanges(MemorySegment pages) {
      for (FileRange range : ranges) {
        MemorySegment.copy(
            pages,
            ValueLayout.JAVA_BYTE,
            range.position - position,
            range.bytes,
            0,
            range.bytes.length);
      }
    }
  }

  private record ReadQueue(ReadRing ring, MemorySegment buffer) {}

  private final Path directoryPath;
  private final FileSource source;
  private final Semaphore permits = new Semaphore(QUEUE_COUNT, true);
  private final ArrayDeque<ReadQueue> idleQueues = new ArrayDeque<>();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("storage-span-", 0).factory());

  /** The queues open on first use, because most nodes rarely read from disk. */
  private boolean mustOpenQueues;

  RangeReader(Path directoryPath, FileSource source, boolean usesRings) {
    this.directoryPath = directoryPath;
    this.source = source;
    this.mustOpenQueues = usesRings;
  }

  void readRanges(String name, List<FileRange> ranges) throws IOException {
    List<Span> spans = groupRanges(ranges);
    boolean isPointRead = spans.size() == 1 && spans.getFirst().length <= MAX_POINT_READ_BYTES;
    List<Span> unread = isPointRead ? spans : tryReadConcurrently(name, spans);
    if (unread.size() == 1) {
      readSpan(name, unread.getFirst());
    } else {
      readOnThreads(name, unread);
    }
  }

  /** No read may be running. */
  @Override
  public synchronized void close() {
    mustOpenQueues = false;
    idleQueues.forEach(queue -> queue.ring.close());
    idleQueues.clear();
    threads.shutdown();
  }

  private void readSpan(String name, Span span) throws IOException {
    if (span.ranges.size() == 1) {
      FileRange range = span.ranges.getFirst();
      source.readFile(name, range.position, range.bytes);
      return;
    }
    var pages = new byte[span.length];
    source.readFile(name, span.position, pages);
    span.fillRanges(MemorySegment.ofArray(pages));
  }

  private void readOnThreads(String name, List<Span> spans) throws IOException {
    var tasks = new ArrayList<Callable<Span>>();
    for (Span span : spans) {
      tasks.add(
          () -> {
            readSpan(name, span);
            return span;
          });
    }
    try {
      for (Future<Span> result : threads.invokeAll(tasks)) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while reading file=" + name, e);
    }
  }

  private static List<Span> groupRanges(List<FileRange> ranges) {
    var spans = new ArrayList<Span>();
    for (int fromIndex = 0; fromIndex < ranges.size(); ) {
      long start = ranges.get(fromIndex).position / PAGE_BYTES * PAGE_BYTES;
      long end = ranges.get(fromIndex).getEndPosition();
      int toIndex = fromIndex + 1;
      for (; toIndex < ranges.size(); toIndex++) {
        FileRange next = ranges.get(toIndex);
        if (next.position < end
            || next.position - end > MAX_GAP_BYTES
            || next.getEndPosition() - start > BUFFER_BYTES) {
          break;
        }
        end = next.getEndPosition();
      }
      int length = Math.ceilDiv((int) (end - start), PAGE_BYTES) * PAGE_BYTES;
      spans.add(new Span(start, length, ranges.subList(fromIndex, toIndex)));
      fromIndex = toIndex;
    }
    return spans;
  }

  /** Returns the spans that are still unread. */
  private List<Span> tryReadConcurrently(String name, List<Span> spans) {
    Path path = directoryPath.resolve(name);
    var unread = new ArrayList<Span>();
    var group = new ArrayList<Span>();
    int groupBytes = 0;
    for (Span span : spans) {
      if (span.length > BUFFER_BYTES) {
        unread.add(span);
        continue;
      }
      if (group.size() == ReadRing.CAPACITY || groupBytes + span.length > BUFFER_BYTES) {
        unread.addAll(tryReadGroup(path, group));
        group.clear();
        groupBytes = 0;
      }
      group.add(span);
      groupBytes += span.length;
    }
    if (!group.isEmpty()) {
      unread.addAll(tryReadGroup(path, group));
    }
    return unread;
  }

  /** Returns the spans that are still unread. */
  private List<Span> tryReadGroup(Path path, List<Span> spans) {
    permits.acquireUninterruptibly();
    ReadQueue queue = null;
    try {
      queue = takeQueue();
      if (queue == null) {
        return spans;
      }
      var reads = new ArrayList<ReadRing.Read>();
      long usedBytes = 0;
      for (Span span : spans) {
        reads.add(new ReadRing.Read(span.position, queue.buffer.asSlice(usedBytes, span.length)));
        usedBytes += span.length;
      }
      int[] byteCounts = queue.ring.readFile(path, reads);
      var unread = new ArrayList<Span>();
      for (int index = 0; index < spans.size(); index++) {
        Span span = spans.get(index);
        if (span.isCoveredBy(byteCounts[index])) {
          span.fillRanges(reads.get(index).target());
        } else {
          unread.add(span);
        }
      }
      return unread;
    } finally {
      releaseQueue(queue);
    }
  }

  private synchronized @Nullable ReadQueue takeQueue() {
    if (mustOpenQueues) {
      mustOpenQueues = false;
      openQueues();
    }
    return idleQueues.pollLast();
  }

  private synchronized void releaseQueue(@Nullable ReadQueue queue) {
    if (queue != null) {
      idleQueues.add(queue);
    }
    permits.release();
  }

  private void openQueues() {
    var rings = new ArrayList<ReadRing>();
    for (int index = 0; index < QUEUE_COUNT; index++) {
      ReadRing.tryOpenRing().ifPresent(rings::add);
    }
    if (rings.isEmpty()) {
      LOGGER.info("io_uring is unavailable, so interleaved logs are read one request at a time");
      return;
    }
    MemorySegment page = MemorySegment.ofBuffer(OpenFile.allocateHugePage());
    for (ReadRing ring : rings) {
      long position = (long) idleQueues.size() * BUFFER_BYTES;
      idleQueues.add(new ReadQueue(ring, page.asSlice(position, BUFFER_BYTES)));
    }
  }
}
