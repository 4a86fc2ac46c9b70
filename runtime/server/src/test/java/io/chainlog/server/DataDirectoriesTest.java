package io.chainlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.platform.MountTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataDirectoriesTest {
  @TempDir Path directory;

  @Test
  void refusesListOfDirectories() {
    assertThatThrownBy(() -> DataDirectories.parsePath(directory + "/d1," + directory + "/d2"))
        .hasMessageContaining("one node for each disk");
  }

  @Test
  void acceptsCommaInNameOfExistingDirectory() throws IOException {
    Path path = Files.createDirectory(directory.resolve("a,b")).resolve("node");

    assertThat(DataDirectories.parsePath(path.toString())).isEqualTo(path);
  }

  @Test
  void refusesPathBelowMountPointUntilItIsMounted() throws IOException {
    String root = "/dev/a / ext4 rw 0 0\n";
    String disk = "/dev/b " + directory.toRealPath() + "/data\\040disk xfs nofail 0 0\n";
    Path fileSystemTable =
        Files.writeString(directory.resolve("fstab"), "# comment\n\n" + root + disk);
    Path mountTable = Files.writeString(directory.resolve("mounts"), root);
    var mounts = new MountTables(fileSystemTable, mountTable);
    String text = directory + "/data disk/node";

    assertThatThrownBy(() -> DataDirectories.parsePath(text, mounts))
        .hasMessageContaining("data disk, but nothing is mounted");
    assertThat(DataDirectories.parsePath(directory + "/other", mounts)).hasFileName("other");

    Files.writeString(mountTable, root + disk);
    assertThat(DataDirectories.parsePath(text, mounts)).isEqualTo(Path.of(text));
  }
}
