package io.chainlog.controller.state;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The most recent new epochs of all logs, and their totals. */
final class ReconfigurationHistory {
  private static final int MAX_RECONFIGURATIONS = 2000;

  private final Deque<Reconfiguration> reconfigurations = new ArrayDeque<>();
  private long reconfigurationCount;
  private long removalCount;

  void restoreSnapshot(Snapshot snapshot) {
    reconfigurations.addAll(snapshot.reconfigurations());
    reconfigurationCount = snapshot.reconfigurationCount();
    removalCount = snapshot.removalCount();
  }

  void recordReconfiguration(LogRecord previous, LogRecord log, Change.Cause cause, long timeMs) {
    List<String> removed = log.isFenced() ? cause.failedNodes() : subtractMembers(previous, log);
    if (cause.kind() == Reconfiguration.Kind.FAILURE) {
      removalCount += removed.size();
    }
    reconfigurations.add(
        new Reconfiguration(
            ++reconfigurationCount,
            timeMs,
            log.topic(),
            log.index(),
            log.chain().epoch(),
            cause.kind(),
            log.getMemberIds(),
            removed,
            previous.isFenced() ? log.getMemberIds() : subtractMembers(log, previous),
            cause.reason()));
    if (reconfigurations.size() > MAX_RECONFIGURATIONS) {
      reconfigurations.removeFirst();
    }
  }

  private static List<String> subtractMembers(LogRecord minuend, LogRecord subtrahend) {
    return minuend.getMemberIdentities().stream()
        .filter(identity -> subtrahend.chain().findMemberIndex(identity) < 0)
        .map(NodeIdentity::nodeId)
        .toList();
  }

  List<Reconfiguration> listReconfigurations(long afterSequence) {
    return reconfigurations.stream().filter(event -> event.sequence() > afterSequence).toList();
  }

  long getReconfigurationCount() {
    return reconfigurationCount;
  }

  long getRemovalCount() {
    return removalCount;
  }
}
