package io.chainlog.node.control;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.chainlog.cluster.CatalogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCatalogFileTest {
  private static final byte[] OLD_CONTENT = {1};
  private static final byte[] NEW_CONTENT = {2};

  @TempDir private Path dataDirectory;
  private Path catalogPath;
  private Path temporaryPath;

  /** A file cannot be renamed over a directory, so each write fails until that is deleted. */
  @BeforeEach
  void blockWrites() throws IOException {
    catalogPath = Files.createDirectory(dataDirectory.resolve(CatalogRecord.FILE_NAME));
    temporaryPath = dataDirectory.resolve(CatalogRecord.FILE_NAME + ".tmp");
  }

  @Test
  void retriesFailedWriteWithoutNewContent() throws IOException {
    try (var file = new DiskCatalogFile(dataDirectory)) {
      file.replaceContent(OLD_CONTENT);
      waitUntilStored(temporaryPath, OLD_CONTENT);
      // Only a second attempt can create it again.
      Files.deleteIfExists(temporaryPath);
      waitUntilStored(temporaryPath, OLD_CONTENT);
      Files.delete(catalogPath);

      waitUntilStored(catalogPath, OLD_CONTENT);
    }
  }

  @Test
  void retriesOnlyNewestContent() throws IOException {
    try (var file = new DiskCatalogFile(dataDirectory)) {
      file.replaceContent(OLD_CONTENT);
      waitUntilStored(temporaryPath, OLD_CONTENT);
      file.replaceContent(NEW_CONTENT);
      waitUntilStored(temporaryPath, NEW_CONTENT);
      Files.delete(catalogPath);
    }
    assertArrayEquals(NEW_CONTENT, Files.readAllBytes(catalogPath));
  }

  @Test
  void reportsSyncOnlyAfterWriteHasSucceeded() throws IOException {
    try (var file = new DiskCatalogFile(dataDirectory)) {
      file.replaceContent(OLD_CONTENT);
      waitUntilStored(temporaryPath, OLD_CONTENT);
      assertFalse(file.isSynced());
      Files.delete(catalogPath);

      await().until(file::isSynced);
      assertArrayEquals(OLD_CONTENT, Files.readAllBytes(catalogPath));
    }
  }

  @Test
  void distinguishesReadErrorFromAbsentFile() throws IOException {
    try (var file = new DiskCatalogFile(dataDirectory)) {
      assertThrows(UncheckedIOException.class, file::getInitialContent);
      Files.delete(catalogPath);
      assertArrayEquals(new byte[0], file.getInitialContent());
    }
  }

  @Test
  void releasesReservedSpaceForFailedWrite() throws IOException {
    Path reservePath = dataDirectory.resolve("catalog-reserve");
    Files.delete(catalogPath);
    try (var file = new DiskCatalogFile(dataDirectory)) {
      file.replaceContent(OLD_CONTENT);
    }
    assertEquals(1 << 20, Files.size(reservePath));

    Files.delete(catalogPath);
    blockWrites();
    try (var file = new DiskCatalogFile(dataDirectory)) {
      file.replaceContent(NEW_CONTENT);
      await().until(() -> Files.notExists(reservePath));
      Files.delete(catalogPath);
    }

    assertArrayEquals(NEW_CONTENT, Files.readAllBytes(catalogPath));
    assertEquals(1 << 20, Files.size(reservePath));
  }

  @Test
  void closesWhileWritesFail() {
    try (var file = new DiskCatalogFile(dataDirectory)) {
      file.replaceContent(OLD_CONTENT);
      waitUntilStored(temporaryPath, OLD_CONTENT);
    }
    assertTrue(Files.isDirectory(catalogPath));
  }

  private static void waitUntilStored(Path path, byte[] expectedContent) {
    await()
        .ignoreExceptions()
        .until(() -> Arrays.equals(expectedContent, Files.readAllBytes(path)));
  }
}
