package io.chainlog.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class GradualDeletionTest {
  private static final int FILE_BYTES = GradualDeletion.STEP_BYTES + 1;

  @TempDir Path path;

  @Test
  void leavesAtMostOneStepForTheLastClose() throws IOException {
    Path file = Files.write(path.resolve("large"), new byte[FILE_BYTES]);
    try (var directory = DiskDirectory.openDirectory(path);
        var channel = FileChannel.open(file)) {
      directory.deleteFile("large");

      assertThat(file).doesNotExist();
      assertThat(channel.size()).isEqualTo(1);
    }
  }

  @Test
  void keepsTheContentOfAFileWithAnotherName() throws IOException {
    Path backup = Files.write(path.resolve("backup"), new byte[FILE_BYTES]);
    try (var directory = DiskDirectory.openDirectory(path)) {
      Files.createLink(path.resolve("hard-link"), backup);
      directory.deleteFile("hard-link");
      Files.createSymbolicLink(path.resolve("symbolic-link"), backup);
      directory.deleteFile("symbolic-link");

      assertThat(directory.listFiles()).doesNotContain("hard-link", "symbolic-link");
      assertThat(backup).hasSize(FILE_BYTES);
    }
  }
}
