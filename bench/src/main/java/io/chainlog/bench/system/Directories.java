package io.chainlog.bench.system;

import io.chainlog.bench.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Operations on directory trees that a running process may change meanwhile. */
public final class Directories {
  private Directories() {}

  /** Returns the regular files below {@code root} in order of their paths. */
  public static List<Path> listFiles(Path root) {
    return listPaths(root).stream().filter(Files::isRegularFile).toList();
  }

  /** Refuses a workload whose copies would fill the file system of {@code directory}. */
  public static void checkFreeSpace(Path directory, Workload workload) throws IOException {
    double neededBytes = workload.estimatePayloadBytes() * workload.cluster().chainLength();
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    if (neededBytes > freeBytes) {
      throw new IllegalArgumentException(
          "the workload stores %.1f GB and %s has %.1f GB free; choose another --dir"
              .formatted(neededBytes / 1e9, directory.getParent(), freeBytes / 1e9));
    }
  }

  public static void deleteTree(Path root) {
    try {
      for (Path path : listPaths(root).reversed()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot delete " + root + ": " + exception, exception);
    }
  }

  /**
   * Returns {@code path} and all below it, parents first. {@link Files#walk} would fail on a file
   * that vanishes.
   */
  public static List<Path> listPaths(Path path) {
    var paths = new ArrayList<>(List.of(path));
    String[] names = Files.isSymbolicLink(path) ? null : path.toFile().list();
    if (names != null) {
      Arrays.stream(names).sorted().forEach(name -> paths.addAll(listPaths(path.resolve(name))));
    }
    return paths;
  }
}
