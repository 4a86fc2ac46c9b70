package io.chainlog.node.control;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.platform.DurableFiles;
import io.chainlog.platform.SpaceReserve;
import io.chainlog.replication.CatalogFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link CatalogFile} on a disk. A failed write is retried and does not stop the node, because
 * every node has a copy.
 */
public final class DiskCatalogFile implements CatalogFile, AutoCloseable {
  static final String RESERVE_FILE_NAME = "catalog-reserve";

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCatalogFile.class);
  private static final long RETRY_INTERVAL_MS = 1_000;
  private static final long RESERVE_BYTES = 1 << 20;

  private final Path path;

  /** Added nodes are the remedy for full disks, and join only once the catalog lists them. */
  private final SpaceReserve reserve;

  private final CountDownLatch closed = new CountDownLatch(1);

  /** One thread that exists only while it writes. A queued write is replaced by a later one. */
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("catalog-writer").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private long submittedCount;
  private volatile long writtenCount;

  public DiskCatalogFile(Path dataDirectory) {
    path = dataDirectory.resolve(CatalogRecord.FILE_NAME);
    reserve = new SpaceReserve(dataDirectory.resolve(RESERVE_FILE_NAME), RESERVE_BYTES);
  }

  @Override
  public byte[] getInitialContent() {
    try {
      return Files.readAllBytes(path);
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException exception) {
      // Without its catalog, the node would confirm a stale table and then overwrite the newer one.
      throw new UncheckedIOException(
          "cannot read file=%s: %s; if the error persists, delete the file"
              .formatted(path, exception),
          exception);
    }
  }

  @Override
  public void replaceContent(byte[] content) {
    long sequence = ++submittedCount;
    writer.execute(() -> writeUntilStored(content, sequence));
  }

  @Override
  public boolean isSynced() {
    return writtenCount == submittedCount;
  }

  @Override
  public void close() {
    closed.countDown();
    writer.close();
  }

  private void allocateReserve() {
    try {
      reserve.allocateSpace();
    } catch (IOException exception) {
      LOGGER.debug("cannot reserve byteCount={} for file={}", RESERVE_BYTES, path, exception);
    }
  }

  /** Retries until newer content is queued, and once more after this file is closed. */
  private void writeUntilStored(byte[] content, long sequence) {
    boolean lastAttempt = false;
    for (boolean firstAttempt = true; ; firstAttempt = false) {
      try {
        reserve.runWrite(() -> DurableFiles.writeFile(path, content));
        writtenCount = sequence;
        allocateReserve();
        if (!firstAttempt) {
          LOGGER.info("wrote file={} after earlier failures", path);
        }
        return;
      } catch (IOException exception) {
        if (firstAttempt) {
          LOGGER.warn("cannot write file={}, retrying: {}", path, exception.toString());
        }
      }
      if (lastAttempt || !writer.getQueue().isEmpty()) {
        return;
      }
      try {
        lastAttempt = closed.await(RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }
}
