package io.chainlog.storage.memory;

import io.chainlog.storage.io.DiskFullException;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A directory in memory with injectable faults, for simulation, tests and warm-up. */
public final class MemoryDirectory implements StorageDirectory {
  /** Fails reads without changing a stored byte. */
  public interface ReadFault {
    ReadFault NONE = (_, _, _) -> {};

    /** Throws if the read fails. A query of the file's size has a {@code byteCount} of 0. */
    void checkRead(String name, long position, int byteCount) throws IOException;
  }

  private TreeMap<String, MemoryFile> files = new TreeMap<>();
  private TreeMap<String, MemoryFile> syncedFiles = new TreeMap<>();
  private long capacityBytes = 1L << 40;
  private boolean failingSyncs;
  private ReadFault readFault = ReadFault.NONE;

  /** Keeps a random subset of the unsynced sectors, creations and deletions. */
  public synchronized void losePower(RandomGenerator random) {
    var names = new TreeSet<>(files.keySet());
    names.addAll(syncedFiles.keySet());
    var survivors = new TreeMap<String, MemoryFile>();
    for (String name : names) {
      MemoryFile file = (random.nextBoolean() ? files : syncedFiles).get(name);
      if (file != null) {
        file.losePower(random);
        survivors.put(name, file);
      }
    }
    files = survivors;
    syncDirectory();
  }

  /** Returns an independent copy of the synced state, which is what a rolled-back disk holds. */
  public synchronized MemoryDirectory copySyncedState() {
    var copy = new MemoryDirectory();
    syncedFiles.forEach((name, file) -> copy.files.put(name, file.copySyncedState()));
    copy.capacityBytes = capacityBytes;
    copy.syncDirectory();
    return copy;
  }

  /** Inverts one random bit that was written to a file, if there is one. */
  public synchronized void corruptFile(String name, RandomGenerator random) throws IOException {
    MemoryFile file = getFile(name);
    if (file.getWrittenBytes() > 0) {
      file.invertBit(random.nextInt(file.getWrittenBytes()), random.nextInt(Byte.SIZE));
    }
  }

  /** Replaces bytes that were written to an existing file, without changing what is synced. */
  public synchronized void overwriteBytes(String name, int position, byte[] bytes) {
    Objects.requireNonNull(files.get(name)).overwriteBytes(position, bytes);
  }

  /** Returns the content of a file despite a read fault, or no bytes if it does not exist. */
  public synchronized byte[] copyWrittenBytes(String name) {
    MemoryFile file = files.getOrDefault(name, new MemoryFile());
    var bytes = new byte[file.getWrittenBytes()];
    file.readBytes(0, bytes);
    return bytes;
  }

  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized void setFailingSyncs(boolean failingSyncs) {
    this.failingSyncs = failingSyncs;
  }

  public synchronized void setReadFault(ReadFault readFault) {
    this.readFault = readFault;
  }

  synchronized boolean hasFile(String name) {
    return files.containsKey(name);
  }

  public synchronized long getUsedBytes() {
    long usedBytes = 0;
    for (MemoryFile file : files.values()) {
      usedBytes += file.getSize();
    }
    return usedBytes;
  }

  @Override
  public synchronized List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized void createFile(String name) {
    files.put(name, new MemoryFile());
  }

  @Override
  public synchronized void resizeFile(String name, long size) throws IOException {
    MemoryFile file = getFile(name);
    if (size - file.getSize() > getFreeBytes()) {
      throw new DiskFullException(name);
    }
    file.setSize(size);
  }

  @Override
  public synchronized void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public synchronized long getFileSize(String name) throws IOException {
    MemoryFile file = getFile(name);
    readFault.checkRead(name, 0, 0);
    return file.getSize();
  }

  @Override
  public synchronized int readFile(String name, long position, byte[] buffer) throws IOException {
    MemoryFile file = getFile(name);
    readFault.checkRead(name, position, buffer.length);
    return file.readBytes(position, buffer);
  }

  @Override
  public synchronized void writeFile(String name, long position, List<byte[]> parts)
      throws IOException {
    MemoryFile file = getFile(name);
    long growthBytes = position - file.getSize();
    for (byte[] part : parts) {
      growthBytes += part.length;
    }
    if (growthBytes > 0 && growthBytes > getFreeBytes()) {
      throw new DiskFullException(name);
    }
    file.writeBytes(Math.toIntExact(position), parts);
  }

  @Override
  public synchronized void syncFile(String name) throws IOException {
    if (failingSyncs) {
      throw new IOException("injected sync failure for file=" + name);
    }
    getFile(name).syncBytes();
  }

  @Override
  public synchronized void syncDirectory() {
    syncedFiles = new TreeMap<>(files);
  }

  @Override
  public synchronized long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  private MemoryFile getFile(String name) throws NoSuchFileException {
    MemoryFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }
}
