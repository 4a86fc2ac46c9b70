package io.chainlog.node.control;

import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.platform.DurableFiles;
import io.chainlog.platform.SpaceReserve;
import io.chainlog.storage.io.ReservedSpaceDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file of a {@link ShutdownRecord}. Without it, a restart counts as one after a crash. */
public final class ShutdownFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShutdownFile.class);
  private static final List<String> RESERVE_NAMES =
      List.of(ReservedSpaceDirectory.FILE_NAME, DiskCatalogFile.RESERVE_FILE_NAME);
  private static final int FILE_OVERHEAD_BYTES = 256 << 10;

  private ShutdownFile() {}

  /** Returns no bytes if the file is absent or unreadable. */
  public static byte[] readRecord(Path dataDirectory) {
    Path path = dataDirectory.resolve(ShutdownRecord.FILE_NAME);
    try {
      return Files.readAllBytes(path);
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException exception) {
      LOGGER.warn("cannot read file={}: {}", path, exception.toString());
      return new byte[0];
    }
  }

  public static void writeRecord(Path dataDirectory, ShutdownRecord record) {
    Path path = dataDirectory.resolve(ShutdownRecord.FILE_NAME);
    try {
      writeInReservedSpace(path, record.encodeRecord());
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot write file={}, so this stop counts as a crash: {}", path, exception.toString());
    }
  }

  /** Java reports ENOSPC only as translated text, so every failure releases space. */
  private static void writeInReservedSpace(Path path, byte[] content) throws IOException {
    for (String reserveName : RESERVE_NAMES) {
      try {
        DurableFiles.writeFile(path, content);
        return;
      } catch (IOException exception) {
        LOGGER.debug(
            "cannot write file={}, releasing space of file={}", path, reserveName, exception);
        SpaceReserve.releasePart(
            path.resolveSibling(reserveName), content.length + FILE_OVERHEAD_BYTES);
      }
    }
    DurableFiles.writeFile(path, content);
  }
}
