package io.chainlog.simulator.cluster;

import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.runtime.SimulatedProcess;
import io.chainlog.storage.io.DiskFullException;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A machine with a disk, on which at most one node process runs. */
public final class SimulatedNode {
  public static final String READ_ERROR_MESSAGE = "injected read error";

  private static final long UNLIMITED_CAPACITY_BYTES = 1L << 40;

  private final SimulatedCluster cluster;
  private final String name;
  private final Set<LastCopyIsKept.RecordLocation> releasedRecords = new HashSet<>();
  private MemoryDirectory directory = new MemoryDirectory();
  private @Nullable NodeProcess process;
  private long maxHeapBytes = Long.MAX_VALUE;
  private @Nullable SimulatedProcess runtime;
  private boolean powered = true;
  private boolean destroyed;
  private long wallClockStepMs;
  private boolean holdsStore;
  private boolean corrupted;
  private boolean diskReplaced;
  private boolean hasDamagedEntry;
  private boolean syncFailureInjected;
  private boolean diskStalled;
  private long diskStallEndNanos;
  private long diskLatencyNanos;
  private @Nullable DiskThrottle diskThrottle;
  private int changesUntilCrash;
  private boolean crashLosesPower;

  SimulatedNode(SimulatedCluster cluster, String name) {
    this.cluster = cluster;
    this.name = name;
    this.diskLatencyNanos = cluster.getShape().diskLatencyNanos();
  }

  /** Sets the processor time of each input of the running process. */
  public void setInputCostNanos(long inputCostNanos) {
    if (process != null) {
      process.getRuntime().setInputCostNanos(inputCostNanos);
    }
  }

  long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  /** Takes effect at the next start. */
  public void setMaxHeapBytes(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  public String getName() {
    return name;
  }

  /** Returns the live process, which may be paused. */
  public @Nullable NodeProcess findProcess() {
    return isRunning() ? process : null;
  }

  public NodeProcess getProcess() {
    NodeProcess current = findProcess();
    if (current == null) {
      throw new IllegalStateException("node=" + name + " has no running process");
    }
    return current;
  }

  public boolean isRunning() {
    return runtime != null && runtime.isAlive();
  }

  public @Nullable SimulatedProcess findRuntime() {
    return isRunning() ? runtime : null;
  }

  public boolean isDestroyed() {
    return destroyed;
  }

  public MemoryDirectory getDirectory() {
    return directory;
  }

  /** Starts a process, unless one is running or the machine was destroyed. */
  public void startProcess() {
    if (isRunning() || destroyed) {
      return;
    }
    writeTrace("start");
    // A deletion that was not durable is undone by the restart.
    releasedRecords.clear();
    powered = true;
    process = null;
    runtime = new SimulatedProcess(cluster.getLoop());
    runtime.setWallClockStepMs(wallClockStepMs);
    try {
      process = new NodeProcess(cluster, this, runtime);
      holdsStore = true;
    } catch (SimulatedDisk.ProcessCrashError _) {
      cluster.countState(RareState.CRASH_DURING_RECOVERY);
    } catch (IOException exception) {
      crashProcess();
      handleRecoveryFailure(exception);
    }
  }

  /** Kills the process. The operating system closes its sockets and keeps its unsynced writes. */
  public void crashProcess() {
    writeTrace("crash");
    changesUntilCrash = 0;
    if (runtime != null) {
      runtime.killProcess(true);
    }
  }

  /** Stops the machine without closing its sockets, and tears its unsynced writes. */
  public void losePower() {
    writeTrace("power loss");
    changesUntilCrash = 0;
    powered = false;
    if (runtime != null) {
      runtime.killProcess(false);
    }
    directory.losePower(cluster.getLoop().getRandom());
  }

  /** Crashes the process in place of the file change with the ordinal {@code changeCount}. */
  public void crashAtFileChange(int changeCount, boolean losesPower) {
    changesUntilCrash = changeCount;
    crashLosesPower = losesPower;
  }

  /** Removes the machine and its disk for good. */
  public void destroyMachine() {
    losePower();
    destroyed = true;
  }

  /** Shifts the wall clock of the machine, also for later processes. */
  public void setWallClockStepMs(long stepMs) {
    writeTrace("wallClockStepMs=" + stepMs);
    wallClockStepMs = stepMs;
    if (runtime != null) {
      runtime.setWallClockStepMs(stepMs);
    }
  }

  public void pauseProcess() {
    writeTrace("pause");
    if (runtime != null) {
      runtime.pauseProcess();
    }
  }

  public void resumeProcess() {
    writeTrace("resume");
    if (runtime != null) {
      runtime.resumeProcess();
    }
  }

  public void wipeDisk() {
    crashProcess();
    writeTrace("wipe");
    diskReplaced = true;
    cluster.countState(RareState.DISK_WIPED);
    directory = new MemoryDirectory();
    holdsStore = false;
    hasDamagedEntry = false;
  }

  /** Replaces the disk with {@code image}, a result of {@link MemoryDirectory#copySyncedState}. */
  public void rollBackDisk(MemoryDirectory image) {
    crashProcess();
    writeTrace("roll back");
    diskReplaced = true;
    cluster.countState(RareState.DISK_ROLLED_BACK);
    directory = image.copySyncedState();
    holdsStore = false;
    directory.setCapacityBytes(UNLIMITED_CAPACITY_BYTES);
  }

  /** Kills the process, and requires that a start on a copy of another node's directory fails. */
  public void startOnDirectoryOf(SimulatedNode other) {
    crashProcess();
    if (!other.isRunning() || other.corrupted) {
      return;
    }
    writeTrace("start on the directory of " + other);
    MemoryDirectory ownDirectory = directory;
    directory = other.directory.copySyncedState();
    try {
      var _ = new NodeProcess(cluster, this, new SimulatedProcess(cluster.getLoop()));
      throw new PromiseViolationError("P8", this + " started on the directory of " + other);
    } catch (IOException exception) {
      if (!String.valueOf(exception.getMessage()).contains("nodeId=" + other.name)) {
        throw new AssertionError("the refusal does not name node=" + other, exception);
      }
    } finally {
      directory = ownDirectory;
    }
  }

  /** Inverts one bit of a random file whose name ends with {@code suffix}. */
  public void corruptFile(String suffix) {
    List<String> names = listFiles(suffix);
    if (names.isEmpty()) {
      return;
    }
    String fileName = cluster.getLoop().drawElement(names);
    writeTrace("corrupt " + fileName);
    corrupted = true;
    try {
      directory.corruptFile(fileName, cluster.getLoop().getRandom());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Overwrites a random range of a random file with zeros, or cuts the file off there. */
  public void eraseFileRange() {
    List<String> names = listFiles("");
    if (names.isEmpty()) {
      return;
    }
    String fileName = cluster.getLoop().drawElement(names);
    var random = cluster.getLoop().getRandom();
    corrupted = true;
    try {
      long fileBytes = directory.getFileSize(fileName);
      long position = random.nextLong(fileBytes + 1);
      int byteCount = (int) Math.min(fileBytes - position, random.nextInt(1, 4_096));
      writeTrace("erase " + fileName + " from position=" + position);
      if (!isRunning() && random.nextBoolean()) {
        directory.resizeFile(fileName, position);
      } else {
        directory.writeFile(fileName, position, List.of(new byte[byteCount]));
      }
    } catch (FileSystemException _) {
      writeTrace("cannot open " + fileName + " to erase a range");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Kills the process and deletes a random file whose name ends with {@code suffix}. */
  public void deleteFile(String suffix) {
    crashProcess();
    List<String> names = listFiles(suffix);
    if (!names.isEmpty()) {
      String fileName = cluster.getLoop().drawElement(names);
      writeTrace("delete " + fileName);
      corrupted = true;
      directory.deleteFile(fileName);
    }
  }

  /** Fails every sync until the process has stopped. */
  public void failSyncs() {
    writeTrace("fail syncs");
    syncFailureInjected = true;
    directory.setFailingSyncs(true);
  }

  /** Lets other files take all but {@code freeBytes} of the disk. */
  public void fillDisk(long freeBytes) {
    writeTrace("fill disk to freeBytes=" + freeBytes);
    directory.setCapacityBytes(directory.getUsedBytes() + freeBytes);
  }

  public void stallDisk() {
    writeTrace("stall disk");
    diskStalled = true;
  }

  /** Stalls the disk for {@code durationNanos}, independently of {@link #restoreDisk}. */
  public void stallDiskFor(long durationNanos) {
    writeTrace("stall disk for durationNanos=" + durationNanos);
    diskStallEndNanos =
        Math.max(diskStallEndNanos, cluster.getLoop().getNowNanos() + durationNanos);
  }

  public void setDiskLatencyNanos(long diskLatencyNanos) {
    writeTrace("diskLatencyNanos=" + diskLatencyNanos);
    this.diskLatencyNanos = diskLatencyNanos;
  }

  /** Caps the disk's write bandwidth until {@link #restoreDisk}. */
  public void setDiskThrottle(DiskThrottle throttle) {
    writeTrace("throttle disk");
    diskThrottle = throttle;
  }

  @Nullable DiskThrottle findDiskThrottle() {
    return diskThrottle;
  }

  /** Ends slowness, stalls, lack of space and failing syncs. Damage to files stays. */
  public void restoreDisk() {
    writeTrace("restore disk");
    diskStalled = false;
    diskThrottle = null;
    changesUntilCrash = 0;
    diskLatencyNanos = cluster.getShape().diskLatencyNanos();
    directory.setCapacityBytes(UNLIMITED_CAPACITY_BYTES);
    directory.setFailingSyncs(false);
  }

  /** Returns whether the operating system refuses connections to a process that is not running. */
  boolean isPowered() {
    return powered;
  }

  public void recordEntryDamage() {
    hasDamagedEntry = true;
  }

  boolean isCorrupted() {
    return corrupted || hasDamagedEntry;
  }

  boolean mayHaveLostCatalog() {
    return destroyed || corrupted || diskReplaced;
  }

  boolean isDiskStalled() {
    return diskStalled || cluster.getLoop().getNowNanos() < diskStallEndNanos;
  }

  long getDiskLatencyNanos() {
    return diskLatencyNanos;
  }

  Set<LastCopyIsKept.RecordLocation> getReleasedRecords() {
    return releasedRecords;
  }

  void checkRemoval(String fileName, long keptBytes) {
    LastCopyIsKept.checkRemoval(cluster, this, fileName, keptBytes);
  }

  void handleFileChange() {
    if (changesUntilCrash > 0 && --changesUntilCrash == 0) {
      cluster.countState(RareState.CRASH_DURING_DISK_WRITE);
      if (crashLosesPower) {
        losePower();
      } else {
        crashProcess();
      }
    }
  }

  /** A process may stop with an error only after its disk has failed. */
  void handleErrorStop(String reason) {
    writeTrace("stopped with error: " + reason);
    if (!syncFailureInjected && !corrupted) {
      throw new AssertionError("node=" + name + " stopped on a healthy disk: " + reason);
    }
    cluster.countState(RareState.FAILED_SYNC_STOP);
    crashProcess();
    // The kernel drops the pages of a failed sync, so that a later sync succeeds without them.
    directory.setFailingSyncs(false);
    directory.losePower(cluster.getLoop().getRandom());
  }

  private void handleRecoveryFailure(IOException exception) {
    writeTrace("recovery failed: " + exception);
    if (String.valueOf(exception.getMessage()).contains("injected sync failure")) {
      handleErrorStop(exception.toString());
    } else if (String.valueOf(exception.getMessage()).contains(READ_ERROR_MESSAGE)) {
      writeTrace("waits for the end of the read errors");
    } else if (exception instanceof DiskFullException && !holdsStore) {
      writeTrace("has no space for a new store");
    } else if (corrupted) {
      cluster.countState(RareState.UNREADABLE_DIRECTORY);
      wipeDisk();
    } else {
      throw new AssertionError("node=" + name + " cannot open an undamaged directory", exception);
    }
  }

  private List<String> listFiles(String suffix) {
    return directory.listFiles().stream().filter(file -> file.endsWith(suffix)).toList();
  }

  private void writeTrace(String event) {
    cluster.getLoop().writeTrace(() -> "FAULT " + name + " " + event);
  }

  @Override
  public String toString() {
    return name;
  }
}
