package io.chainlog.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Operations on directory trees that a running process may change meanwhile. */
public final class FileTrees {
  private FileTrees() {}

  /** Returns the regular files below {@code root} in order of their paths. */
  public static List<Path> listFiles(Path root) {
    return listPaths(root).stream().filter(Files::isRegularFile).toList();
  }

  public static void deleteTree(Path root) {
    List<Path> paths = listPaths(root);
    Collections.reverse(paths);
    try {
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + root + ": " + e, e);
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
