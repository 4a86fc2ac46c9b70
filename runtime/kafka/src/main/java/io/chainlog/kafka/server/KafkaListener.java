package io.chainlog.kafka.server;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.kafka.cluster.ChainConfirmation;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.OutputBudget;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts Kafka clients up to a limit, and checks their connections once a second. */
public final class KafkaListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaListener.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long DRAIN_POLL_INTERVAL_MS = 10;

  /** Clients that need a new connection wait for this long, if the node still leads their logs. */
  private static final long DRAIN_TIMEOUT_MS = 1000;

  private static final long FINAL_DRAIN_TIMEOUT_MS = 15_000;

  /** The final drain also ends when no batch has finished for this long. */
  private static final long PROGRESS_TIMEOUT_MS = 5000;

  /** How long a stop waits for a connection whose first batch may be in flight. */
  private static final long FIRST_BATCH_TIMEOUT_MS = 100;

  /** The state of the batches with {@code acks=0}. {@code finishedCount} only rises. */
  public record BatchProgress(long finishedCount, boolean hasUnfinished) {}

  private final KafkaConnection.Shared shared;
  private final int maxConnectionCount;
  private final Set<KafkaConnection> connections = new LinkedHashSet<>();
  private final KafkaServerSocket serverSocket;
  private final Supplier<BatchProgress> progressSupplier;
  private boolean isIsolationCheckPending;
  private long nextLogNanos = System.nanoTime();

  public KafkaListener(
      ApiTable apis,
      ClusterAccess cluster,
      SecurityContext security,
      ProduceScheduler produceScheduler,
      KafkaMetrics metrics,
      int maxConnectionCount,
      ListenAddress address,
      Supplier<BatchProgress> progressSupplier) {
    long directBytes = MemoryBudget.getProcessBudget().getPartialInputBytes();
    this.shared =
        new KafkaConnection.Shared(
            apis,
            cluster,
            security,
            new InputBudget(directBytes),
            produceScheduler,
            new OutputBudget(directBytes),
            metrics);
    this.maxConnectionCount = maxConnectionCount;
    this.progressSupplier = progressSupplier;
    serverSocket = new KafkaServerSocket(security, address, cluster.loop(), this::acceptChannel);
  }

  /** Listens until the loop is shut down. */
  public void startListening() throws IOException {
    EventLoop loop = shared.cluster().loop();
    serverSocket.bindSocket();
    var _ = loop.scheduleWithFixedDelay(this::checkConnections, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Accepts no further client, and ends the connections that have had a batch with {@code acks=0},
   * or all. Completes on the loop when their input is read and no such batch is unfinished, or
   * after a timeout. Runs on the loop.
   */
  public CompletableFuture<Boolean> drainConnections(boolean isFinal) {
    serverSocket.closeSocket();
    return new Drain(isFinal).pollProgress();
  }

  private final class Drain {
    private final boolean isFinal;
    private final long startNanos = System.nanoTime();
    private long finishedCount;
    private long lastProgressMs;

    Drain(boolean isFinal) {
      this.isFinal = isFinal;
    }

    CompletableFuture<Boolean> pollProgress() {
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      BatchProgress progress = progressSupplier.get();
      if (progress.finishedCount() != finishedCount) {
        finishedCount = progress.finishedCount();
        lastProgressMs = elapsedMs;
      }
      boolean isWaiting = progress.hasUnfinished();
      for (KafkaConnection connection : List.copyOf(connections)) {
        if (isFinal || connection.hasUnacknowledgedInput()) {
          connection.shutDownOutput();
          isWaiting |= connection.hasUnacknowledgedInput() || elapsedMs < FIRST_BATCH_TIMEOUT_MS;
        }
      }
      boolean hasTimedOut =
          isFinal
              ? elapsedMs > FINAL_DRAIN_TIMEOUT_MS
                  || elapsedMs - lastProgressMs > PROGRESS_TIMEOUT_MS
              : elapsedMs > DRAIN_TIMEOUT_MS;
      if (isWaiting && !hasTimedOut) {
        return shared.cluster().startTimer(DRAIN_POLL_INTERVAL_MS).thenCompose(_ -> pollProgress());
      }
      if (isFinal && progress.hasUnfinished()) {
        LOGGER.warn(
            "Kafka batches with acks=0 are not stored after elapsedMs={}, with lastProgressMs={}",
            elapsedMs,
            lastProgressMs);
      }
      return CompletableFuture.completedFuture(!isWaiting);
    }
  }

  private void acceptChannel(Channel channel) {
    if (connections.size() >= maxConnectionCount) {
      shared.metrics().recordClose(KafkaMetrics.CloseCause.CONNECTION_LIMIT);
      if (System.nanoTime() - nextLogNanos >= 0) {
        nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
        LOGGER.warn(
            "Refusing Kafka clients at maxConnectionCount={}, which follows from the descriptor limit (ulimit -n)",
            maxConnectionCount);
      }
      var _ = channel.close();
      return;
    }
    var connection = new KafkaConnection(channel, shared);
    connections.add(connection);
    shared.metrics().connectionCount.set(connections.size());
    var _ =
        connection
            .getTermination()
            .thenRun(
                () -> {
                  connections.remove(connection);
                  shared.metrics().connectionCount.set(connections.size());
                });
    channel.pipeline().addLast(connection);
  }

  /**
   * kafkajs with {@code acks=0} reconnects to its broker without a Metadata request, and leaves it
   * only if the connection fails. So a broker that is cut off and keeps such batches stops
   * listening.
   */
  private void checkIsolation() {
    if (!progressSupplier.get().hasUnfinished()) {
      serverSocket.resumeListening();
    } else if (!isIsolationCheckPending) {
      isIsolationCheckPending = true;
      var _ =
          shared
              .cluster()
              .getView()
              .thenCompose(view -> ChainConfirmation.detectIsolation(shared.cluster(), view))
              .whenCompleteAsync(
                  (isIsolated, failure) -> {
                    isIsolationCheckPending = false;
                    if (failure == null && isIsolated) {
                      serverSocket.suspendListening();
                      List.copyOf(connections).stream()
                          .filter(KafkaConnection::hasUnacknowledgedInput)
                          .forEach(KafkaConnection::shutDownOutput);
                    } else {
                      serverSocket.resumeListening();
                    }
                  },
                  shared.cluster().loop());
    }
  }

  private void checkConnections() {
    checkIsolation();
    if (!connections.isEmpty()) {
      var _ =
          shared
              .cluster()
              .getView()
              .thenAcceptAsync(this::checkConnections, shared.cluster().loop());
    }
  }

  private void checkConnections(ClusterView view) {
    long nowNanos = System.nanoTime();
    shared.inputBudget().closeStalledConnections(nowNanos);
    shared.outputBudget().closeStalledConnections(nowNanos);
    List.copyOf(connections).forEach(connection -> connection.checkConnection(view, nowNanos));
  }
}
