package io.chainlog.storage.memory;

import io.chainlog.storage.io.FileRange;
import io.chainlog.storage.io.ForwardingDirectory;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;

/**
 * Serves from memory the immutable files that recovery could not write to a full disk. {@link
 * #syncDirectory} succeeds only once they are durable, so no checkpoint refers to a missing file,
 * and a crash before then only repeats the recovery.
 */
public final class WriteBackDirectory extends ForwardingDirectory {
  /** Bounds what each retry on a full disk copies. */
  private static final int WRITE_BYTES = 256 << 10;

  private final StorageDirectory disk;

  /** Replaced after the write-back instead of emptied, because a read may be using it. */
  private volatile MemoryDirectory buffer = new MemoryDirectory();

  public WriteBackDirectory(StorageDirectory disk, long maxBufferedBytes) {
    super(disk);
    this.disk = disk;
    buffer.setCapacityBytes(maxBufferedBytes);
  }

  /** Only recovery may write to it. Its files hide those with the same name on the disk. */
  public StorageDirectory getBuffer() {
    return buffer;
  }

  @Override
  public List<String> listFiles() throws IOException {
    // In this order, a concurrent write-back hides no file.
    var names = new TreeSet<>(buffer.listFiles());
    names.addAll(disk.listFiles());
    return List.copyOf(names);
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return selectDirectory(name).getFileSize(name);
  }

  @Override
  public int readFile(String name, long position, byte[] target) throws IOException {
    return selectDirectory(name).readFile(name, position, target);
  }

  @Override
  public void readRanges(String name, List<FileRange> ranges) throws IOException {
    selectDirectory(name).readRanges(name, ranges);
  }

  /**
   * Until the first checkpoint is durable, only its task calls this, so write-backs never overlap.
   */
  @Override
  public void syncDirectory() throws IOException {
    List<String> names = buffer.listFiles();
    for (String name : names) {
      disk.createFile(name);
      long size = buffer.getFileSize(name);
      for (long position = 0; position < size; position += WRITE_BYTES) {
        var bytes = new byte[(int) Math.min(WRITE_BYTES, size - position)];
        buffer.readFile(name, position, bytes);
        disk.writeFile(name, position, List.of(bytes));
      }
      disk.syncFile(name);
    }
    if (!names.isEmpty()) {
      buffer = new MemoryDirectory();
    }
    disk.syncDirectory();
  }

  private StorageDirectory selectDirectory(String name) {
    MemoryDirectory current = buffer;
    return current.hasFile(name) ? current : disk;
  }
}
