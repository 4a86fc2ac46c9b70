package io.chainlog.simulator.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** P7: an append commits after every earlier one of its client that the client has not given up. */
final class ClientOrderIsKept extends Invariant {
  private record Submission(int logId, RequestKey key) {}

  private record Stream(int logId, String clientId) {}

  private final Map<Stream, Submission> lastSubmissions = new HashMap<>();
  private final Map<Submission, Submission> predecessors = new HashMap<>();
  private final Set<Submission> abandoned = new HashSet<>();

  ClientOrderIsKept() {
    super("P7");
  }

  void recordSubmission(int logId, RequestKey key) {
    var submission = new Submission(logId, key);
    Submission previous = lastSubmissions.put(new Stream(logId, key.clientId()), submission);
    if (previous != null) {
      predecessors.put(submission, previous);
    }
  }

  void recordAbandonment(int logId, RequestKey key) {
    abandoned.add(new Submission(logId, key));
  }

  @Override
  void checkFirstCommit(ReferenceLog log, CommittedEntry entry) {
    var submission = new Submission(entry.logId(), entry.key());
    if (abandoned.contains(submission)) {
      return;
    }
    Submission previous = predecessors.get(submission);
    while (previous != null && (abandoned.contains(previous) || isExpired(log, previous.key()))) {
      previous = predecessors.get(previous);
    }
    requireThat(
        previous == null || log.findEntry(previous.key()) != null,
        "%s committed before the earlier %s",
        entry,
        previous);
  }

  /** An expired request is refused for good, possibly before its client hears of that. */
  private static boolean isExpired(ReferenceLog log, RequestKey key) {
    return log.findEntry(key) == null
        && key.requestId() <= log.findHighestRequestId(key.clientId(), log.getTrimOffset());
  }
}
