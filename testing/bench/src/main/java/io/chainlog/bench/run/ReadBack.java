package io.chainlog.bench.run;

import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.traffic.EntryCodec;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads logs from their start on every serving member after all appends have ended. */
final class ReadBack {
  private static final int MAX_ENTRIES_PER_READ = 16_384;

  /** A member may be repairing a damaged range or rejoining its chain. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private static final long RETRY_DELAY_MS = 200;

  /**
   * Logs are interleaved on disk, so a read waits for many small requests, and many must overlap.
   */
  private static final int READS_PER_THREAD = 6;

  private final Workload workload;
  private final EntryCodec codec;
  private final BlockingQueue<Driver.Reader> idleReaders = new LinkedBlockingQueue<>();
  private final Driver.Reader queryReader;
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();

  /** Holds the reads that found no entry below a latest offset, for the checker. */
  private final WorkerHistory history = new WorkerHistory();

  ReadBack(Workload workload, Driver driver, int threadCount) {
    this.workload = workload;
    this.codec = new EntryCodec(workload);
    this.queryReader = driver.createReader(0);
    IntStream.range(0, threadCount * READS_PER_THREAD)
        .mapToObj(index -> driver.createReader(index % threadCount))
        .forEach(idleReaders::add);
  }

  /** Returns the latest offset by log index, and 0 for the other logs and those that fail. */
  long[] fetchEndOffsets(List<Integer> logs, int logCount) throws InterruptedException {
    var endOffsets = new long[logCount];
    runTasks(
        logs,
        log -> endOffsets[log] = callWithRetries(() -> queryReader.fetchLatestOffset(log)),
        log -> "the latest-offset query of log " + log);
    return endOffsets;
  }

  /** Returns one image per member that returned its whole log. */
  List<LogImage> readLogs(List<Integer> logs) throws InterruptedException {
    var images = new ConcurrentLinkedQueue<LogImage>();
    runTasks(
        logs,
        log -> {
          long endOffset = callWithRetries(() -> queryReader.fetchLatestOffset(log));
          readMembers(log, endOffset, images);
        },
        log -> "the read-back of log " + log);
    return List.copyOf(images);
  }

  WorkerHistory getHistory() {
    return history;
  }

  List<String> getErrors() {
    return List.copyOf(errors);
  }

  /** The controller may move a replica meanwhile. Its new member is then read in its place. */
  private void readMembers(int log, long endOffset, Queue<LogImage> images)
      throws InterruptedException, ExecutionException {
    Set<String> attemptedMembers = ConcurrentHashMap.newKeySet();
    var hasUnreadMember = new AtomicBoolean(true);
    while (hasUnreadMember.getAndSet(false)) {
      runTasks(
          listMembers(log).stream().filter(attemptedMembers::add).toList(),
          member -> {
            LogImage image = readMember(member, log, endOffset);
            if (image == null) {
              attemptedMembers.remove(member);
              hasUnreadMember.set(true);
            } else {
              images.add(image);
            }
          },
          member -> "the read-back of log %d from %s".formatted(log, member));
    }
  }

  private List<String> listMembers(int log) throws InterruptedException, ExecutionException {
    return callWithRetries(() -> queryReader.listMembers(log));
  }

  /** Returns null if a read fails and the member has left the chain or has trimmed the offset. */
  private @Nullable LogImage readMember(String member, int log, long endOffset)
      throws InterruptedException, ExecutionException {
    var image =
        new LogImage("member " + member, log, fetchStartOffset(member, log, endOffset).get());
    Driver.EntryVisitor visitor =
        (offset, clientIndex, requestId, buffer, index, length) ->
            image.addEntry(
                offset, codec.identifyEntry(clientIndex, requestId, buffer, index, length));
    Driver.Reader reader = idleReaders.take();
    try {
      while (image.getNextOffset() < endOffset && image.getFirstAnomaly() == null) {
        long offset = image.getNextOffset();
        int count = (int) Math.min(MAX_ENTRIES_PER_READ, endOffset - offset);
        if (!callWithRetries(
            () -> tryReadEntries(reader, member, log, offset, count, endOffset, visitor))) {
          return null;
        }
        if (image.getNextOffset() == offset) {
          synchronized (history) {
            history.addPointRead(
                new WorkerHistory.PointRead(log, offset, EntryIds.ABSENT, EntryIds.ABSENT));
          }
          break;
        }
      }
    } finally {
      idleReaders.add(reader);
    }
    return image;
  }

  /** A member that has trimmed too much, or does not answer, then fails its first read. */
  private CompletableFuture<Long> fetchStartOffset(String member, int log, long endOffset) {
    long maxOffset = workload.computeMaxTrimOffset(endOffset);
    return maxOffset == 0
        ? CompletableFuture.completedFuture(0L)
        : queryReader
            .fetchStartOffset(member, log)
            .handle((offset, failure) -> failure == null ? Math.min(offset, maxOffset) : 0);
  }

  /**
   * Completes with false in place of a failure if the member has left the chain or has trimmed the
   * offset.
   */
  private CompletableFuture<Boolean> tryReadEntries(
      Driver.Reader reader,
      String member,
      int log,
      long offset,
      int count,
      long endOffset,
      Driver.EntryVisitor visitor) {
    return reader
        .readEntries(member, log, offset, count, visitor)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                queryReader
                    .listMembers(log)
                    .thenCombine(
                        fetchStartOffset(member, log, endOffset),
                        (members, startOffset) -> members.contains(member) && startOffset <= offset)
                    .thenCompose(
                        isError ->
                            isError
                                ? CompletableFuture.failedFuture(failure)
                                : CompletableFuture.completedFuture(false)));
  }

  private interface Task<T> {
    void runTask(T item) throws InterruptedException, ExecutionException;
  }

  /** Runs one task per item concurrently, and records the failures as errors. */
  private <T> void runTasks(List<T> items, Task<T> task, Function<T, String> describer)
      throws InterruptedException {
    var calls = new ArrayList<Callable<Boolean>>();
    for (T item : items) {
      calls.add(
          () -> {
            try {
              task.runTask(item);
              return true;
            } catch (ExecutionException | RuntimeException failure) {
              return errors.add(
                  describer.apply(item) + " failed: " + Failures.describeFailure(failure));
            }
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAll(calls);
    }
  }

  private static <T> T callWithRetries(Supplier<CompletableFuture<T>> call)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return call.get().get();
      } catch (ExecutionException failure) {
        if (System.nanoTime() - startNanos > PROGRESS_TIMEOUT.toNanos()) {
          throw failure;
        }
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
  }
}
