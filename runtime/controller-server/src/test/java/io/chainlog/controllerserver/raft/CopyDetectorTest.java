package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyDetectorTest {
  @Test
  void detectsBackupOfHardLinksOnceOriginalHasRun(@TempDir Path original, @TempDir Path backup)
      throws IOException {
    new CopyDetector(original).close();
    Files.createLink(
        backup.resolve(CopyDetector.STAMP_FILE), original.resolve(CopyDetector.STAMP_FILE));

    new CopyDetector(original).close();

    try (var detector = new CopyDetector(backup)) {
      assertThat(detector.isCopied()).isTrue();
    }
  }

  /** A link to itself fails every call on the path, like a read error in the inode. */
  @Test
  void countsInaccessibleStampAsCopy(@TempDir Path directory) throws IOException {
    Path stampFile = directory.resolve(CopyDetector.STAMP_FILE);
    Files.createSymbolicLink(stampFile, stampFile);

    try (var detector = new CopyDetector(directory)) {
      assertThat(detector.isCopied()).isTrue();
    }
  }

  @Test
  void detectsBackupWrittenOverRenewedStampUntilLogIsCurrent(@TempDir Path directory)
      throws IOException {
    Path stampFile = directory.resolve(CopyDetector.STAMP_FILE);
    String backup;
    try (var detector = new CopyDetector(directory)) {
      assertThat(detector.isCopied()).isFalse();
      backup = Files.readString(stampFile);
      detector.startRenewals(() -> false);
      TestGroup.waitUntil(() -> !Files.readString(stampFile).equals(backup));
    }

    Files.writeString(stampFile, backup);

    try (var detector = new CopyDetector(directory)) {
      assertThat(detector.isCopied()).isTrue();
      detector.startRenewals(() -> true);
      TestGroup.waitUntil(() -> !detector.isCopied());
    }
    try (var detector = new CopyDetector(directory)) {
      assertThat(detector.isCopied()).isFalse();
    }
  }
}
