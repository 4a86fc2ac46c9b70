package io.chainlog.controllerserver.raft;

import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import org.apache.ratis.util.FileUtils;

/**
 * Hard links that keep the Raft files while they are prepared and Ratis loads them. Ratis deletes
 * the last segment if one stat(2) fails, and formats its directory if one opendir(3) fails. The
 * backup is deleted before the controller votes or acknowledges, so restoring it forgets nothing.
 */
final class RaftBackup {
  private final Path raftDirectory;
  private final Path backupDirectory;

  /** Has an incomplete backup, or one that is being deleted. */
  private final Path temporaryDirectory;

  RaftBackup(Path raftDirectory) {
    this.raftDirectory = raftDirectory;
    backupDirectory = raftDirectory.resolveSibling("raft-backup");
    temporaryDirectory = raftDirectory.resolveSibling("raft-backup.tmp");
  }

  void createBackup() throws IOException {
    FileUtils.deleteFully(temporaryDirectory);
    linkTree(Files.createDirectories(raftDirectory), temporaryDirectory);
    renameDirectory(temporaryDirectory, backupDirectory);
  }

  /** Undoes a start that has failed or was interrupted. */
  void restoreBackup() throws IOException {
    if (DurableFiles.isPresent(backupDirectory)) {
      FileUtils.deleteFully(raftDirectory);
      renameDirectory(backupDirectory, raftDirectory);
    }
  }

  void deleteBackup() throws IOException {
    renameDirectory(backupDirectory, temporaryDirectory);
    FileUtils.deleteFully(temporaryDirectory);
  }

  private static void linkTree(Path source, Path target) throws IOException {
    if (!Files.readAttributes(source, BasicFileAttributes.class).isDirectory()) {
      DurableFiles.linkOrCopyFile(source, target);
      return;
    }
    Files.createDirectory(target);
    try (var children = Files.newDirectoryStream(source)) {
      for (Path child : children) {
        linkTree(child, target.resolve(child.getFileName()));
      }
    }
    DurableFiles.syncPath(target);
  }

  private static void renameDirectory(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(target.resolveSibling("."));
  }
}
