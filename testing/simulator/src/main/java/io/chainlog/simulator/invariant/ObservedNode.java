package io.chainlog.simulator.invariant;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.NodeStore;
import java.util.List;

/** One run of a node process, as the invariants inspect it. */
public interface ObservedNode {
  NodeIdentity getIdentity();

  NodeStore getStore();

  /** Returns whether the process, even if it is paused, would act as head at this instant. */
  boolean isActingHead(int logId);

  /** Returns the batches of the log that the node's disk physically holds. */
  List<RecordBatch> listStoredBatches(int logId);
}
