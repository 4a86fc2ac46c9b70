package io.chainlog.controller;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.admin.ControllerStatus;
import java.util.List;

/** What {@link ControllerCore} needs from the consensus log. No method calls back into the core. */
public interface ControllerEnvironment {
  /**
   * Appends a command to the consensus log if this controller leads. If it commits, every
   * controller gets it through {@link ControllerCore#applyCommand}. It may be dropped, delayed or
   * reordered: each command is conditional, and the core submits it again after a timeout.
   */
  void submitCommand(byte[] command);

  /** Makes this follower campaign, although the leader still reaches the other controllers. */
  default void startElection() {}

  /** Returns whether this controller has applied a command of the known leader's term. */
  default boolean hasAppliedCurrentCommand() {
    return true;
  }

  /** Returns this controller's id in {@link #getControllers}, or empty if it never campaigns. */
  default String getControllerId() {
    return "";
  }

  /** Returns the group's members in a stable order, with the leader marked if one is known. */
  List<ControllerStatus> getControllers();

  /**
   * Returns a value that differs after each restore of the consensus log, or 0 before the first.
   */
  default long getRestoreId() {
    return 0;
  }

  /**
   * Returns whether most voters of the election that this controller has won had applied a running
   * leader's command since their processes started, or had queried a majority that had. Otherwise
   * the consensus log may be an old snapshot or backup.
   */
  default boolean isLogCurrent() {
    return true;
  }

  /** Runs a task that reads no mutable state of the core, on another thread if there is one. */
  default void runInBackground(Runnable task) {
    task.run();
  }

  /** Returns a random value, from which the cluster id and the id of a leadership are made. */
  long generateRandomLong();

  /** Returns by how many offsets a topic's reservation rises. The simulator uses small values. */
  default long getReservationStep() {
    return OffsetReservation.DEFAULT_STEP;
  }

  default boolean usesStandbys() {
    return true;
  }

  /** Returns the version at which a new cluster starts. */
  default int getInitialClusterVersion() {
    return ClusterVersion.LATEST;
  }
}
