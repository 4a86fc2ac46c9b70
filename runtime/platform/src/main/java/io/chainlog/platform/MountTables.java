package io.chainlog.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * The configured and the present mounts, both in the format of fstab(5). A system that lacks one of
 * the tables has no mount check.
 */
public record MountTables(Path fileSystemTable, Path mountTable) {
  public static final MountTables SYSTEM =
      new MountTables(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

  /** Throws {@link IllegalArgumentException} if a later mount would hide {@code path}. */
  public void checkMounted(Path path) {
    Path absolutePath = path.toAbsolutePath().normalize();
    Path existingPath = findExistingAncestor(absolutePath);
    Path realPath = resolveLinks(existingPath).resolve(existingPath.relativize(absolutePath));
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
  }

  /** Returns {@code absolutePath} itself if it exists. */
  public static Path findExistingAncestor(Path absolutePath) {
    Path existingPath = absolutePath;
    while (!Files.exists(existingPath)) {
      existingPath = Objects.requireNonNull(existingPath.getParent());
    }
    return existingPath;
  }

  private static Path resolveLinks(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException e) {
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
    } catch (IOException | InvalidPathException e) {
      return List.of();
    }
  }
}
