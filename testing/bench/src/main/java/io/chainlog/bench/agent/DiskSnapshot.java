package io.chainlog.bench.agent;

import io.chainlog.platform.FileTrees;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The state of a flat data directory at one instant, taken without a pause or a copy.
 *
 * <p>It consists of a hard link to each file and an undo journal. Before the process overwrites
 * part of a linked file, it records the old bytes and the old size. Restoring applies the journal
 * backwards.
 */
public final class DiskSnapshot {
  private final Path dataDirectory;
  private final Path directory;

  private record UndoRecord(
      String name, long fileBytes, long position, int length, ByteBuffer bytes) {}

  /** The snapshot {@code name} of the process that owns {@code dataDirectory}. */
  public DiskSnapshot(Path dataDirectory, String name) {
    this.dataDirectory = dataDirectory;
    this.directory = dataDirectory.resolveSibling("snapshot-" + name);
  }

  /** Copies the directory of a process that keeps no journal, while it runs. */
  public void copyFiles() throws IOException {
    Files.createDirectories(directory);
    for (Path path : FileTrees.listPaths(dataDirectory)) {
      try {
        Files.copy(path, getFilesDirectory().resolve(dataDirectory.relativize(path)));
      } catch (NoSuchFileException exception) {
        // The process has deleted it since the listing.
      }
    }
    Files.createFile(getJournal());
  }

  /** Replaces the data directory of a stopped process. Returns false if no snapshot was taken. */
  public boolean restoreFiles() throws IOException {
    if (!Files.exists(getJournal())) {
      return false;
    }
    for (UndoRecord undo : readJournal().reversed()) {
      try (var file =
          new RandomAccessFile(getFilesDirectory().resolve(undo.name()).toFile(), "rw")) {
        file.seek(undo.position());
        file.write(undo.bytes().hasRemaining() ? undo.bytes().array() : new byte[undo.length()]);
        file.setLength(undo.fileBytes());
      }
    }
    FileTrees.deleteTree(dataDirectory);
    Files.move(getFilesDirectory(), dataDirectory);
    return true;
  }

  public void deleteFiles() {
    FileTrees.deleteTree(directory);
  }

  /** Takes the snapshot unless it exists. No write to the directory may be in progress. */
  void linkFiles() throws IOException {
    if (Files.exists(getJournal())) {
      return;
    }
    deleteFiles();
    Files.createDirectories(getFilesDirectory());
    for (Path file : FileTrees.listFiles(dataDirectory)) {
      Files.createLink(getFilesDirectory().resolve(file.getFileName()), file);
    }
    Files.createFile(getJournal());
  }

  /** Returns whether a write to the process's file {@code name} would change the snapshot. */
  boolean sharesFile(String name) throws IOException {
    Path link = getFilesDirectory().resolve(name);
    Path file = dataDirectory.resolve(name);
    return Files.exists(link) && Files.exists(file) && Files.isSameFile(link, file);
  }

  synchronized void recordOldBytes(String name, long position, byte[] oldBytes) throws IOException {
    var record = new ByteArrayOutputStream();
    var output = new DataOutputStream(record);
    boolean allZero = Arrays.equals(oldBytes, new byte[oldBytes.length]);
    output.writeUTF(name);
    output.writeLong(Files.size(dataDirectory.resolve(name)));
    output.writeLong(position);
    output.writeInt(oldBytes.length);
    output.writeBoolean(allZero);
    output.write(oldBytes, 0, allZero ? 0 : oldBytes.length);
    Files.write(getJournal(), record.toByteArray(), StandardOpenOption.APPEND);
  }

  private List<UndoRecord> readJournal() throws IOException {
    var records = new ArrayList<UndoRecord>();
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(getJournal())))) {
      while (true) {
        String name = input.readUTF();
        long fileBytes = input.readLong();
        long position = input.readLong();
        int length = input.readInt();
        var bytes = new byte[input.readBoolean() ? 0 : length];
        input.readFully(bytes);
        records.add(new UndoRecord(name, fileBytes, position, length, ByteBuffer.wrap(bytes)));
      }
    } catch (EOFException end) {
      // An incomplete last record belongs to a write that never started.
      return records;
    }
  }

  private Path getFilesDirectory() {
    return directory.resolve("files");
  }

  private Path getJournal() {
    return directory.resolve("undo-journal");
  }
}
