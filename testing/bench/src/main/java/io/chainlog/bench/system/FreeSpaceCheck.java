package io.chainlog.bench.system;

import io.chainlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Checks that a workload fits on its disk. */
public final class FreeSpaceCheck {
  private FreeSpaceCheck() {}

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
}
