package io.chainlog.controllerserver.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A real {@link RaftReplica} whose state is the list of its commands. */
final class TestReplica implements ReplicatedState, ControllerInstrumentation, AutoCloseable {
  final List<String> commands = new CopyOnWriteArrayList<>();
  final RaftReplica replica;
  volatile Throwable failure;
  volatile boolean isolated;
  volatile Duration requestDelay = Duration.ZERO;
  volatile CompletableFuture<Void> progress = CompletableFuture.completedFuture(null);

  /** The number of next requests of log appenders that throw an unexpected exception. */
  final AtomicInteger appendFailureCount = new AtomicInteger();

  private final SecurityContext security;
  private volatile long leaderTerm;

  TestReplica(ControllerConfig config, int snapshotIntervalEntries) throws IOException {
    this(
        config,
        snapshotIntervalEntries,
        ControllerDirectory.openDirectory(
            config.dataDirectory(), config.id(), config.peers().size() > 1));
  }

  TestReplica(ControllerConfig config, int snapshotIntervalEntries, ControllerDirectory directory)
      throws IOException {
    security = SecurityContext.loadContext(config.security());
    replica =
        RaftReplica.openReplica(
            new RaftReplica.Options(config, security, this, snapshotIntervalEntries),
            this,
            directory);
  }

  boolean isLeader() {
    return replica.isLeaderOf(leaderTerm);
  }

  @Override
  public void interceptRaftRequest() throws IOException {
    LockSupport.parkNanos(requestDelay.toNanos());
    if (isolated) {
      throw new IOException("isolated");
    }
    if (Thread.currentThread().getName().contains("LogAppender")
        && appendFailureCount.getAndDecrement() > 0) {
      throw new IllegalStateException("injected appender failure");
    }
  }

  @Override
  public void applyCommand(byte[] command) {
    String text = new String(command, UTF_8);
    try {
      replica.initializeGroupId((commands.isEmpty() ? text : commands.getFirst()).hashCode());
    } catch (IOException exception) {
      handleFailure(exception);
    }
    commands.add(text);
  }

  @Override
  public CompletableFuture<byte[]> createSnapshot() {
    return CompletableFuture.completedFuture(String.join("\n", commands).getBytes(UTF_8));
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    commands.clear();
    commands.addAll(new String(snapshot, UTF_8).lines().toList());
  }

  @Override
  public void handleLeadershipGain(long term) {
    leaderTerm = term;
  }

  @Override
  public void handleLeadershipLoss() {}

  @Override
  public CompletableFuture<Void> probeProgress() {
    return progress;
  }

  @Override
  public void handleFailure(Throwable cause) {
    failure = cause;
  }

  @Override
  public void close() throws IOException {
    try (security) {
      replica.close();
    }
  }
}
