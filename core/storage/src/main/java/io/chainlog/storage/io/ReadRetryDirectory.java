package io.chainlog.storage.io;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs and counts read errors, and bounds their retries. The errors of a file are {@linkplain
 * IoErrors#isTransient transient} until they have lasted for a timeout, so a short outage starts no
 * repair. After the timeout they are final for the task, so a broken file blocks no reader.
 */
public final class ReadRetryDirectory extends ForwardingDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadRetryDirectory.class);

  /** Replacing a hint or client file takes a scan of all logs, so it gets a longer timeout. */
  private static final int DEDUPLICATION_TIMEOUT_FACTOR = 15;

  /** An error starts a new outage after this many timeouts without one. */
  private static final int OUTAGE_GAP_FACTOR = 10;

  private interface ReadOperation {
    long run() throws IOException;
  }

  private record Outage(long firstErrorNanos, long lastErrorNanos, IOException error) {}

  private final LongSupplier clock;
  private final Map<String, Outage> outagesByName = new TreeMap<>();
  private long timeoutNanos;
  private long errorCount;

  /** Creates a directory without retries. Any thread may call {@code clock}. */
  public ReadRetryDirectory(StorageDirectory delegate, LongSupplier clock) {
    super(delegate);
    this.clock = clock;
  }

  public synchronized void setTimeoutNanos(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  public synchronized long getErrorCount() {
    return errorCount;
  }

  /** Throws if a read of one of the files has failed, so that its content is unknown. */
  public synchronized void checkReadsSucceeded(Collection<String> names) throws IOException {
    for (String name : names) {
      Outage outage = outagesByName.get(name);
      if (outage != null) {
        throw new IOException(
            ("recovery cannot read file=%s (%s), and has changed nothing; if the error persists,"
                    + " replace the file with a copy of its readable blocks, or move it away")
                .formatted(name, outage.error),
            outage.error);
      }
    }
  }

  @Override
  public int readFile(String name, long position, byte[] buffer) throws IOException {
    return (int) runRead(name, () -> super.readFile(name, position, buffer));
  }

  @Override
  public void readRanges(String name, List<FileRange> ranges) throws IOException {
    runRead(
        name,
        () -> {
          super.readRanges(name, ranges);
          return 0;
        });
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return runRead(name, () -> super.getFileSize(name));
  }

  private long runRead(String name, ReadOperation operation) throws IOException {
    long startNanos = clock.getAsLong();
    try {
      return operation.run();
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      // The JDK reports EMFILE and ENFILE only as text. They say nothing about the file.
      boolean lacksDescriptor = String.valueOf(e.getMessage()).contains("Too many open files");
      throw recordError(name, startNanos, e) || lacksDescriptor
          ? new RetryableReadException(name, e)
          : new IOException("cannot read file=" + name, e);
    }
  }

  /** Returns whether the outage of the file is shorter than its timeout. */
  private synchronized boolean recordError(String name, long startNanos, IOException error) {
    errorCount++;
    long nowNanos = clock.getAsLong();
    Outage previous = outagesByName.get(name);
    long firstErrorNanos = nowNanos;
    if (previous == null
        || (timeoutNanos > 0
            && startNanos - previous.lastErrorNanos > OUTAGE_GAP_FACTOR * timeoutNanos)) {
      LOGGER.warn("cannot read file={}: {}", name, error.toString());
    } else {
      firstErrorNanos = previous.firstErrorNanos;
    }
    outagesByName.put(name, new Outage(firstErrorNanos, nowNanos, error));
    int factor =
        name.endsWith(".data") || name.endsWith(".index") ? 1 : DEDUPLICATION_TIMEOUT_FACTOR;
    return nowNanos - firstErrorNanos < factor * timeoutNanos;
  }
}
