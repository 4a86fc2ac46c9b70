package io.chainlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WarmUpDirectoriesTest {
  @Test
  void deletesOnlyStaleWarmUpDirectories(@TempDir Path parent) throws IOException {
    Path staleDirectory = WarmUpDirectories.createDirectory(parent);
    Path recentDirectory = WarmUpDirectories.createDirectory(parent);
    Path otherDirectory = Files.createDirectory(parent.resolve("chainlog-warm-up-notes"));
    Files.createFile(staleDirectory.resolve("lock"));
    Files.setLastModifiedTime(staleDirectory, FileTime.fromMillis(0));
    Files.setLastModifiedTime(otherDirectory, FileTime.fromMillis(0));

    assertThat(WarmUpDirectories.createDirectory(parent)).isEmptyDirectory();

    assertThat(staleDirectory).doesNotExist();
    assertThat(recentDirectory).exists();
    assertThat(otherDirectory).exists();
  }
}
