package io.chainlog.node.client;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Schedules the responses with entries of one client loop. They are encoded after an iteration's
 * acknowledgements and for a bounded time, tailing readers before replays.
 */
final class ReaderOutput {
  private static final long MAX_ITERATION_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A reader that is sent this much at once is behind the end of its log. */
  private static final int MIN_REPLAY_BYTES = 128 << 10;

  private final ArrayDeque<ClientChannel> tailingClients = new ArrayDeque<>();
  private final ArrayDeque<ClientChannel> replayingClients = new ArrayDeque<>();

  /** Queues a connection whose first deferred response has {@code batchBytes}. */
  void addClient(ClientChannel client, int batchBytes) {
    (batchBytes < MIN_REPLAY_BYTES ? tailingClients : replayingClients).add(client);
  }

  /**
   * Returns whether responses remain. Readers get a quarter of {@code appendNanos}, the time of the
   * iteration's other work, so that an overloaded loop starves neither.
   */
  boolean sendResponses(long appendNanos) {
    long deadlineNanos = System.nanoTime() + Math.max(MAX_ITERATION_NANOS, appendNanos / 4);
    sendUntil(tailingClients, deadlineNanos);
    sendUntil(replayingClients, deadlineNanos);
    return !tailingClients.isEmpty() || !replayingClients.isEmpty();
  }

  /** Serves at least one connection. */
  private static void sendUntil(ArrayDeque<ClientChannel> clients, long deadlineNanos) {
    while (!clients.isEmpty()) {
      clients.remove().sendDeferredResponses(MIN_REPLAY_BYTES);
      if (System.nanoTime() - deadlineNanos > 0) {
        return;
      }
    }
  }
}
