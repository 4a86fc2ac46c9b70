package io.chainlog.bench.agent;

import io.chainlog.storage.io.DiskFullException;
import io.chainlog.storage.io.FileRange;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/** A node's real data directory, made slow or full, with snapshots for a later rollback. */
final class FaultyDirectory implements StorageDirectory {
  private final StorageDirectory delegate;
  private final Path path;
  private final Supplier<FaultSwitches> switches;

  /** Changes to files hold the read lock, so that a snapshot sees none of them half done. */
  private final ReadWriteLock snapshotLock = new ReentrantReadWriteLock();

  private List<DiskSnapshot> snapshots = List.of();

  private interface Change {
    void applyChange() throws IOException;
  }

  FaultyDirectory(StorageDirectory delegate, Path path, Supplier<FaultSwitches> switches) {
    this.delegate = delegate;
    this.path = path;
    this.switches = switches;
  }

  /** Takes the snapshots that the switches name, and stops maintaining the others. */
  void updateSnapshots() {
    snapshotLock.writeLock().lock();
    try {
      snapshots =
          switches.get().snapshots().stream().map(name -> new DiskSnapshot(path, name)).toList();
      for (DiskSnapshot snapshot : snapshots) {
        snapshot.linkFiles();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      snapshotLock.writeLock().unlock();
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public void createFile(String name) throws IOException {
    if (switches.get().diskFull()) {
      throw new DiskFullException(name);
    }
    runChange(
        () -> {
          if (!snapshots.isEmpty()) {
            delegate.deleteFile(name); // Emptying it would empty a snapshot's link too.
          }
          delegate.createFile(name);
        });
  }

  @Override
  public void resizeFile(String name, long size) throws IOException {
    if (switches.get().diskFull() && size > delegate.getFileSize(name)) {
      throw new DiskFullException(name);
    }
    runChange(
        () -> {
          preserveRange(name, size, Math.max(0, delegate.getFileSize(name) - size));
          delegate.resizeFile(name, size);
        });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    runChange(() -> delegate.deleteFile(name));
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return delegate.getFileSize(name);
  }

  @Override
  public int readFile(String name, long position, byte[] buffer) throws IOException {
    return delegate.readFile(name, position, buffer);
  }

  @Override
  public void readRanges(String name, List<FileRange> ranges) throws IOException {
    delegate.readRanges(name, ranges);
  }

  /** As on a real full disk, a write within the allocated size succeeds. */
  @Override
  public void writeFile(String name, long position, List<byte[]> parts) throws IOException {
    int length = parts.stream().mapToInt(part -> part.length).sum();
    if (switches.get().diskFull() && position + length > delegate.getFileSize(name)) {
      throw new DiskFullException(name);
    }
    runChange(
        () -> {
          preserveRange(name, position, length);
          delegate.writeFile(name, position, parts);
        });
  }

  @Override
  public void syncFile(String name) throws IOException {
    delaySync();
    delegate.syncFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    delaySync();
    delegate.syncDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return switches.get().diskFull() ? 0 : delegate.getFreeBytes();
  }

  private void preserveRange(String name, long position, long length) throws IOException {
    for (DiskSnapshot snapshot : snapshots) {
      if (snapshot.sharesFile(name)) {
        var oldBytes = new byte[Math.toIntExact(length)];
        delegate.readFile(name, position, oldBytes);
        snapshot.recordOldBytes(name, position, oldBytes);
      }
    }
  }

  private void runChange(Change change) throws IOException {
    snapshotLock.readLock().lock();
    try {
      change.applyChange();
    } finally {
      snapshotLock.readLock().unlock();
    }
  }

  private void delaySync() {
    long deadlineNanos = System.nanoTime() + switches.get().syncDelayMs() * 1_000_000L;
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }
}
