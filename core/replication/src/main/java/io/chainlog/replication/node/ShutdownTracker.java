package io.chainlog.replication.node;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Verifies the {@link ShutdownRecord} of the previous process, and creates that of this one. */
final class ShutdownTracker {
  /** A log may stay fenced in an epoch of an earlier process while the node restarts again. */
  private static final int MAX_INCARNATIONS = 8;

  private final NodeStore store;
  private final List<Long> stoppedIncarnations;

  /** {@code store} has just been recovered. */
  ShutdownTracker(byte[] previousRecord, NodeStore store) {
    this.store = store;
    ShutdownRecord previous = ShutdownRecord.decodeRecord(previousRecord);
    stoppedIncarnations =
        previous != null
                && previous.storageId() == store.getStorageId()
                && previous.isContainedIn(collectPositions(LogStore::getEndPosition))
            ? previous.incarnations()
            : List.of();
  }

  /** See {@link io.chainlog.cluster.Poll#stoppedIncarnations}. */
  List<Long> getStoppedIncarnations() {
    return stoppedIncarnations;
  }

  /** A process without a table has acknowledged nothing, and must displace no predecessor. */
  ShutdownRecord createRecord(long incarnation, boolean hasTable) {
    var incarnations = new ArrayList<>(stoppedIncarnations);
    if (hasTable) {
      incarnations.add(incarnation);
    }
    if (incarnations.size() > MAX_INCARNATIONS) {
      incarnations.removeFirst();
    }
    return new ShutdownRecord(
        store.getStorageId(), incarnations, collectPositions(LogStore::getDurablePosition));
  }

  private Map<Integer, LogPosition> collectPositions(Function<LogStore, LogPosition> getter) {
    var positionsByLogId = new TreeMap<Integer, LogPosition>();
    store.getLogs().forEach(log -> positionsByLogId.put(log.getLogId(), getter.apply(log)));
    return positionsByLogId;
  }
}
