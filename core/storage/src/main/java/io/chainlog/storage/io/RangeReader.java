package io.chainlog.storage.io;

import static io.chainlog.storage.io.OpenFile.PAGE_BYTES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Reads many ranges of a file. Neighbouring ranges form a span, which is one disk request. The
 * spans of one call are read concurrently on a pool of threads.
 */
final class RangeReader implements AutoCloseable {
  /** Bounds the bytes of other logs that a read takes from the disk's bandwidth. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  /** A disk needs this many requests at a time to reach its rate of small reads. */
  private static final int THREAD_COUNT = 32;

  /** Reads ascending ranges with one request, or a single range of any size. */
  interface SpanSource {
    void readSpan(String name, List<FileRange> span) throws IOException;
  }

  private final SpanSource source;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("storage-span-", 0).factory());

  RangeReader(SpanSource source) {
    this.source = source;
  }

  void readRanges(String name, List<FileRange> ranges) throws IOException {
    List<List<FileRange>> spans = groupRanges(ranges);
    if (spans.size() == 1) {
      source.readSpan(name, spans.getFirst());
    } else {
      readOnThreads(name, spans);
    }
  }

  /** No read may be running. */
  @Override
  public void close() {
    threads.shutdown();
  }

  private void readOnThreads(String name, List<List<FileRange>> spans) throws IOException {
    var tasks = new ArrayList<Callable<List<FileRange>>>();
    for (List<FileRange> span : spans) {
      tasks.add(
          () -> {
            source.readSpan(name, span);
            return span;
          });
    }
    try {
      for (Future<List<FileRange>> result : threads.invokeAll(tasks)) {
        result.get();
      }
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException("cannot read file=" + name, e);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while reading file=" + name, e);
    }
  }

  private static List<List<FileRange>> groupRanges(List<FileRange> ranges) {
    var spans = new ArrayList<List<FileRange>>();
    for (int fromIndex = 0; fromIndex < ranges.size(); ) {
      long start = ranges.get(fromIndex).position / PAGE_BYTES * PAGE_BYTES;
      long end = ranges.get(fromIndex).getEndPosition();
      int toIndex = fromIndex + 1;
      for (; toIndex < ranges.size(); toIndex++) {
        FileRange next = ranges.get(toIndex);
        if (next.position < end
            || next.position - end > MAX_GAP_BYTES
            || next.getEndPosition() - start > OpenFile.BUFFER_BYTES) {
          break;
        }
        end = next.getEndPosition();
      }
      spans.add(ranges.subList(fromIndex, toIndex));
      fromIndex = toIndex;
    }
    return spans;
  }
}
