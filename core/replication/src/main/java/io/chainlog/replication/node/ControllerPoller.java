package io.chainlog.replication.node;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.health.SendTimes;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the controller leader, finds a new one, and tracks contact with a majority (P5). An
 * overloaded leader looks like a lost one, so a search must add little load: controllers that may
 * lead get the usual polls, and all others are probed at a falling rate. The winner of an election
 * notifies the nodes that have probed it, also those that have not yet missed the former leader.
 *
 * <p>An idle node announces a longer interval in its poll. It waits that long only if the answer
 * brings a new confirmation, so a lost leader or majority restores the usual rate.
 */
final class ControllerPoller {
  interface PollSink {
    void sendPoll(Set<String> addresses, long sequence);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerPoller.class);
  private static final long FIRST_WARNING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(90);
  private static final long MIN_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(190);

  /** Shorter than the silence after which a new leader gives a node no role. */
  private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  /** Keeps a connection to each follower, on which it can announce its election. */
  private static final long FOLLOWER_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * The newest confirmed poll of an idle node is up to two intervals old, and a controller election
   * must still fit in {@link #MAJORITY_TIMEOUT_NANOS}.
   */
  private static final int IDLE_EXTRA_DELAY_MS = 300;

  private static final long IDLE_INTERVAL_NANOS =
      POLL_INTERVAL_NANOS + TimeUnit.MILLISECONDS.toNanos(IDLE_EXTRA_DELAY_MS);

  private static final long URGENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Urgent polls take at most a twentieth of the core thread's time. */
  private static final int URGENT_INTERVAL_PER_DURATION = 20;

  private static final long LEADER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

  /** Two intervals of an idle node. */
  private static final long REPLY_TIMEOUT_NANOS = 2 * IDLE_INTERVAL_NANOS;

  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final PollSink sink;
  private final SendTimes sendTimes = new SendTimes(1024);
  private List<String> controllerAddresses;
  private String leaderAddress;
  private boolean leaderConnected;
  private long lastPollNanos;
  private long lastReplyNanos;

  /** When each controller last accepted a poll or was named as the leader, during a search. */
  private final Map<String, Long> candidateNanos = new LinkedHashMap<>();

  private boolean searching;
  private long searchStartNanos;
  private long nextProbeNanos;
  private long nextWarningNanos;
  private long confirmedSequence;

  /** The time at which the poll {@code confirmedSequence} was sent. */
  private long confirmedNanos;

  /** The time from the sending of the poll {@code confirmedSequence} to its confirmation. */
  private long confirmationDelayNanos;

  /** The chain table has every change that committed before this time. */
  private long tableConfirmationNanos;

  /** The start of the leader's timeout: {@code confirmedNanos}, without the idle intervals. */
  private long leaderContactNanos;

  private boolean idle;

  /** What the last poll announced, or 0 once an event has restored the usual rate. */
  private int extraDelayMs;

  /** Whether the node is in the longer interval that it announced. */
  private boolean inIdleInterval;

  private boolean urgentPollScheduled;
  private long nextUrgentPollNanos;
  private long urgentPollDurationNanos;
  private boolean stopped;

  ControllerPoller(List<String> controllerAddresses, Scheduler scheduler, PollSink sink) {
    this.controllerAddresses = List.copyOf(controllerAddresses);
    this.leaderAddress = controllerAddresses.getFirst();
    this.scheduler = scheduler;
    this.sink = sink;
    this.lastPollNanos = scheduler.getMonotonicNanos() - POLL_INTERVAL_NANOS;
    this.confirmedNanos = scheduler.getMonotonicNanos() - 2 * MAJORITY_TIMEOUT_NANOS;
    this.leaderContactNanos = confirmedNanos;
    this.tableConfirmationNanos = confirmedNanos;
    this.lastReplyNanos = scheduler.getMonotonicNanos();
    this.nextUrgentPollNanos = lastPollNanos;
  }

  long getLastSequence() {
    return sendTimes.getLastSequence();
  }

  int getExtraDelayMs() {
    return extraDelayMs;
  }

  /** Returns for how long an idle node needs no tick, which is at most 0 at the usual rate. */
  long computeIdleDelayNanos() {
    return extraDelayMs == 0
        ? 0
        : lastPollNanos + IDLE_INTERVAL_NANOS - scheduler.getMonotonicNanos();
  }

  List<String> listControllerAddresses() {
    // A former leader may have been removed, and a present one may be missing from the list.
    return isLeaderKnown()
        ? Stream.concat(Stream.of(leaderAddress), controllerAddresses.stream()).distinct().toList()
        : controllerAddresses;
  }

  /** Returns whether a majority has confirmed a poll that was sent in the last 3 seconds. */
  boolean hasMajorityContact() {
    return scheduler.getMonotonicNanos() - confirmedNanos < MAJORITY_TIMEOUT_NANOS;
  }

  boolean hasLeaderContact() {
    return scheduler.getMonotonicNanos() - lastReplyNanos < REPLY_TIMEOUT_NANOS;
  }

  long getConfirmedSequence() {
    return confirmedSequence;
  }

  long getConfirmationDelayNanos() {
    return confirmationDelayNanos;
  }

  long getTableConfirmationNanos() {
    return tableConfirmationNanos;
  }

  /** The table has the version of the reply that confirmed the poll {@code sequence}. */
  void recordTableConfirmation(long sequence) {
    if (sequence == confirmedSequence) {
      tableConfirmationNanos = confirmedNanos;
    }
  }

  /** Returns the time since the last confirmed poll was sent. */
  long measureConfirmationAgeMs() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos() - confirmedNanos);
  }

  /** A deposed leader may still answer, so only confirmations show that it leads. */
  boolean isLeaderKnown() {
    return leaderConnected
        && (inIdleInterval
            || scheduler.getMonotonicNanos() - leaderContactNanos < LEADER_TIMEOUT_NANOS);
  }

  void handleTick(boolean isNodeIdle) {
    if (stopped) {
      return;
    }
    idle = isNodeIdle;
    long nowNanos = scheduler.getMonotonicNanos();
    updateSearch(nowNanos);
    long intervalNanos = idle && inIdleInterval ? IDLE_INTERVAL_NANOS : POLL_INTERVAL_NANOS;
    if (nowNanos - lastPollNanos >= intervalNanos || isProbeDue(nowNanos)) {
      sendPoll();
    }
  }

  /** Polls after the present group of inputs, so that one poll reports all their effects. */
  void requestUrgentPoll() {
    if (urgentPollScheduled) {
      return;
    }
    urgentPollScheduled = true;
    long nowNanos = scheduler.getMonotonicNanos();
    long delayNanos =
        Math.max(lastPollNanos + URGENT_INTERVAL_NANOS - nowNanos, nextUrgentPollNanos - nowNanos);
    scheduler.schedule(
        Math.max(0, delayNanos),
        () -> {
          urgentPollScheduled = false;
          sendUrgentPoll();
        });
  }

  /**
   * A poll reports every replica, and in a failover each replica requests one. The shorter of two
   * durations counts, because one may include a pause of the process.
   */
  private void sendUrgentPoll() {
    long startNanos = scheduler.getMonotonicNanos();
    sendPoll();
    long durationNanos = scheduler.getMonotonicNanos() - startNanos;
    long pauseNanos =
        URGENT_INTERVAL_PER_DURATION * Math.min(durationNanos, urgentPollDurationNanos);
    nextUrgentPollNanos = startNanos + Math.min(pauseNanos, POLL_INTERVAL_NANOS);
    urgentPollDurationNanos = durationNanos;
  }

  void stopPolling() {
    stopped = true;
  }

  void handleConfirmation(String address, long sequence) {
    lastReplyNanos = scheduler.getMonotonicNanos();
    if (sequence > confirmedSequence && sendTimes.hasSequence(sequence)) {
      confirmedSequence = sequence;
      confirmedNanos = sendTimes.getSendNanos(sequence);
      confirmationDelayNanos = scheduler.getMonotonicNanos() - confirmedNanos;
      leaderAddress = address;
      leaderConnected = true;
      advanceLeaderContact(confirmedNanos);
      inIdleInterval = extraDelayMs > 0 && isLeaderKnown();
    }
    if (!inIdleInterval) {
      extraDelayMs = 0;
    }
    addCandidate(address);
  }

  /** The controller at {@code address} closed its connection or said that it does not lead. */
  void handleLeaderLoss(String address) {
    candidateNanos.remove(address);
    if (leaderConnected && address.equals(leaderAddress)) {
      leaderConnected = false;
      inIdleInterval = false;
      extraDelayMs = 0;
      requestUrgentPoll();
    }
  }

  void setControllerAddresses(List<String> addresses) {
    if (!addresses.isEmpty()) {
      controllerAddresses = addresses;
    }
  }

  /** A halted leader may have another history, so its list does not replace the known one. */
  void addControllerAddresses(List<String> addresses) {
    controllerAddresses =
        Stream.concat(controllerAddresses.stream(), addresses.stream()).distinct().toList();
  }

  /** The configured list may lack {@code address}, if it is the replacement of a controller. */
  void handleLeaderHint(String address) {
    if (!address.isEmpty()) {
      addCandidate(address);
    }
  }

  void handleElection(String address) {
    // The former leader may be silent, and its timeout may still be running.
    if (!address.equals(leaderAddress)) {
      leaderConnected = false;
      inIdleInterval = false;
    }
    updateSearch(scheduler.getMonotonicNanos());
    addCandidate(address);
    requestUrgentPoll();
  }

  private void advanceLeaderContact(long nanos) {
    if (nanos - leaderContactNanos > 0) {
      leaderContactNanos = nanos;
    }
  }

  private void addCandidate(String address) {
    if (searching) {
      candidateNanos.put(address, scheduler.getMonotonicNanos());
    }
  }

  private void updateSearch(long nowNanos) {
    if (isLeaderKnown()) {
      searching = false;
      candidateNanos.clear();
    } else if (!searching) {
      searching = true;
      searchStartNanos = nowNanos;
      nextProbeNanos = nowNanos;
      nextWarningNanos = nowNanos + FIRST_WARNING_DELAY_NANOS;
    } else if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "no controller leader has confirmed a poll for {} s; check the setting controllers={} and chainlog cluster status",
          TimeUnit.NANOSECONDS.toSeconds(nowNanos - searchStartNanos),
          controllerAddresses);
    }
    candidateNanos.values().removeIf(nanos -> nowNanos - nanos > LEADER_TIMEOUT_NANOS);
  }

  private boolean isProbeDue(long nowNanos) {
    return searching && nowNanos - nextProbeNanos >= 0;
  }

  private void sendPoll() {
    if (stopped) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (inIdleInterval) {
      inIdleInterval = false;
      advanceLeaderContact(nowNanos - POLL_INTERVAL_NANOS);
    }
    updateSearch(nowNanos);
    var addresses = new LinkedHashSet<>(candidateNanos.keySet());
    if (leaderConnected) {
      addresses.add(leaderAddress);
    }
    if (isProbeDue(nowNanos)) {
      addresses.addAll(controllerAddresses);
      nextProbeNanos = nowNanos + computeProbeIntervalNanos(nowNanos);
    } else if (!searching && nowNanos - nextProbeNanos >= FOLLOWER_PROBE_INTERVAL_NANOS) {
      addresses.addAll(controllerAddresses);
      nextProbeNanos = nowNanos;
    }
    if (!addresses.isEmpty()) {
      lastPollNanos = nowNanos;
      extraDelayMs = idle && !searching ? IDLE_EXTRA_DELAY_MS : 0;
      sink.sendPoll(addresses, sendTimes.recordSend(nowNanos));
    }
  }

  private long computeProbeIntervalNanos(long nowNanos) {
    return Math.clamp(
        (nowNanos - searchStartNanos) / 4, MIN_PROBE_INTERVAL_NANOS, MAX_PROBE_INTERVAL_NANOS);
  }
}
