package io.chainlog.bench.agent;

import io.chainlog.storage.io.DiskFullException;
import io.chainlog.storage.io.ForwardingDirectory;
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
final class FaultyDirectory extends ForwardingDirectory {
  private final Path path;
  private final Supplier<FaultSwitches> switches;

  /** Changes to files hold the read lock, so that a snapshot sees none of them half done. */
  private final ReadWriteLock snapshotLock = new ReentrantReadWriteLock();

  private List<DiskSnapshot> snapshots = List.of();

  private interface Change {
    void applyChange() throws IOException;
  }

  FaultyDirectory(StorageDirectory delegate, Path path, Supplier<FaultSwitches> switches) {
    super(delegate);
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
  public void createFile(String name) throws IOException {
    if (switches.get().diskFull()) {
      throw new DiskFullException(name);
    }
    runChange(
        () -> {
          if (!snapshots.isEmpty()) {
            super.deleteFile(name); // Emptying it would empty a snapshot's link too.
          }
          super.createFile(name);
        });
  }

  @Override
  public void resizeFile(String name, long size) throws IOException {
    if (switches.get().diskFull() && size > getFileSize(name)) {
      throw new DiskFullException(name);
    }
    runChange(
        () -> {
          preserveRange(name, size, Math.max(0, getFileSize(name) - size));
          super.resizeFile(name, size);
        });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    runChange(() -> super.deleteFile(name));
  }

  /** As on a real full disk, a write within the allocated size succeeds. */
  @Override
  public void writeFile(String name, long position, List<byte[]> parts) throws IOException {
    int length = parts.stream().mapToInt(part -> part.length).sum();
    if (switches.get().diskFull() && position + length > getFileSize(name)) {
      throw new DiskFullException(name);
    }
    runChange(
        () -> {
          preserveRange(name, position, length);
          super.writeFile(name, position, parts);
        });
  }

  @Override
  public void syncFile(String name) throws IOException {
    delaySync();
    super.syncFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    delaySync();
    super.syncDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return switches.get().diskFull() ? 0 : super.getFreeBytes();
  }

  private void preserveRange(String name, long position, long length) throws IOException {
    for (DiskSnapshot snapshot : snapshots) {
      if (snapshot.sharesFile(name)) {
        var oldBytes = new byte[Math.toIntExact(length)];
        readFile(name, position, oldBytes);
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
