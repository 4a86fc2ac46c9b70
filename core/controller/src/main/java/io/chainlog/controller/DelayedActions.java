package io.chainlog.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs each action once its condition holds, and at the latest after a timeout. */
final class DelayedActions {
  /** Longer than two polls of an idle node, and shorter than a relaying node's timeout. */
  private static final long TIMEOUT_MS = 1200;

  private record Entry(BooleanSupplier condition, Runnable action, long deadlineMs) {}

  private final List<Entry> entries = new ArrayList<>();

  void addAction(BooleanSupplier condition, Runnable action, long nowMs) {
    if (condition.getAsBoolean()) {
      action.run();
    } else {
      entries.add(new Entry(condition, action, nowMs + TIMEOUT_MS));
    }
  }

  void runDueActions(long nowMs) {
    for (Entry entry : List.copyOf(entries)) {
      if (nowMs >= entry.deadlineMs() || entry.condition().getAsBoolean()) {
        entries.remove(entry);
        entry.action().run();
      }
    }
  }

  /** Also runs the actions that these actions add. */
  void runAllActions() {
    while (!entries.isEmpty()) {
      entries.removeFirst().action().run();
    }
  }
}
