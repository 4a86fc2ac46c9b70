package io.chainlog.kafka.server;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.OutputBudget;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts Kafka clients up to a limit, and checks their connections once a second. */
public final class KafkaListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaListener.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final KafkaConnection.Shared shared;
  private final int maxConnectionCount;
  private final Set<KafkaConnection> connections = new LinkedHashSet<>();
  private long nextLogNanos = System.nanoTime();

  public KafkaListener(
      ApiTable apis,
      ClusterAccess cluster,
      SecurityContext security,
      ProduceScheduler produceScheduler,
      KafkaMetrics metrics,
      int maxConnectionCount) {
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
  }

  /** Listens until the loop is shut down. */
  public void startListening(ListenAddress address) throws IOException {
    EventLoop loop = shared.cluster().loop();
    var _ =
        new Sockets(shared.security()).listenForClients(address, loop, loop, this::acceptChannel);
    var _ = loop.scheduleWithFixedDelay(this::checkConnections, 1, 1, TimeUnit.SECONDS);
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

  private void checkConnections() {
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
