package io.chainlog.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Refuses a {@code data-dir} whose creation would put the data on another disk than intended. */
final class DataDirectories {
  private static final Path FILE_SYSTEM_TABLE = Path.of("/etc/fstab");
  private static final Path MOUNT_TABLE = Path.of("/proc/self/mounts");

  private DataDirectories() {}

  static Path parsePath(String text) {
    return parsePath(text, FILE_SYSTEM_TABLE, MOUNT_TABLE);
  }

  /** Both tables have the format of fstab(5). A system that lacks one has no mount check. */
  static Path parsePath(String text, Path fileSystemTable, Path mountTable) {
    Path path = Path.of(text);
    Path absolutePath = path.toAbsolutePath().normalize();
    Path existingPath = absolutePath;
    while (!Files.exists(existingPath)) {
      existingPath = Objects.requireNonNull(existingPath.getParent());
    }
    Path newPart = existingPath.relativize(absolutePath);
    if (newPart.toString().contains(",")) {
      throw new IllegalArgumentException(
          "expected one directory, not a list; run one node for each disk, with the same host label");
    }
    Path realPath = resolveLinks(existingPath).resolve(newPart);
    List<Path> mountedPaths = readMountPoints(mountTable);
    for (Path entry : readMountPoints(fileSystemTable)) {
      Path mountPoint = resolveLinks(entry);
      if (realPath.startsWith(mountPoint)
          && mountPoint.getParent() != null
          && !mountedPaths.isEmpty()
          && !mountedPaths.contains(mountPoint)) {
        throw new IllegalArgumentException(
            "%s lists the mount point %s, but nothing is mounted there"
                .formatted(fileSystemTable, mountPoint));
      }
    }
    return path;
  }

  private static Path resolveLinks(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException _) {
      return path;
    }
  }

  private static List<Path> readMountPoints(Path table) {
    try {
      return new String(Files.readAllBytes(table), UTF_8)
          .lines()
          .map(line -> line.strip().split("\\s+", 3))
          .filter(
              fields ->
                  fields.length > 1 && !fields[0].startsWith("#") && fields[1].startsWith("/"))
          .map(fields -> Path.of(fields[1].replace("\\040", " ")))
          .toList();
    } catch (IOException | InvalidPathException _) {
      return List.of();
    }
  }
}
