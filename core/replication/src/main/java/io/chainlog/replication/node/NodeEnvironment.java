package io.chainlog.replication.node;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.cluster.archive.ArchiveSource;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.MemoryLimits;
import io.chainlog.replication.health.FailureTimeouts;
import java.time.Duration;
import java.util.function.Predicate;

/** The outputs of a {@link NodeCore}. No method blocks or calls back into it. */
public interface NodeEnvironment {
  /** Requires 46 MB/s for a log of 2 TB. */
  Duration DEFAULT_COPY_DEADLINE = Duration.ofHours(12);

  Duration DEFAULT_ROUND_INTERVAL = Duration.ofMillis(2);

  /**
   * Queues a message on a connection to {@code target}, and connects if needed. The message is
   * dropped if another process has that address, the connection fails, or its queue is past a hard
   * limit.
   */
  void sendToPeer(NodeDescriptor target, Purpose purpose, PeerMessage message);

  /** Returns whether the queue of that connection is below its soft limit. */
  boolean isPeerWritable(NodeIdentity target, Purpose purpose);

  /**
   * Returns the longest time for which a connection to a member, other than for copies, has had
   * unsent bytes. {@code isMember} gets only the node ids of backlogged connections.
   */
  default long getChainBacklogNanos(Predicate<String> isMember) {
    return 0;
  }

  /** Runs {@code task} on the core thread after it has passed the queues of client requests. */
  default void submitThroughClientThreads(Runnable task) {}

  /** Sends a poll, and connects if needed. It may be dropped. */
  void sendPoll(String controllerAddress, Poll poll);

  /** Creates the node's one access to archives, with caches of {@code maxBytes}. */
  ArchiveSource createArchiveSource(Scheduler scheduler, long maxBytes);

  /** Returns the size of the heap, from which the {@link MemoryLimits} derive. */
  default long getMaxHeapBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the latest measurement of the node's processors. */
  default NodeUtilization getUtilization() {
    return NodeUtilization.UNKNOWN;
  }

  /** Returns the lower bound of the failure detector's timeout. */
  default long getMinimumFailureTimeoutNanos() {
    return FailureTimeouts.DEFAULT_MINIMUM_NANOS;
  }

  /** Returns the time within which a copy should finish, even if that delays appends. */
  default long getCopyDeadlineNanos() {
    return DEFAULT_COPY_DEADLINE.toNanos();
  }

  /** Returns the time for which a loaded node may collect appends, or 0. */
  default long getRoundIntervalNanos() {
    return DEFAULT_ROUND_INTERVAL.toNanos();
  }

  /** Returns the stored {@link ShutdownRecord}, or no bytes. It blocks, before the core starts. */
  default byte[] readShutdownRecord() {
    return new byte[0];
  }

  /** Ends the process with an error: its disk failed or the controller rejected it. */
  void stopWithError(String reason);
}
