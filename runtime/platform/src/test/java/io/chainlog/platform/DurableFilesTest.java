package io.chainlog.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void ignoresContentAndPermissionsOfInterruptedWrite(@TempDir Path root) throws IOException {
    Path directory = root.resolve("a/b");
    DurableFiles.createPrivateDirectory(directory);
    Path file = Files.writeString(directory.resolve("key"), "old");
    Files.writeString(directory.resolve("key.tmp"), "interrupted");
    var ownerOnly = PosixFilePermissions.fromString("rw-------");

    DurableFiles.writeFile(file, new byte[] {1}, PosixFilePermissions.asFileAttribute(ownerOnly));

    assertThat(Files.getPosixFilePermissions(directory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(file).hasBinaryContent(new byte[] {1});
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(ownerOnly);
    assertThat(directory.toFile().list()).containsExactly("key");
  }
}
