package io.chainlog.controller.retention;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.DurationFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the {@link ClusterTime} from the wall clocks in polls. Each host has one vote, because
 * its processes share a clock. In a cluster of one host, each node and the leader vote.
 */
public final class ClockEstimator {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockEstimator.class);
  private static final long SAMPLE_EXPIRY_MS = 60_000;

  /** A delayed poll looks like a slow clock, so a lower reading counts only after this time. */
  private static final long DECREASE_DELAY_MS = 1000;

  private static final long UPDATE_INTERVAL_MS = 250;

  /** Every running node polls within this time. */
  private static final long SETTLING_DELAY_MS = 1000;

  /** How long a small tie waits for a further host or a corrected clock, which are more exact. */
  private static final long TIE_TIMEOUT_MS = 3000;

  /** Medians or tied votes that differ by more leave the time unknown. Retention allows for it. */
  private static final long MAX_DISAGREEMENT_MS = ClusterTime.MAX_DISAGREEMENT_MS;

  /** {@code offsetMs} is the cluster time minus the leader's monotonic time. */
  public record Estimate(long offsetMs, int hostCount) {
    public static final Estimate UNKNOWN = new Estimate(0, 0);
    private static final Estimate PENDING = new Estimate(-1, 0);

    public ClusterTime getTime(long nowMs) {
      if (equals(PENDING)) {
        return ClusterTime.PENDING;
      }
      return hostCount == 0 ? ClusterTime.UNKNOWN : new ClusterTime(nowMs + offsetMs, hostCount);
    }
  }

  /** One node's wall clock minus the leader's monotonic time. */
  private static final class Sample {
    String host = "";
    long pollTimeMs;
    boolean steady;

    /** The highest reading of the current window and the one before it. */
    long offsetMs = Long.MIN_VALUE;

    long windowOffsetMs = Long.MIN_VALUE;
    long windowStartMs;
  }

  private final Map<String, Sample> samples = new TreeMap<>();
  private final LongSupplier wallClock;
  private final LongSupplier recordedTime;
  private final Supplier<Stream<NodeDescriptor>> expectedNodes;
  private Estimate estimate = Estimate.UNKNOWN;
  private RecordedTimeTracker timeTracker = new RecordedTimeTracker();
  private long updateTimeMs;
  private long firstSampleTimeMs;
  private @Nullable Long tieStartMs;

  /**
   * Whether the earlier of two tied clocks has counted since the hosts last agreed. It may be the
   * wrong one, so no later vote may treat its time as the cluster time that a right clock
   * continues.
   */
  private boolean hasUsedTiedClock;

  private Set<String> skewedProcesses = Set.of();

  /**
   * The last offset that several hosts have established, or that this process had tracked when only
   * one polled. A correct clock stays close to it.
   */
  private @Nullable Long referenceOffsetMs;

  /** {@code recordedTime} returns the last cluster time in the replicated state. */
  public ClockEstimator(
      LongSupplier wallClock,
      LongSupplier recordedTime,
      Supplier<Stream<NodeDescriptor>> expectedNodes) {
    this.expectedNodes = expectedNodes;
    this.recordedTime = recordedTime;
    this.wallClock = wallClock;
  }

  /** Adds what this process has learned under earlier leaders. */
  public void setTimeTracker(RecordedTimeTracker timeTracker) {
    this.timeTracker = timeTracker;
  }

  public void recordPoll(Poll poll, long nowMs) {
    String nodeId = poll.node().identity().nodeId();
    if (samples.isEmpty()) {
      firstSampleTimeMs = nowMs;
    }
    boolean isNew = !samples.containsKey(nodeId);
    Sample sample = samples.computeIfAbsent(nodeId, _ -> new Sample());
    if (isNew || nowMs - sample.windowStartMs >= DECREASE_DELAY_MS) {
      sample.offsetMs = sample.windowOffsetMs;
      sample.windowOffsetMs = Long.MIN_VALUE;
      sample.windowStartMs = nowMs;
    }
    sample.windowOffsetMs = Math.max(sample.windowOffsetMs, poll.wallClockMs() - nowMs);
    sample.offsetMs = Math.max(sample.offsetMs, sample.windowOffsetMs);
    sample.host = getHost(poll.node());
    // The highest reading may be from before a correction of the clock.
    sample.steady =
        poll.clockSteady()
            && sample.offsetMs - (poll.wallClockMs() - nowMs) <= ClusterTime.MAX_SKEW_MS;
    sample.pollTimeMs = nowMs;
    if (isNew && estimate.hostCount() < ClusterTime.QUORUM) {
      updateEstimate(nowMs);
    }
  }

  public void handleTick(long nowMs) {
    if (!samples.isEmpty() && nowMs - updateTimeMs >= UPDATE_INTERVAL_MS) {
      samples.values().removeIf(sample -> nowMs - sample.pollTimeMs > SAMPLE_EXPIRY_MS);
      updateEstimate(nowMs);
      Map<String, String> warnings = findWarnings(nowMs);
      warnings.forEach(
          (process, warning) -> {
            if (!skewedProcesses.contains(process)) {
              LOGGER.warn("Clock skew: {}", warning);
            }
          });
      skewedProcesses = warnings.keySet();
    }
  }

  /** Returns whether the time is known, and not only from the first hosts that have polled. */
  public boolean isSettled(long nowMs) {
    return estimate.hostCount() == ClusterTime.QUORUM
        || (estimate.hostCount() > 0 && nowMs - firstSampleTimeMs >= SETTLING_DELAY_MS);
  }

  /** Returns whether later leaders may track the time. See {@link RecordedTimeTracker}. */
  public boolean isRecordable(long nowMs) {
    return isSettled(nowMs) && !hasUsedTiedClock;
  }

  /** Returns whether every running node has polled, and their clocks give no time to record. */
  public boolean isUndecided(long nowMs) {
    return !samples.isEmpty()
        && nowMs - firstSampleTimeMs >= SETTLING_DELAY_MS
        && !isRecordable(nowMs);
  }

  public Estimate getEstimate() {
    return estimate;
  }

  /** Returns the cluster time, or the leader's wall clock if that is unknown. */
  public long getTimeMs(long nowMs) {
    return estimate.hostCount() == 0 ? wallClock.getAsLong() : nowMs + estimate.offsetMs();
  }

  /** Returns by how much each node's wall clock is ahead of {@link #getTimeMs}, by node id. */
  public Map<String, Long> measureSkewsMs(long nowMs) {
    long offsetMs = getTimeMs(nowMs) - nowMs;
    var skewsMs = new LinkedHashMap<String, Long>();
    samples.forEach((nodeId, sample) -> skewsMs.put(nodeId, sample.offsetMs - offsetMs));
    return skewsMs;
  }

  /** Returns a sentence for each process with a skewed clock. */
  public Map<String, String> findWarnings(long nowMs) {
    var warnings = new LinkedHashMap<String, String>();
    addWarning(warnings, "the controller ", "leader", wallClock.getAsLong() - getTimeMs(nowMs));
    measureSkewsMs(nowMs)
        .forEach((nodeId, skewMs) -> addWarning(warnings, "node ", nodeId, skewMs));
    if (warnings.isEmpty() && !samples.isEmpty() && estimate.hostCount() == 0) {
      warnings.put("hosts", "the wall clocks of the hosts disagree, so retention by age waits");
    }
    if (estimate.equals(Estimate.PENDING)) {
      warnings.put(
          "tie",
          "a restarted head admits no appends until the wall clocks agree, or a node on another host polls; if those are gone, declare them lost");
    }
    return warnings;
  }

  private void addWarning(Map<String, String> warnings, String kind, String name, long skewMs) {
    if (Math.abs(skewMs) > ClusterTime.MAX_SKEW_MS) {
      warnings.put(
          kind + name,
          "the wall clock of %s is %s %s %s"
              .formatted(
                  kind + name,
                  DurationFormat.formatMillis(Math.abs(skewMs)),
                  skewMs > 0 ? "ahead of" : "behind",
                  estimate.hostCount() == 0
                      ? "that of the controller leader, so retention by age waits"
                      : "the cluster time"));
    }
  }

  private void updateEstimate(long nowMs) {
    updateTimeMs = nowMs;
    var offsetsByHost = new HashMap<String, List<Long>>();
    samples
        .values()
        .forEach(
            sample ->
                offsetsByHost
                    .computeIfAbsent(sample.host, _ -> new ArrayList<>())
                    .add(sample.offsetMs));
    var votes = new ArrayList<Long>();
    boolean isHostMissing =
        expectedNodes.get().anyMatch(node -> !offsetsByHost.containsKey(getHost(node)));
    if (offsetsByHost.size() > 1 || isHostMissing) {
      offsetsByHost.values().forEach(offsets -> votes.add(findMedian(offsets)));
    } else {
      offsetsByHost.values().forEach(votes::addAll);
    }
    if (offsetsByHost.size() <= 1) {
      votes.add(wallClock.getAsLong() - nowMs);
    }
    long medianMs = findMedian(votes);
    long disagreementMs = votes.get(votes.size() / 2) - medianMs;
    int hostCount = Math.min(offsetsByHost.size(), ClusterTime.QUORUM);
    long tieDurationMs = tieStartMs == null ? 0 : nowMs - tieStartMs;
    boolean hasTieTimedOut = tieDurationMs >= TIE_TIMEOUT_MS;
    boolean isTied = false;
    if (hostCount == 1 && isHostMissing) {
      Long voteMs = findVoteOfLoneHost(votes, disagreementMs);
      isTied = voteMs == null;
      if (isTied && hasTieTimedOut) {
        voteMs = findSupportedReference(votes);
      }
      estimate = voteMs == null ? Estimate.PENDING : new Estimate(voteMs, hostCount);
    } else if (hostCount == 2 && disagreementMs > ClusterTime.MAX_SKEW_MS) {
      // Either clock may be the wrong one, so only continuity can select the exact time.
      Long voteMs = hasUsedTiedClock ? null : findContinuedVote(votes, nowMs);
      isTied = voteMs == null;
      if (voteMs != null) {
        estimate = new Estimate(voteMs, hostCount);
        referenceOffsetMs = voteMs;
      } else if (hasTieTimedOut && disagreementMs <= MAX_DISAGREEMENT_MS) {
        // The earlier clock, because the timestamps of a log never fall. The time of one host
        // makes no node steady.
        estimate = new Estimate(medianMs, /* hostCount= */ 1);
        hasUsedTiedClock = true;
      } else {
        estimate = Estimate.PENDING;
      }
    } else if (disagreementMs
        > (votes.size() > 2 ? MAX_DISAGREEMENT_MS : ClusterTime.MAX_SKEW_MS)) {
      estimate = Estimate.UNKNOWN;
    } else {
      estimate = new Estimate(medianMs, hostCount);
      hasUsedTiedClock = false;
      // The reference must not follow a drifting clock up to the limit of the disagreement.
      if (hostCount > 1
          && (votes.size() > 2
              || referenceOffsetMs == null
              || disagreementMs <= ClusterTime.MAX_SKEW_MS / 4)) {
        referenceOffsetMs = medianMs + disagreementMs / 2;
      }
    }
    tieStartMs = isTied ? nowMs - tieDurationMs : null;
  }

  /** Returns the reference if a vote shows that the monotonic clock has not lost it, or null. */
  private @Nullable Long findSupportedReference(List<Long> votes) {
    Long offsetMs = referenceOffsetMs;
    return offsetMs != null
            && votes.stream().anyMatch(vote -> Math.abs(vote - offsetMs) <= MAX_DISAGREEMENT_MS)
        ? offsetMs
        : null;
  }

  /**
   * Returns the time while only one of several hosts polls, or null. The leader may run on that
   * host, so their agreement proves nothing. The tracked time and the nodes' steadiness follow the
   * result, so the reference stays fixed, or small steps of the clock would add up.
   */
  private @Nullable Long findVoteOfLoneHost(List<Long> votes, long disagreementMs) {
    if (referenceOffsetMs == null) {
      referenceOffsetMs = timeTracker.findOffsetMs();
    }
    Long steadyVote = findSteadyVote();
    if (referenceOffsetMs == null) {
      referenceOffsetMs = steadyVote;
      return steadyVote;
    }
    if (steadyVote != null) {
      return findNearVote(List.of(steadyVote), referenceOffsetMs);
    }
    return disagreementMs > ClusterTime.MAX_SKEW_MS ? null : findNearVote(votes, referenceOffsetMs);
  }

  /** Returns the one of the sorted {@code votes} that continues the cluster time, or null. */
  private @Nullable Long findContinuedVote(List<Long> votes, long nowMs) {
    Long referenceVote = findNearVote(votes, referenceOffsetMs);
    if (referenceVote != null) {
      return referenceVote;
    }

    Long steadyVote = findSteadyVote();
    if (steadyVote != null) {
      return steadyVote;
    }

    Long trackedVote = findNearVote(votes, timeTracker.findOffsetMs());
    if (trackedVote != null) {
      return trackedVote;
    }

    List<Long> trackedVotes = votes.stream().filter(vote -> !contradictsTrackedTime(vote)).toList();
    if (trackedVotes.size() < votes.size()) {
      return trackedVotes.isEmpty() ? null : trackedVotes.getFirst();
    }

    // After an outage of unknown duration, the recorded time can refute only the earlier clock.
    long recordedOffsetMs = recordedTime.getAsLong() - nowMs;
    List<Long> plausibleVotes = filterVotes(votes, recordedOffsetMs, SAMPLE_EXPIRY_MS);
    return plausibleVotes.equals(List.of(votes.getLast())) ? votes.getLast() : null;
  }

  /** Returns the vote nearest to {@code offsetMs} within the tolerated skew, or null. */
  private static @Nullable Long findNearVote(List<Long> votes, @Nullable Long offsetMs) {
    if (offsetMs == null) {
      return null;
    }

    long expectedMs = offsetMs;
    return filterVotes(votes, expectedMs, ClusterTime.MAX_SKEW_MS).stream()
        .min(Comparator.comparingLong(vote -> Math.abs(vote - expectedMs)))
        .orElse(null);
  }

  private boolean contradictsTrackedTime(long voteMs) {
    Long trackedOffsetMs = timeTracker.findOffsetMs();
    return trackedOffsetMs != null && Math.abs(voteMs - trackedOffsetMs) > MAX_DISAGREEMENT_MS;
  }

  /** Returns the vote of the only host that has kept pace with the time of earlier leaders. */
  private @Nullable Long findSteadyVote() {
    List<Sample> steadySamples = samples.values().stream().filter(sample -> sample.steady).toList();
    if (steadySamples.stream().map(sample -> sample.host).distinct().count() != 1) {
      return null;
    }
    return steadySamples.getFirst().offsetMs;
  }

  private static String getHost(NodeDescriptor node) {
    return node.host().isEmpty() ? node.identity().nodeId() : node.host();
  }

  private static List<Long> filterVotes(List<Long> votes, long offsetMs, long maxLeadMs) {
    return votes.stream()
        .filter(vote -> vote >= offsetMs - ClusterTime.MAX_SKEW_MS && vote <= offsetMs + maxLeadMs)
        .toList();
  }

  /** Sorts {@code values}, and returns the lower median. */
  private static long findMedian(List<Long> values) {
    Collections.sort(values);
    return values.get((values.size() - 1) / 2);
  }
}
