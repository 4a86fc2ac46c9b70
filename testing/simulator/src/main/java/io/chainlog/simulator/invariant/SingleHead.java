package io.chainlog.simulator.invariant;

import io.chainlog.storage.LogStore;
import java.util.HashMap;
import java.util.Map;

/**
 * P6: two nodes never act as head of a log at the same instant. A node can become head only in one
 * of its own steps, so it is enough to compare it then with the previous head.
 */
final class SingleHead extends Invariant {
  private final Map<Integer, ObservedNode> lastHeads = new HashMap<>();

  SingleHead() {
    super("P6");
  }

  @Override
  void checkStep(ObservedNode node, LogStore replica, ReferenceLog log) {
    int logId = log.getLogId();
    if (node.isActingHead(logId)) {
      ObservedNode previous = lastHeads.put(logId, node);
      if (previous != null && !previous.equals(node)) {
        requireThat(
            !previous.isActingHead(logId),
            "%s and %s both act as head of logId=%d",
            previous,
            node,
            logId);
      }
    }
  }
}
