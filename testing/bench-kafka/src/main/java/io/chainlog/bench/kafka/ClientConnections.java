package io.chainlog.bench.kafka;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One client's own connections, one per leader that it talks to. Used on its event loop only. */
final class ClientConnections {
  private static final long RETRY_BACKOFF_MS = 20;

  private final EventLoop loop;
  private final LeaderTable leaders;
  private final Map<InetSocketAddress, BrokerConnection> connections = new HashMap<>();

  ClientConnections(EventLoop loop, LeaderTable leaders) {
    this.loop = loop;
    this.leaders = leaders;
  }

  EventLoop getLoop() {
    return loop;
  }

  BrokerConnection connectToLeader(int partition) {
    return connections.compute(
        leaders.getLeader(partition),
        (address, old) ->
            old == null || old.isClosed() ? new BrokerConnection(loop, address) : old);
  }

  void dropConnections() {
    loop.execute(
        () -> List.copyOf(connections.values()).forEach(BrokerConnection::closeConnection));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void scheduleRetry(Runnable retry) {
    loop.schedule(retry, RETRY_BACKOFF_MS, TimeUnit.MILLISECONDS);
  }

  /** Repeats {@code attempt} on the event loop until it succeeds or {@code timeout} has passed. */
  <T> CompletableFuture<T> callWithRetries(
      Duration timeout, Supplier<CompletableFuture<T>> attempt) {
    var result = new CompletableFuture<T>();
    loop.execute(() -> runAttempt(attempt, result));
    return result.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void runAttempt(Supplier<CompletableFuture<T>> attempt, CompletableFuture<T> result) {
    attempt
        .get()
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else if (!result.isDone()) {
                scheduleRetry(() -> runAttempt(attempt, result));
              }
            });
  }
}
