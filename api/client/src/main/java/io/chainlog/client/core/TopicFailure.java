package io.chainlog.client.core;

import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one client id that failed together before their topic was resolved. The first one
 * of each log is that log's failure (P7), but only the topic's layout tells which keys share a log.
 * So every candidate is recorded, and the choice waits for the layout. Thread-safe.
 */
final class TopicFailure {
  /** Bounds the chain of earlier failures that one failure retains during a long outage. */
  private static final int MAX_DEPTH = 16;

  /** The candidates from {@code startIndex} on, which the caller of an append had not seen. */
  record UnseenSuffix(TopicFailure failure, int startIndex) {
    /** Without a layout, returns true only if that is the answer for every layout. */
    boolean endsAppend(Destination destination, @Nullable TopicLayout layout) {
      return failure.endsAppend(startIndex, destination, layout);
    }

    boolean mayEndAppend(Destination destination) {
      return failure.mayEndAppend(startIndex, destination);
    }
  }

  /** A candidate that one of {@code possibleCauses} ends is a successor, and not a failure. */
  private record Candidate(Destination destination, List<UnseenSuffix> possibleCauses) {
    boolean isFailure(TopicLayout layout) {
      return possibleCauses.stream().noneMatch(cause -> cause.endsAppend(destination, layout));
    }
  }

  private final List<Candidate> candidates = new ArrayList<>();

  /** By destination, the index of the candidate that is a successor in no layout. */
  private final Map<Destination, Integer> unconditionalIndexes = new HashMap<>();

  /** By layout and log index, the index of the candidate that is the log's failure. */
  private final Map<TopicLayout, Map<Integer, Integer>> failureIndexes = new HashMap<>();

  private boolean dependsOnLayout;
  private volatile int depth;

  /** Returns false if an earlier candidate ends the append in every layout. */
  synchronized boolean addCandidate(Destination destination, List<UnseenSuffix> possibleCauses) {
    if (unconditionalIndexes.containsKey(destination)) {
      return false;
    }
    List<UnseenSuffix> causes =
        possibleCauses.stream().filter(cause -> cause.failure().depth < MAX_DEPTH).toList();
    depth = causes.stream().mapToInt(cause -> cause.failure().depth + 1).reduce(depth, Math::max);
    if (causes.isEmpty()) {
      unconditionalIndexes.put(destination, candidates.size());
    }
    dependsOnLayout |= !causes.isEmpty() || !(destination instanceof LogName);
    candidates.add(new Candidate(destination, causes));
    failureIndexes.clear();
    return true;
  }

  private synchronized boolean endsAppend(
      int startIndex, Destination destination, @Nullable TopicLayout layout) {
    if (layout == null) {
      return unconditionalIndexes.getOrDefault(destination, -1) >= startIndex
          && (startIndex == 0 || !dependsOnLayout);
    }
    Map<Integer, Integer> indexes = failureIndexes.computeIfAbsent(layout, this::selectFailures);
    return indexes.getOrDefault(layout.selectLogIndex(destination), -1) >= startIndex;
  }

  private synchronized boolean mayEndAppend(int startIndex, Destination destination) {
    Integer index = unconditionalIndexes.get(destination);
    return index == null
        ? dependsOnLayout || !(destination instanceof LogName)
        : index >= startIndex;
  }

  private Map<Integer, Integer> selectFailures(TopicLayout layout) {
    var indexes = new HashMap<Integer, Integer>();
    for (int index = 0; index < candidates.size(); index++) {
      Candidate candidate = candidates.get(index);
      if (candidate.isFailure(layout)) {
        indexes.putIfAbsent(layout.selectLogIndex(candidate.destination()), index);
      }
    }
    return indexes;
  }
}
