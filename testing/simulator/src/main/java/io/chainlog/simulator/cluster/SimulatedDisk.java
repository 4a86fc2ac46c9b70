package io.chainlog.simulator.cluster;

import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.SimulatedProcess;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * One process's access to its directory: the latency of each task, and a crash between two file
 * operations of one task.
 */
final class SimulatedDisk implements StorageDirectory, StorageExecutor {
  /** Unwinds the task of a process that has crashed. */
  static final class ProcessCrashError extends Error {
    private static final long serialVersionUID = 1L;

    ProcessCrashError() {
      super("the simulated process has crashed", null, false, false);
    }
  }

  private record Task(Runnable work, Runnable completion) {}

  private static final int PAGE_BYTES = 4096;

  private final EventLoop loop;
  private final SimulatedProcess process;
  private final SimulatedNode node;
  private final MemoryDirectory directory;
  private final Map<TaskQueue, ArrayDeque<Task>> queues = new EnumMap<>(TaskQueue.class);

  /** The whole pages that the running task has written. */
  private long taskBytes;

  SimulatedDisk(EventLoop loop, SimulatedProcess process, SimulatedNode node) {
    this.loop = loop;
    this.process = process;
    this.node = node;
    this.directory = node.getDirectory();
  }

  @Override
  public void submitTask(TaskQueue taskQueue, Runnable work, Runnable completion) {
    ArrayDeque<Task> queue =
        taskQueue.isConcurrent()
            ? new ArrayDeque<>(1)
            : queues.computeIfAbsent(taskQueue, _ -> new ArrayDeque<>());
    queue.add(new Task(work, completion));
    if (queue.size() == 1) {
      startFirstTask(queue);
    }
  }

  /** The work takes effect at a random instant before its completion. */
  private void startFirstTask(ArrayDeque<Task> queue) {
    long durationNanos = 1 + loop.getRandom().nextLong(node.getDiskLatencyNanos());
    long workDelayNanos = loop.getRandom().nextLong(durationNanos);
    process.schedule(workDelayNanos, () -> runFirstTask(queue, durationNanos - workDelayNanos));
  }

  private void runFirstTask(ArrayDeque<Task> queue, long completionDelayNanos) {
    if (node.isDiskStalled()) {
      process.schedule(EventLoop.convertMillis(10), () -> startFirstTask(queue));
      return;
    }
    taskBytes = 0;
    try {
      queue.getFirst().work.run();
    } catch (ProcessCrashError _) {
      return;
    }
    DiskThrottle throttle = node.findDiskThrottle();
    long throttleNanos =
        throttle == null || taskBytes == 0
            ? 0
            : throttle.reserveBytes(taskBytes, loop.getNowNanos());
    process.schedule(
        completionDelayNanos + throttleNanos,
        () -> {
          Task task = queue.remove();
          if (!queue.isEmpty()) {
            startFirstTask(queue);
          }
          task.completion.run();
        });
  }

  private MemoryDirectory getDirectoryForChange() {
    if (process.isAlive()) {
      node.handleFileChange();
    }
    if (!process.isAlive()) {
      throw new ProcessCrashError();
    }
    return directory;
  }

  private MemoryDirectory getDirectoryForRemoval(String name, long keptBytes) {
    MemoryDirectory changed = getDirectoryForChange();
    if (keptBytes < changed.copyWrittenBytes(name).length) {
      node.checkRemoval(name, keptBytes);
    }
    return changed;
  }

  @Override
  public List<String> listFiles() {
    return directory.listFiles();
  }

  @Override
  public void createFile(String name) throws IOException {
    getDirectoryForRemoval(name, 0).createFile(name);
  }

  @Override
  public void resizeFile(String name, long sizeBytes) throws IOException {
    getDirectoryForRemoval(name, sizeBytes).resizeFile(name, sizeBytes);
  }

  @Override
  public void deleteFile(String name) {
    getDirectoryForRemoval(name, 0).deleteFile(name);
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return directory.getFileSize(name);
  }

  @Override
  public int readFile(String name, long position, byte[] buffer) throws IOException {
    return directory.readFile(name, position, buffer);
  }

  @Override
  public void writeFile(String name, long position, List<byte[]> parts) throws IOException {
    getDirectoryForChange().writeFile(name, position, parts);
    long endPosition = position + parts.stream().mapToLong(part -> part.length).sum();
    taskBytes += (Math.ceilDiv(endPosition, PAGE_BYTES) - position / PAGE_BYTES) * PAGE_BYTES;
  }

  @Override
  public void syncFile(String name) throws IOException {
    getDirectoryForChange().syncFile(name);
  }

  @Override
  public void syncDirectory() {
    getDirectoryForChange().syncDirectory();
  }

  @Override
  public long getFreeBytes() {
    return directory.getFreeBytes();
  }
}
