package io.chainlog.node.control;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.platform.DurableFiles;
import io.chainlog.replication.CatalogFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link CatalogFile} on a disk. Its errors are only logged, because every node has a copy. */
public final class DiskCatalogFile implements CatalogFile, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCatalogFile.class);

  private final Path path;

  /** One thread that exists only while it writes. A queued write is replaced by a later one. */
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("catalog-writer").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  public DiskCatalogFile(Path dataDirectory) {
    path = dataDirectory.resolve(CatalogRecord.FILE_NAME);
  }

  @Override
  public byte[] getInitialContent() {
    try {
      return Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    } catch (IOException exception) {
      LOGGER.warn("cannot read file={}: {}", path, exception.toString());
      return new byte[0];
    }
  }

  @Override
  public void replaceContent(byte[] content) {
    writer.execute(
        () -> {
          try {
            DurableFiles.writeFile(path, content);
          } catch (IOException exception) {
            LOGGER.warn("cannot write file={}: {}", path, exception.toString());
          }
        });
  }

  @Override
  public void close() {
    writer.close();
  }
}
