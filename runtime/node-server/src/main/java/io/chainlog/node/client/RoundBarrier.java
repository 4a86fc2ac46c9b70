package io.chainlog.node.client;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Wakes the core once in each round, when the last client loop has polled its sockets. Otherwise
 * each loop's appends would become a batch of their own.
 */
final class RoundBarrier {
  private final List<Participant> participants = new CopyOnWriteArrayList<>();

  /**
   * Adds a loop. {@code coreNotifier} hands its requests to the core, and any thread may run it.
   */
  Participant addParticipant(Runnable coreNotifier) {
    var participant = new Participant(coreNotifier);
    participants.add(participant);
    return participant;
  }

  final class Participant {
    private final Runnable coreNotifier;
    private volatile boolean paced;
    private volatile long nextPollNanos;

    private Participant(Runnable coreNotifier) {
      this.coreNotifier = coreNotifier;
    }

    /** Ends a poll after which the loop may wait for its sockets for any time. */
    void leaveRounds() {
      paced = false;
      coreNotifier.run();
    }

    /**
     * Ends the poll of {@code pollNanos}. Returns false if another loop is still due, in which case
     * the caller notifies the core itself after a timeout.
     */
    boolean finishPoll(long pollNanos, long nextPollNanos) {
      this.nextPollNanos = nextPollNanos;
      paced = true;
      for (Participant other : participants) {
        if (other.paced && other.nextPollNanos - pollNanos <= 0) {
          return false;
        }
      }
      participants.forEach(participant -> participant.coreNotifier.run());
      return true;
    }
  }
}
