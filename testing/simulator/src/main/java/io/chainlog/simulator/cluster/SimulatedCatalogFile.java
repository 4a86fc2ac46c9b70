package io.chainlog.simulator.cluster;

import io.chainlog.replication.CatalogFile;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.List;

/** The catalog as a file of the simulated disk, so that it shares that disk's faults. */
record SimulatedCatalogFile(MemoryDirectory directory) implements CatalogFile {
  @Override
  public byte[] getInitialContent() {
    try {
      byte[] content = new byte[(int) directory.getFileSize(NAME)];
      directory.readFile(NAME, 0, content);
      return content;
    } catch (IOException _) {
      return new byte[0];
    }
  }

  @Override
  public void replaceContent(byte[] content) {
    try {
      directory.createFile(NAME);
      directory.writeFile(NAME, 0, List.of(content));
      directory.syncFile(NAME);
    } catch (IOException _) {
      // As on a real disk, the node goes on without a current catalog.
    }
  }
}
