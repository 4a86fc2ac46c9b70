package io.chainlog.simulator.cluster;

import io.chainlog.replication.CatalogFile;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog or the shutdown record as a file of the simulated disk, so that it shares that disk's
 * faults.
 */
final class SimulatedCatalogFile implements CatalogFile {
  private final MemoryDirectory directory;
  private final String fileName;
  private byte @Nullable [] pendingContent;

  SimulatedCatalogFile(MemoryDirectory directory, String fileName) {
    this.directory = directory;
    this.fileName = fileName;
  }

  /** Also retries a failed write, as the writer thread of a real node does. */
  @Override
  public boolean isSynced() {
    if (pendingContent != null) {
      replaceContent(pendingContent);
    }
    return pendingContent == null;
  }

  @Override
  public byte[] getInitialContent() {
    try {
      byte[] content = new byte[(int) directory.getFileSize(fileName)];
      directory.readFile(fileName, 0, content);
      return content;
    } catch (IOException _) {
      return new byte[0];
    }
  }

  /** As on a real disk, the replacement is atomic and durable, and a failure keeps the old file. */
  @Override
  public void replaceContent(byte[] content) {
    try {
      try {
        writeFile(fileName + ".tmp", content);
      } finally {
        directory.deleteFile(fileName + ".tmp");
      }
      writeFile(fileName, content);
      directory.syncDirectory();
      pendingContent = null;
    } catch (IOException _) {
      pendingContent = content;
    }
  }

  private void writeFile(String name, byte[] content) throws IOException {
    directory.createFile(name);
    directory.writeFile(name, 0, List.of(content));
    directory.syncFile(name);
  }
}
