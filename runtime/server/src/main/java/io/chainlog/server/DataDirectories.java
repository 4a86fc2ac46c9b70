package io.chainlog.server;

import io.chainlog.platform.MountTables;
import java.nio.file.Path;

/** Refuses a {@code data-dir} whose creation would put the data on another disk than intended. */
final class DataDirectories {
  private DataDirectories() {}

  static Path parsePath(String text) {
    return parsePath(text, MountTables.SYSTEM);
  }

  static Path parsePath(String text, MountTables mounts) {
    Path path = Path.of(text);
    Path absolutePath = path.toAbsolutePath().normalize();
    if (MountTables.findExistingAncestor(absolutePath)
        .relativize(absolutePath)
        .toString()
        .contains(",")) {
      throw new IllegalArgumentException(
          "expected one directory, not a list; run one node for each disk, with the same host label");
    }
    mounts.checkMounted(path);
    return path;
  }
}
