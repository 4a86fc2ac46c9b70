package io.chainlog.storage;

import io.chainlog.storage.destruction.DestructionRecorder;
import io.chainlog.storage.destruction.Destructive;
import java.util.List;

/**
 * All replicas in one data directory. Every method and every callback runs on the thread of the
 * replicas and never blocks it; no callback runs inside the call that requested it.
 *
 * <p>The changes to the ends of all logs form one ordered stream that shares its syncs. After a
 * crash, the store holds a prefix of that stream which includes everything reported as durable.
 */
public interface NodeStore {
  /** Events of the store. */
  interface Listener {
    /** A write has been synced, so durable positions may have advanced. */
    void handleSync();

    /** A write or a sync failed. Nothing is retried, and no later write becomes durable. */
    void handleFailure(Throwable cause);
  }

  void setListener(Listener listener);

  long getStorageId();

  /** Returns the cluster that the directory belongs to, or 0. */
  long getClusterId();

  /** Binds a new directory to a cluster. The binding is durable before any later change. */
  void setClusterId(long clusterId);

  /** Returns the cluster version in whose formats the store writes. */
  int getClusterVersion();

  /**
   * Starts a checkpoint in the formats of {@code version}, if that is higher than the present one.
   */
  void raiseClusterVersion(int version);

  /** Binds a converted or rebuilt directory to this node, once the controllers have accepted it. */
  void confirmNodeId();

  /** Returns the stored replicas in ascending order of log id. */
  List<LogStore> getLogs();

  /** Returns the replica of {@code logId}, which is created empty if there is none. */
  LogStore openLog(int logId);

  /** Deletes a replica. Callbacks of its unfinished operations never run. */
  @Destructive
  void deleteLog(int logId);

  DestructionRecorder getDestructionRecorder();

  /** Starts to write and sync the queued changes, unless {@link #isWriterBusy}. */
  void flushWrites();

  /** Returns whether a change that is queued now must wait for an earlier sync. */
  boolean isWriterBusy();

  /** Returns the bytes of appended batches that are not synced yet. */
  long getUnsyncedBytes();

  /** Returns the age of the oldest change in the ordered stream that is not synced, or 0. */
  long getSyncDelayNanos();

  /** Returns whether only the space reserved for appends in flight and for markers is left. */
  boolean isDiskFull();

  long getFreeDiskBytes();

  /** Returns the size of a full data file, which is the unit in which a trim frees space. */
  long getDataFileBytes();

  /** Returns the failed reads since the start, retries included. */
  long getReadErrorCount();

  /** Returns the names of the data files that are kept because they may hold what a log lacks. */
  List<String> listSuspectFiles();
}
