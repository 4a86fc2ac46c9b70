package io.chainlog.storage.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StorageOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Deduplicates and commits empty entries as a head does. Entry {@code n} has client {@code n %
 * clientCount} and request id {@code idStep * (n / clientCount)}. It prints the core thread's time
 * for each entry and the live heap, and then checks retries.
 *
 * <pre>directory entryCount clientCount clientIdBytes idStep</pre>
 */
final class ClientIndexBenchmark {
  private static final int BATCH_ENTRIES = 2000;
  private static final int REPORT_COUNT = 10;
  private static final int RETRY_COUNT = 1000;

  private final BenchmarkNode node;
  private final LogStore log;
  private final long clientCount;
  private final int clientIdBytes;
  private final long idStep;
  private long coreNanos;
  private long lookupCount;
  private long completedLookupCount;

  private ClientIndexBenchmark(BenchmarkNode node, String[] arguments) {
    this.node = node;
    this.log = node.store.openLog(0);
    this.clientCount = Long.parseLong(arguments[2]);
    this.clientIdBytes = Integer.parseInt(arguments[3]);
    this.idStep = Long.parseLong(arguments[4]);
  }

  public static void main(String[] arguments) throws IOException {
    StorageOptions options = StorageOptions.DEFAULT.limitToHeap(Runtime.getRuntime().maxMemory());
    try (var node = new BenchmarkNode(Path.of(arguments[0]), options)) {
      var benchmark = new ClientIndexBenchmark(node, arguments);
      benchmark.appendEntries(Long.parseLong(arguments[1]));
      benchmark.checkRetries();
    }
  }

  private void appendEntries(long entryCount) {
    log.appendBatch(RecordBatch.createMarker(1, 0));
    for (int report = 1; report <= REPORT_COUNT; report++) {
      long startOffset = log.getEndOffset();
      long startNanos = System.nanoTime();
      var commits = new LatencySamples();
      coreNanos = 0;
      while (log.getEndOffset() < entryCount * report / REPORT_COUNT) {
        commits.addSample(appendBatch());
      }
      long count = log.getEndOffset() - startOffset;
      long entriesPerSecond = count * 1_000_000_000 / (System.nanoTime() - startNanos);
      ManagementFactory.getMemoryMXBean().gc();
      System.out.printf(
          "entries=%d per_second=%d lookups=%d live_heap_mib=%d core_ns=%d commits: %s%n",
          log.getEndOffset(),
          entriesPerSecond,
          lookupCount,
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
          coreNanos / count,
          commits.formatPercentiles());
    }
  }

  /** Returns the duration of the commit. */
  private long appendBatch() {
    int entryBytes = EntryFormat.HEADER_BYTES + clientIdBytes;
    var buffer = ByteBuffer.allocate(RecordBatch.HEADER_BYTES + BATCH_ENTRIES * entryBytes);
    buffer.position(RecordBatch.HEADER_BYTES);
    long firstOffset = log.getEndOffset();
    for (long offset = firstOffset; buffer.hasRemaining(); offset++) {
      buffer.put(EntryFormat.encodeEntry(getClientId(offset), getRequestId(offset), new byte[0]));
    }
    byte[] bytes = buffer.array();
    long checkStartNanos = System.nanoTime();
    for (int count = 0; count < BATCH_ENTRIES; count++) {
      int index = RecordBatch.HEADER_BYTES + count * entryBytes;
      long requestId = EntryFormat.getRequestId(bytes, index);
      if (!log.isNewRequest(bytes, index + EntryFormat.HEADER_BYTES, clientIdBytes, requestId)) {
        startLookup(firstOffset + count);
      }
    }
    coreNanos += System.nanoTime() - checkStartNanos;
    node.runUntil(() -> completedLookupCount == lookupCount && !node.store.isWriterBusy());
    node.store.flushWrites();
    log.appendBatch(RecordBatch.sealBatch(bytes, BATCH_ENTRIES, 1, firstOffset, firstOffset));
    long commitStartNanos = System.nanoTime();
    log.commitTo(log.getEndOffset());
    long commitNanos = System.nanoTime() - commitStartNanos;
    coreNanos += commitNanos;
    return commitNanos;
  }

  private void startLookup(long offset) {
    lookupCount++;
    log.findRequest(
        getClientId(offset),
        getRequestId(offset),
        result -> {
          if (!(result instanceof LookupResult.Absent)) {
            throw new AssertionError("result=" + result + " for the new offset=" + offset);
          }
          completedLookupCount++;
        });
  }

  private void checkRetries() {
    for (int count = 0; count < RETRY_COUNT; count++) {
      long offset = log.getCommitOffset() / RETRY_COUNT * count + count;
      byte[] clientId = getClientId(offset);
      LookupResult result =
          node.awaitResult(done -> log.findRequest(clientId, getRequestId(offset), done));
      if (!(result instanceof LookupResult.Found found && found.entry().offset() == offset)) {
        throw new AssertionError("result=" + result + " for the retry of offset=" + offset);
      }
    }
  }

  private byte[] getClientId(long offset) {
    // An odd multiplier scatters the ids and keeps them distinct.
    String digits = Long.toHexString((offset % clientCount * 0x9e3779b97f4bL) & 0xffffffffffffL);
    return (digits + "-".repeat(clientIdBytes - digits.length())).getBytes(UTF_8);
  }

  private long getRequestId(long offset) {
    return idStep * (offset / clientCount);
  }
}
