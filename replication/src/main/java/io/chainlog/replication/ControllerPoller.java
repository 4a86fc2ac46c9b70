package io.chainlog.replication;

import io.chainlog.cluster.Poll;
import io.chainlog.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Polls the controller leader, finds a new one, and tracks contact with a majority (P5). */
final class ControllerPoller {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(90);
  private static final long SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(45);
  private static final long URGENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long LEADER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(450);
  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final NodeEnvironment environment;
  private final LongFunction<Poll> pollFactory;
  private final SendTimes sendTimes = new SendTimes(1024);
  private List<String> controllerAddresses;
  private String leaderAddress;
  private boolean leaderConnected;
  private long lastPollNanos;
  private long confirmedSequence;

  /** The time at which the poll {@code confirmedSequence} was sent. */
  private long confirmedNanos;

  private boolean urgentPollScheduled;

  ControllerPoller(
      List<String> controllerAddresses,
      Scheduler scheduler,
      NodeEnvironment environment,
      LongFunction<Poll> pollFactory) {
    this.controllerAddresses = List.copyOf(controllerAddresses);
    this.leaderAddress = controllerAddresses.getFirst();
    this.scheduler = scheduler;
    this.environment = environment;
    this.pollFactory = pollFactory;
    this.lastPollNanos = scheduler.getMonotonicNanos() - POLL_INTERVAL_NANOS;
    this.confirmedNanos = scheduler.getMonotonicNanos() - 2 * MAJORITY_TIMEOUT_NANOS;
  }

  long getLastSequence() {
    return sendTimes.getLastSequence();
  }

  String getLeaderAddress() {
    return leaderAddress;
  }

  /** Returns whether a majority has confirmed a poll that was sent in the last 3 seconds. */
  boolean hasMajorityContact() {
    return scheduler.getMonotonicNanos() - confirmedNanos < MAJORITY_TIMEOUT_NANOS;
  }

  /** A deposed leader may still answer, so only confirmations show that it leads. */
  boolean isLeaderKnown() {
    return leaderConnected && scheduler.getMonotonicNanos() - confirmedNanos < LEADER_TIMEOUT_NANOS;
  }

  void handleTick() {
    long intervalNanos = isLeaderKnown() ? POLL_INTERVAL_NANOS : SEARCH_INTERVAL_NANOS;
    if (scheduler.getMonotonicNanos() - lastPollNanos >= intervalNanos) {
      sendPoll();
    }
  }

  /** Polls after the present group of inputs, so that one poll reports all their effects. */
  void requestUrgentPoll() {
    if (urgentPollScheduled) {
      return;
    }
    urgentPollScheduled = true;
    long delayNanos = lastPollNanos + URGENT_INTERVAL_NANOS - scheduler.getMonotonicNanos();
    scheduler.schedule(
        Math.max(0, delayNanos),
        () -> {
          urgentPollScheduled = false;
          sendPoll();
        });
  }

  void handleConfirmation(String address, long sequence) {
    if (sequence > confirmedSequence && sendTimes.hasSequence(sequence)) {
      confirmedSequence = sequence;
      confirmedNanos = sendTimes.getSendNanos(sequence);
      leaderAddress = address;
      leaderConnected = true;
    }
  }

  /** The controller at {@code address} closed its connection or said that it does not lead. */
  void handleLeaderLoss(String address) {
    if (leaderConnected && address.equals(leaderAddress)) {
      leaderConnected = false;
      requestUrgentPoll();
    }
  }

  void setControllerAddresses(List<String> addresses) {
    if (!addresses.isEmpty()) {
      controllerAddresses = addresses;
    }
  }

  /** Adds a leader that the configured list lacks, such as the replacement of a controller. */
  void handleLeaderHint(String address) {
    if (!address.isEmpty() && !controllerAddresses.contains(address)) {
      var addresses = new ArrayList<>(controllerAddresses);
      addresses.add(address);
      controllerAddresses = addresses;
    }
  }

  private void sendPoll() {
    lastPollNanos = scheduler.getMonotonicNanos();
    Poll poll = pollFactory.apply(sendTimes.recordSend(lastPollNanos));
    for (String address : isLeaderKnown() ? List.of(leaderAddress) : controllerAddresses) {
      environment.sendPoll(address, poll);
    }
  }
}
