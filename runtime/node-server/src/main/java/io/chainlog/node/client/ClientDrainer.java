package io.chainlog.node.client;

import io.chainlog.protocol.Response;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Spreads the connects and closes of a planned stop over the time before and after the handover, so
 * that no append waits for them. Its public methods block, and run on the stopping thread.
 */
public final class ClientDrainer {
  private static final long NANOS_PER_CLIENT = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_PHASE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Allows the last client a route query and its handshakes with the next head. */
  private static final long CONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Set<ClientChannel> clients = ConcurrentHashMap.newKeySet();

  void addClient(ClientChannel client) {
    clients.add(client);
    var _ = client.getChannel().closeFuture().addListener(_ -> clients.remove(client));
  }

  /** Tells the clients to connect to the next heads, while this node still serves them. */
  public void announceStop() {
    if (!clients.isEmpty()) {
      visitClients(ClientDrainer::sendNotice);
      sleepUntil(System.nanoTime() + CONNECT_DELAY_NANOS);
    }
  }

  /** Until its connection closes, a client that missed the handover gets the new route. */
  public void closeConnections() {
    visitClients(
        client -> {
          var _ = client.getChannel().close();
        });
  }

  private static void sendNotice(ClientChannel client) {
    client.sendLocalResponse(new Response.Stopping(0));
  }

  /** The rate rises linearly, because the first clients run code that is not compiled yet. */
  private void visitClients(Consumer<ClientChannel> action) {
    List<ClientChannel> visited = List.copyOf(clients);
    long durationNanos = Math.min(visited.size() * NANOS_PER_CLIENT, MAX_PHASE_NANOS);
    long startNanos = System.nanoTime();
    try {
      for (int index = 0; index < visited.size(); index++) {
        double fraction = Math.sqrt((double) index / visited.size());
        sleepUntil(startNanos + (long) (durationNanos * fraction));
        ClientChannel client = visited.get(index);
        client.getChannel().eventLoop().execute(() -> action.accept(client));
      }
    } catch (RejectedExecutionException _) {
      // The node has stopped, and its loops close their connections.
    }
  }

  private static void sleepUntil(long deadlineNanos) {
    for (long delayNanos; (delayNanos = deadlineNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(delayNanos);
    }
  }
}
