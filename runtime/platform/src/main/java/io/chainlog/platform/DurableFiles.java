package io.chainlog.platform;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * File operations that survive a power loss. A sync of a file does not cover its name, so each new
 * name also needs a sync of its directory; see fsync(2).
 */
public final class DurableFiles {
  private DurableFiles() {}

  /** Creates or replaces {@code file} atomically, through a sibling with the suffix ".tmp". */
  public static void writeFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    try (var output = new FileOutputStream(Files.createFile(temporaryFile, attributes).toFile())) {
      output.write(content);
      output.getFD().sync();
    } catch (IOException e) {
      // On a full disk the partial file would keep the last free space.
      Files.deleteIfExists(temporaryFile);
      throw e;
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(file.resolveSibling("."));
  }

  /** Unlike {@link Files#exists}, throws at an I/O error instead of reporting an absent file. */
  public static boolean isPresent(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Creates a hard link, or a synced copy where none is possible. The directory is not synced. */
  public static void linkOrCopyFile(Path source, Path target) throws IOException {
    try {
      Files.createLink(target, source);
    } catch (FileSystemException e) {
      syncPath(Files.copy(source, target));
    }
  }

  /** Creates {@code directory}, accessible to its owner only, unless it exists. */
  public static void createPrivateDirectory(Path directory) throws IOException {
    createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Syncs a file or a directory. Unlike a FileChannel, this channel ignores an interrupt. */
  public static void syncPath(Path path) throws IOException {
    try (AsynchronousFileChannel channel =
        AsynchronousFileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory, attributes);
      syncPath(parent);
    }
  }
}
