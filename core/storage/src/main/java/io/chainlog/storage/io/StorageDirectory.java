package io.chainlog.storage.io;

import java.io.IOException;
import java.util.List;

/**
 * A flat directory of files. Every method may block, and any thread may call it. An operation on a
 * file that does not exist throws {@link java.nio.file.NoSuchFileException}.
 *
 * <p>A write is durable after {@link #syncFile}. A creation or deletion is durable after {@link
 * #syncDirectory}. A power loss leaves each byte of an unsynced write with its old or new value.
 */
public interface StorageDirectory extends FileSource {
  /** Returns the names of all files in ascending order. */
  List<String> listFiles() throws IOException;

  /** Creates an empty file, or empties an existing one. */
  void createFile(String name) throws IOException;

  /** Shortens a file, or extends it with zeros and disk space for them. */
  void resizeFile(String name, long size) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  long getFileSize(String name) throws IOException;

  /**
   * Writes the concatenation of {@code parts} at {@code position}. A data file is only appended to,
   * by the process that created it and until it is shortened.
   */
  void writeFile(String name, long position, List<byte[]> parts) throws IOException;

  void syncFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  long getFreeBytes() throws IOException;
}
