package io.chainlog.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskDirectoryTest {
  @TempDir Path path;

  @ParameterizedTest
  @ValueSource(strings = {"direct.data", "buffered.index"})
  void readsBackAppendsOfAnySizeAtAnyPosition(String name) throws IOException {
    var random = new Random(1);
    var expected = new ByteArrayOutputStream();
    for (int opening = 0; opening < 3; opening++) {
      try (var directory = DiskDirectory.openDirectory(path)) {
        if (opening > 0) {
          var stored = new byte[expected.size()];
          directory.readFile(name, 0, stored);
          assertThat(Arrays.mismatch(stored, expected.toByteArray())).isEqualTo(-1);
          expected.reset();
        }
        directory.createFile(name);
        directory.resizeFile(name, 1 << 20);
        for (int count = 0; count < 40; count++) {
          var part = new byte[random.nextInt(1 << random.nextInt(21))];
          random.nextBytes(part);
          directory.writeFile(name, expected.size(), List.of(part, part));
          expected.writeBytes(part);
          expected.writeBytes(part);
          int position = random.nextInt(expected.size() + 1);
          var buffer = new byte[expected.size() - position];
          assertThat(directory.readFile(name, position, buffer)).isEqualTo(buffer.length);
          assertThat(
                  Arrays.mismatch(
                      buffer, 0, buffer.length, expected.toByteArray(), position, expected.size()))
              .isEqualTo(-1);
        }
        directory.resizeFile(name, expected.size());
        assertThat(directory.readFile(name, expected.size() - 5, new byte[9000])).isEqualTo(5);
      }
    }
  }

  @Test
  void appendsWithoutReadingLastPageAfterUseOfManyFiles() throws IOException {
    try (var directory = DiskDirectory.openDirectory(path)) {
      directory.createFile("a.data");
      directory.writeFile("a.data", 0, List.of(new byte[] {1, 2}));
      directory.syncFile("a.data");
      assumeTrue(directory.getFileSize("a.data") > 2, "the file system has direct I/O");
      for (int index = 0; index < 100; index++) {
        directory.createFile(index + ".index");
        assertThat(directory.getFileSize(index + ".index")).isZero();
      }
      // A read of the last page would now return wrong bytes.
      Files.write(path.resolve("a.data"), new byte[OpenFile.PAGE_BYTES]);
      directory.writeFile("a.data", 2, List.of(new byte[] {3}));

      assertThat(Arrays.copyOf(Files.readAllBytes(path.resolve("a.data")), 3))
          .containsExactly(1, 2, 3);
    }
  }

  @Test
  void refusesDirectoryThatIsInUse() throws IOException {
    try (var _ = DiskDirectory.openDirectory(path)) {
      assertThatThrownBy(() -> DiskDirectory.openDirectory(path)).hasMessageContaining("in use");
    }
    DiskDirectory.openDirectory(path).close();
  }

  @Test
  void forgetsDeletedFile() throws IOException {
    try (var directory = DiskDirectory.openDirectory(path)) {
      directory.createFile("a");
      directory.writeFile("a", 0, List.of(new byte[1]));
      directory.deleteFile("a");

      assertThatThrownBy(() -> directory.getFileSize("a")).isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void boundsOpenDescriptors() throws IOException {
    try (var directory = DiskDirectory.openDirectory(path)) {
      long initialCount = countDescriptors();
      for (int index = 0; index < 500; index++) {
        directory.createFile(index + ".data");
        assertThat(directory.getFileSize(index + ".data")).isZero();
      }

      assertThat(countDescriptors() - initialCount).isLessThan(100);
    }
  }

  private static long countDescriptors() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.count();
    }
  }
}
