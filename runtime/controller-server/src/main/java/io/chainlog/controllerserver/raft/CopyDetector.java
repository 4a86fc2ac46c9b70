package io.chainlog.controllerserver.raft;

import io.chainlog.platform.DurableFiles;
import io.chainlog.platform.PeriodicTasks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recognizes a controller directory that was copied file by file, by a stamp file that contains its
 * own birth time. No copy keeps that time, whereas a new file often reuses an inode number. The
 * number serves only on a file system without birth times.
 *
 * <p>The file is replaced periodically, because a restore may overwrite files in place, or skip
 * those that are unchanged. The former file is emptied, because a backup may have a hard link to
 * it.
 */
final class CopyDetector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyDetector.class);
  static final String STAMP_FILE = "identity-stamp";
  private static final long RENEWAL_INTERVAL_SECONDS = 3;

  private final Path file;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("copy-detector").daemon().factory());
  private volatile boolean copied;

  /** A directory without a stamp is new, or was written by release 1.0.0. */
  CopyDetector(Path dataDirectory) {
    file = dataDirectory.resolve(STAMP_FILE);
    copied = !isStampAbsentOrValid();
    if (copied) {
      LOGGER.warn("dataDirectory={} is a copy, and may lack decisions", dataDirectory);
    } else {
      renewStamp();
    }
  }

  boolean isCopied() {
    return copied;
  }

  /** A copy keeps its invalid stamp, also across restarts, until {@code isCurrent} is true. */
  void startRenewals(BooleanSupplier isCurrent) {
    var _ =
        executor.scheduleWithFixedDelay(
            PeriodicTasks.guardTask(() -> renewStampIfValid(isCurrent)),
            RENEWAL_INTERVAL_SECONDS,
            RENEWAL_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  /** Makes the directory count as a copy, also after a restart. */
  synchronized void markCopied() throws IOException {
    if (!copied) {
      // Emptied in place, because a backup may have a hard link to it.
      DurableFiles.syncPath(Files.write(file, new byte[0]));
      DurableFiles.syncPath(file.resolveSibling("."));
      copied = true;
      LOGGER.warn("A peer's directory is a copy, so the Raft log may lack decisions");
    }
  }

  @Override
  public void close() {
    executor.close();
  }

  private synchronized void renewStampIfValid(BooleanSupplier isCurrent) {
    copied = copied && !isCurrent.getAsBoolean();
    if (!copied) {
      renewStamp();
    }
  }

  private boolean isStampAbsentOrValid() {
    try {
      String stamp = Files.readString(file, StandardCharsets.ISO_8859_1);
      return stamp.equals(formatBirthTime(file)) || stamp.equals(formatInode(file));
    } catch (NoSuchFileException _) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void renewStamp() {
    Path temporaryFile = file.resolveSibling(STAMP_FILE + ".tmp");
    try {
      Files.deleteIfExists(temporaryFile);
      // Without a birth time, the JDK returns the modification time instead.
      Files.setLastModifiedTime(Files.createFile(temporaryFile), FileTime.fromMillis(0));
      boolean hasBirthTime = readBirthTime(temporaryFile).toMillis() > 0;
      Files.writeString(
          temporaryFile,
          hasBirthTime ? formatBirthTime(temporaryFile) : formatInode(temporaryFile));
      DurableFiles.syncPath(temporaryFile);
      try (FileChannel formerStamp =
          DurableFiles.isPresent(file) ? FileChannel.open(file, StandardOpenOption.WRITE) : null) {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        if (formerStamp != null) {
          // Otherwise a power loss could restore the name of the emptied stamp.
          DurableFiles.syncPath(file.resolveSibling("."));
          formerStamp.truncate(0).force(false);
        }
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot write file={}: {}", file, exception.toString());
    }
  }

  private static FileTime readBirthTime(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).creationTime();
  }

  private static String formatBirthTime(Path path) throws IOException {
    return "birth_time=" + readBirthTime(path) + "\n";
  }

  private static String formatInode(Path path) throws IOException {
    return "inode=" + Files.getAttribute(path, "unix:ino") + "\n";
  }
}
