package io.chainlog.simulator.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P7: an append commits after every earlier one of its client, except those whose failure the
 * application had seen when it submitted the append. Those commit before it or never, unless the
 * application submits them again.
 */
final class ClientOrderIsKept extends Invariant {
  private record Submission(int logId, RequestKey key) {}

  private record Stream(int logId, String clientId) {}

  /** Each stream's submissions in order, without those that a reported failure has ended. */
  private final Map<Stream, List<Submission>> liveSubmissions = new HashMap<>();

  private final Map<Submission, Submission> predecessors = new HashMap<>();

  /** The number of earlier submissions and resubmissions at the first and the last of each. */
  private final Map<Submission, Long> firstIndexes = new HashMap<>();

  private final Map<Submission, Long> lastIndexes = new HashMap<>();

  /** Each stream's committed append that was first submitted last. */
  private final Map<Stream, Submission> latestCommits = new HashMap<>();

  private long submissionCount;

  ClientOrderIsKept() {
    super("P7");
  }

  void recordSubmission(int logId, RequestKey key) {
    var submission = new Submission(logId, key);
    List<Submission> submissions = getLiveSubmissions(submission);
    if (!submissions.isEmpty()) {
      predecessors.put(submission, submissions.getLast());
    }
    submissions.add(submission);
    firstIndexes.put(submission, submissionCount);
    lastIndexes.put(submission, submissionCount++);
  }

  /** Ends the append and all later ones. They keep their predecessors, so none may pass another. */
  void recordAbandonment(int logId, RequestKey key) {
    var submission = new Submission(logId, key);
    List<Submission> submissions = getLiveSubmissions(submission);
    int index = submissions.lastIndexOf(submission);
    if (index >= 0) {
      submissions.subList(index, submissions.size()).clear();
    }
  }

  /** An application that repeats an append after its result gives up its original position. */
  void recordResubmission(int logId, RequestKey key) {
    var submission = new Submission(logId, key);
    predecessors.remove(submission);
    lastIndexes.put(submission, submissionCount++);
  }

  @Override
  void checkFirstCommit(ReferenceLog log, CommittedEntry entry) {
    var submission = new Submission(entry.logId(), entry.key());
    Submission previous = predecessors.get(submission);
    requireThat(
        previous == null || log.findEntry(previous.key()) != null,
        "%s committed before the earlier %s",
        entry,
        previous);
    Long firstIndex = firstIndexes.get(submission);
    if (firstIndex == null) {
      return;
    }
    var stream = new Stream(entry.logId(), entry.key().clientId());
    Submission latest = latestCommits.get(stream);
    long latestIndex = firstIndexes.getOrDefault(latest, -1L);
    requireThat(
        lastIndexes.getOrDefault(submission, firstIndex) >= latestIndex,
        "%s committed after the later %s",
        entry,
        latest);
    if (firstIndex > latestIndex) {
      latestCommits.put(stream, submission);
    }
  }

  private List<Submission> getLiveSubmissions(Submission submission) {
    return liveSubmissions.computeIfAbsent(
        new Stream(submission.logId(), submission.key().clientId()), _ -> new ArrayList<>());
  }
}
