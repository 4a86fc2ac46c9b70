package io.chainlog.controllerserver.raft;

import java.util.concurrent.CompletableFuture;

/**
 * What a {@link RaftReplica} replicates. Calls come from several threads and do not block; the
 * implementation runs them in the order of their arrival.
 */
public interface ReplicatedState {
  /** Applies the next committed command. */
  void applyCommand(byte[] command);

  /** Returns the state after all commands so far. */
  CompletableFuture<byte[]> createSnapshot();

  void restoreSnapshot(byte[] snapshot);

  /** This replica won {@code term} and has applied all earlier terms. It may have lost since. */
  void handleLeadershipGain(long term);

  void handleLeadershipLoss();

  /** Completes once all earlier calls have run. */
  CompletableFuture<Void> probeProgress();

  /** The replica cannot go on, and the process must exit. */
  void handleFailure(Throwable failure);
}
