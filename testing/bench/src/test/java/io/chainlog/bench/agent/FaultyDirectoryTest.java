package io.chainlog.bench.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.storage.io.DiskDirectory;
import io.chainlog.storage.io.DiskFullException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyDirectoryTest {
  private final AtomicReference<FaultSwitches> switches = new AtomicReference<>(FaultSwitches.NONE);

  @TempDir private Path processDirectory;

  @Test
  void rollbackRestoresEveryFileAsItWasAtTheSnapshot() throws IOException {
    Path data = processDirectory.resolve("data");
    try (DiskDirectory disk = DiskDirectory.openDirectory(data)) {
      var directory = new FaultyDirectory(disk, data, switches::get);
      for (String name : List.of("overwritten", "extended", "shortened", "emptied", "deleted")) {
        directory.createFile(name);
        writeText(directory, name, 0, "old bytes");
      }
      switches.set(new FaultSwitches(0, false, Set.of(), Set.of("0"), List.of()));
      directory.updateSnapshots();

      writeText(directory, "overwritten", 0, "new");
      writeText(directory, "overwritten", 2, "newer");
      directory.resizeFile("extended", 100);
      writeText(directory, "extended", 9, " and more");
      directory.resizeFile("shortened", 3);
      directory.createFile("emptied");
      writeText(directory, "emptied", 0, "other");
      directory.deleteFile("deleted");
      directory.createFile("created");
    }

    assertThat(new DiskSnapshot(data, "0").restoreFiles()).isTrue();
    for (String name : List.of("overwritten", "extended", "shortened", "emptied", "deleted")) {
      assertThat(data.resolve(name)).hasBinaryContent("old bytes".getBytes(StandardCharsets.UTF_8));
    }
    assertThat(data.resolve("created")).doesNotExist();
  }

  @Test
  void fullDiskRefusesOnlyWhatNeedsSpace() throws IOException {
    Path data = processDirectory.resolve("data");
    try (DiskDirectory disk = DiskDirectory.openDirectory(data)) {
      var directory = new FaultyDirectory(disk, data, switches::get);
      directory.createFile("file");
      writeText(directory, "file", 0, "allocated");
      switches.set(new FaultSwitches(0, true, Set.of(), Set.of(), List.of()));

      writeText(directory, "file", 0, "overwrite");
      assertThat(directory.getFreeBytes()).isZero();
      assertThatThrownBy(() -> writeText(directory, "file", 9, "x"))
          .isInstanceOf(DiskFullException.class);
      assertThatThrownBy(() -> directory.resizeFile("file", 10))
          .isInstanceOf(DiskFullException.class);
      assertThatThrownBy(() -> directory.createFile("other")).isInstanceOf(DiskFullException.class);
    }
  }

  private static void writeText(FaultyDirectory directory, String name, long position, String text)
      throws IOException {
    directory.writeFile(name, position, List.of(text.getBytes(StandardCharsets.UTF_8)));
  }
}
