package io.chainlog.controller.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Decides whether the changes of a committed command apply; see {@link Command.Scope}. */
final class Revisions {
  /** Increases with each accepted command. */
  private long revision;

  /** The revision of each log that has changed since the last command of another scope. */
  private final SortedMap<Integer, Long> logRevisions = new TreeMap<>();

  /** The number of accepted commands since the last one whose scope was not {@code LOGS}. */
  private long logCommandCount;

  private final List<Change> stagedChanges = new ArrayList<>();

  void restoreSnapshot(Snapshot snapshot) {
    revision = snapshot.revision();
    logCommandCount = snapshot.logCommandCount();
    logRevisions.putAll(snapshot.logRevisions());
    stagedChanges.addAll(snapshot.stagedChanges());
  }

  boolean acceptsCommand(Command command) {
    long baseRevision = command.baseRevision();
    if (command.changes().isEmpty()) {
      return false;
    }
    if (command.scope() != Command.Scope.LOGS) {
      return baseRevision == revision;
    }
    return baseRevision >= revision - logCommandCount
        && baseRevision <= revision
        && command.listChangedLogIds().stream()
            .allMatch(logId -> logRevisions.getOrDefault(logId, 0L) <= baseRevision);
  }

  /** Records an accepted command, and returns the changes that apply now. */
  List<Change> recordCommand(Command command) {
    revision++;
    Command.Scope scope = command.scope();
    if (scope == Command.Scope.LOGS) {
      logCommandCount++;
      command.listChangedLogIds().forEach(logId -> logRevisions.put(logId, revision));
    } else {
      logCommandCount = 0;
      logRevisions.clear();
    }
    if (scope != Command.Scope.MIDDLE_PART && scope != Command.Scope.LAST_PART) {
      stagedChanges.clear();
    }
    stagedChanges.addAll(command.changes());
    if (scope == Command.Scope.FIRST_PART || scope == Command.Scope.MIDDLE_PART) {
      return List.of();
    }
    List<Change> changes = List.copyOf(stagedChanges);
    stagedChanges.clear();
    return changes;
  }

  long getRevision() {
    return revision;
  }

  long getLogCommandCount() {
    return logCommandCount;
  }

  Map<Integer, Long> copyLogRevisions() {
    return new TreeMap<>(logRevisions);
  }

  List<Change> copyStagedChanges() {
    return List.copyOf(stagedChanges);
  }
}
