package io.chainlog.replication.append;

import io.chainlog.replication.ClientConnection;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The appends that wait until a head can admit them, in order within each connection. Connections
 * with bulk traffic take turns by deficit round robin while the {@link BulkWindow} has capacity.
 * Sparse traffic passes them only while it has none: with a strict priority, a small overload from
 * many devices would stop the busiest ones for as long as it lasts.
 */
final class AdmissionQueue {
  /** A bulk sender whose oldest append has waited this long gets no further one queued. */
  static final long MAX_BULK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int QUANTUM_BYTES = 4 << 10;

  /** The appends of one connection. It is never empty, and is in exactly one of the two lists. */
  private static final class Flow {
    final ArrayDeque<HeldAppend> appends = new ArrayDeque<>(2);
    int entryBytes;
    int deficitBytes;

    boolean isOlderThan(Flow other) {
      return appends.element().arrivalNanos - other.appends.element().arrivalNanos < 0;
    }

    boolean isNextAppendBulk() {
      HeldAppend held = appends.element();
      return held.connection.getAppendLoad().isBulk(held.append.getEntryLength());
    }
  }

  private final Map<ClientConnection, Flow> flows = new HashMap<>();
  private final ArrayDeque<Flow> sparseFlows = new ArrayDeque<>();
  private final ArrayDeque<Flow> bulkFlows = new ArrayDeque<>();

  boolean isEmpty() {
    return flows.isEmpty();
  }

  /**
   * Returns whether a further entry of {@code connection} is bulk traffic behind its queued ones.
   */
  boolean isBulk(ClientConnection connection, int entryBytes) {
    Flow flow = flows.get(connection);
    return connection.getAppendLoad().isBulk(entryBytes + (flow == null ? 0 : flow.entryBytes));
  }

  boolean exceedsBulkDelay(ClientConnection connection, long nowNanos) {
    Flow flow = flows.get(connection);
    return flow != null && nowNanos - flow.appends.element().arrivalNanos > MAX_BULK_DELAY_NANOS;
  }

  void addAppend(HeldAppend held, long nowNanos) {
    held.arrivalNanos = nowNanos;
    Flow flow = flows.computeIfAbsent(held.connection, _ -> new Flow());
    if (flow.appends.isEmpty()) {
      sparseFlows.add(flow);
    }
    flow.appends.add(held);
    flow.entryBytes += held.append.getEntryLength();
  }

  /**
   * Restores the priority of connections whose appends have committed. Otherwise a device that once
   * had a backlog would depend on the bulk window until that backlog is gone.
   */
  void promoteSparseFlows() {
    for (int count = bulkFlows.size(); count > 0; count--) {
      Flow flow = bulkFlows.remove();
      (flow.isNextAppendBulk() ? bulkFlows : sparseFlows).add(flow);
    }
  }

  /** Removes the appends of closed connections. */
  void removeAbandonedAppends(Consumer<HeldAppend> action) {
    for (ArrayDeque<Flow> list : List.of(sparseFlows, bulkFlows)) {
      for (int count = list.size(); count > 0; count--) {
        Flow flow = list.remove();
        if (flow.appends.element().isAbandoned()) {
          flows.remove(flow.appends.element().connection);
          flow.appends.forEach(action);
        } else {
          list.add(flow);
        }
      }
    }
  }

  /** Removes the next append to admit, or returns null if there is none. */
  @Nullable HeldAppend pollAppend(boolean includesBulk) {
    while (!sparseFlows.isEmpty()) {
      if (!sparseFlows.element().isNextAppendBulk()) {
        if (includesBulk
            && !bulkFlows.isEmpty()
            && bulkFlows.element().isOlderThan(sparseFlows.element())) {
          break;
        }
        return removeFirstAppend(sparseFlows);
      }
      Flow flow = sparseFlows.remove();
      flow.deficitBytes = 0;
      bulkFlows.add(flow);
    }
    if (!includesBulk || bulkFlows.isEmpty()) {
      return null;
    }
    while (bulkFlows.element().deficitBytes < 0) {
      Flow flow = bulkFlows.remove();
      flow.deficitBytes += QUANTUM_BYTES;
      bulkFlows.add(flow);
    }
    return removeFirstAppend(bulkFlows);
  }

  private HeldAppend removeFirstAppend(ArrayDeque<Flow> list) {
    Flow flow = list.element();
    HeldAppend held = flow.appends.remove();
    flow.entryBytes -= held.append.getEntryLength();
    flow.deficitBytes -= held.getByteCount();
    if (flow.appends.isEmpty()) {
      list.remove();
      flows.remove(held.connection);
    }
    return held;
  }
}
