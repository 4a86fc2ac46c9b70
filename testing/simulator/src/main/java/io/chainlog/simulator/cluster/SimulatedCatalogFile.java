package io.chainlog.simulator.cluster;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.replication.CatalogFile;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.List;

/** The catalog as a file of the simulated disk, so that it shares that disk's faults. */
record SimulatedCatalogFile(MemoryDirectory directory) implements CatalogFile {
  private static final String TEMPORARY_NAME = CatalogRecord.FILE_NAME + ".tmp";

  @Override
  public byte[] getInitialContent() {
    try {
      byte[] content = new byte[(int) directory.getFileSize(CatalogRecord.FILE_NAME)];
      directory.readFile(CatalogRecord.FILE_NAME, 0, content);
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
        writeFile(TEMPORARY_NAME, content);
      } finally {
        directory.deleteFile(TEMPORARY_NAME);
      }
      writeFile(CatalogRecord.FILE_NAME, content);
      directory.syncDirectory();
    } catch (IOException _) {
      // The node goes on without a current catalog.
    }
  }

  private void writeFile(String name, byte[] content) throws IOException {
    directory.createFile(name);
    directory.writeFile(name, 0, List.of(content));
    directory.syncFile(name);
  }
}
