package io.chainlog.node.control;

import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file of a {@link ShutdownRecord}. Without it, a restart counts as one after a crash. */
public final class ShutdownFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShutdownFile.class);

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
      DurableFiles.writeFile(path, record.encodeRecord());
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot write file={}, so this stop counts as a crash: {}", path, exception.toString());
    }
  }
}
