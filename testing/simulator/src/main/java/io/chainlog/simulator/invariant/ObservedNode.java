package io.chainlog.simulator.invariant;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.storage.NodeStore;

/** One run of a node process, as the invariants inspect it. */
public interface ObservedNode {
  NodeIdentity getIdentity();

  NodeStore getStore();

  /** Returns whether the process, even if it is paused, would act as head at this instant. */
  boolean isActingHead(int logId);
}
