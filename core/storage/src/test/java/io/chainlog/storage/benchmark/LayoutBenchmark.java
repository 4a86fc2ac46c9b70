package io.chainlog.storage.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.chainlog.storage.io.DiskDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Compares file layouts without the rest of the store. Entries of 1 KiB arrive at a fixed rate, and
 * each writer syncs all that are waiting in one round. Latency counts from the intended arrival.
 *
 * <p>Arguments: directory, node count, logs per node, entries per second per node, layouts.
 */
final class LayoutBenchmark {
  private static final int ENTRY_BYTES = 1024;
  private static final int MAX_ROUND_ENTRIES = 4096;
  private static final long DURATION_NANOS = 2_000_000_000L;
  private static final byte[] ENTRY = "x".repeat(ENTRY_BYTES).getBytes(UTF_8);

  enum Layout {
    /** A buffered file and a writer for each log. */
    PER_LOG,
    /** A direct shared journal, and unsynced per-log files that are synced every 32 MiB. */
    JOURNAL,
    SHARED_BUFFERED,
    SHARED_DIRECT_GROWING,
    /** The store's layout. */
    SHARED_DIRECT_PREALLOCATED,
    /** Overwrites a file that was written before the run, as if it were recycled. */
    SHARED_DIRECT_RECYCLED
  }

  private final LatencySamples latencies = new LatencySamples();
  private final AtomicLong roundCount = new AtomicLong();
  private final Layout layout;
  private final int logCount;
  private final double entriesPerNano;

  private LayoutBenchmark(Layout layout, int logCount, double entriesPerSecond) {
    this.layout = layout;
    this.logCount = logCount;
    this.entriesPerNano = entriesPerSecond / 1e9 / (layout == Layout.PER_LOG ? logCount : 1);
  }

  public static void main(String[] arguments) throws Exception {
    for (String name : List.of(arguments).subList(4, arguments.length)) {
      new LayoutBenchmark(
              Layout.valueOf(name),
              Integer.parseInt(arguments[2]),
              Double.parseDouble(arguments[3]))
          .runWriters(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    }
  }

  private void runWriters(Path root, int nodeCount) throws Exception {
    int writerCount = nodeCount * (layout == Layout.PER_LOG ? logCount : 1);
    String name = layout == Layout.PER_LOG || layout == Layout.SHARED_BUFFERED ? "log" : "log.data";
    var directories = new ArrayList<DiskDirectory>();
    var writers = new ArrayList<Callable<Long>>();
    for (int index = 0; index < writerCount; index++) {
      Path path = root.resolve("writer-" + index);
      DiskDirectory directory = DiskDirectory.openDirectory(path);
      prepareFile(directory, name);
      directories.add(directory);
      writers.add(() -> runWriter(directory, name, path));
    }
    long entryCount = 0;
    long startNanos = System.nanoTime();
    try (var pool = Executors.newFixedThreadPool(writerCount)) {
      for (Future<Long> result : pool.invokeAll(writers)) {
        entryCount += result.get();
      }
    }
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%-27s %5.0f MB/s %6.0f syncs/s %s%n",
        layout,
        (double) entryCount * ENTRY_BYTES / seconds / 1e6,
        (double) roundCount.get() / seconds,
        latencies.formatPercentiles());
    for (DiskDirectory directory : directories) {
      for (String file : directory.listFiles()) {
        directory.deleteFile(file);
      }
      directory.syncDirectory();
      directory.close();
    }
  }

  private void prepareFile(DiskDirectory directory, String name) throws IOException {
    int entryCount = (int) (entriesPerNano * DURATION_NANOS) + MAX_ROUND_ENTRIES;
    directory.createFile(name);
    if (layout == Layout.SHARED_DIRECT_RECYCLED) {
      directory.writeFile(name, 0, Collections.nCopies(entryCount, ENTRY));
    } else if (layout == Layout.SHARED_DIRECT_PREALLOCATED || layout == Layout.JOURNAL) {
      directory.resizeFile(name, (long) entryCount * ENTRY_BYTES);
    }
    directory.syncFile(name);
  }

  private long runWriter(DiskDirectory directory, String name, Path path) throws IOException {
    var logFiles = new ArrayList<FileChannel>();
    for (int log = 0; layout == Layout.JOURNAL && log < logCount; log++) {
      logFiles.add(FileChannel.open(path.resolve("log-" + log), CREATE, WRITE));
    }
    long startNanos = System.nanoTime();
    long syncedCount = 0;
    try (var rewriter = Executors.newSingleThreadExecutor()) {
      for (long elapsed; (elapsed = System.nanoTime() - startNanos) < DURATION_NANOS; ) {
        long waitingCount = (long) ((double) elapsed * entriesPerNano) + 1 - syncedCount;
        int count = (int) Math.min(MAX_ROUND_ENTRIES, waitingCount);
        if (count <= 0) {
          LockSupport.parkNanos((long) ((double) syncedCount / entriesPerNano) - elapsed);
          continue;
        }
        directory.writeFile(name, syncedCount * ENTRY_BYTES, Collections.nCopies(count, ENTRY));
        directory.syncFile(name);
        roundCount.incrementAndGet();
        long syncedNanos = System.nanoTime() - startNanos;
        for (long entry = syncedCount; entry < syncedCount + count; entry++) {
          latencies.addSample(syncedNanos - (long) ((double) entry / entriesPerNano));
        }
        if (layout == Layout.JOURNAL) {
          boolean syncs = (syncedCount + count) >> 15 != syncedCount >> 15;
          var _ = rewriter.submit(() -> rewriteEntries(logFiles, count, syncs));
        }
        syncedCount += count;
      }
    }
    for (FileChannel file : logFiles) {
      file.force(false);
      file.close();
    }
    return syncedCount;
  }

  private static int rewriteEntries(List<FileChannel> logFiles, int count, boolean syncs)
      throws IOException {
    var bytes = new byte[count * ENTRY_BYTES / logFiles.size()];
    for (FileChannel file : logFiles) {
      file.write(ByteBuffer.wrap(bytes));
      if (syncs) {
        file.force(false);
      }
    }
    return count;
  }
}
