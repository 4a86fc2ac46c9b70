package io.chainlog.replication.append;

import io.chainlog.cluster.memory.FairQueue;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The appends that wait until a head can admit them, in order within each flow, which is a client
 * id on a connection. Flows take turns in a {@link FairQueue}, those with bulk traffic only while
 * the {@link BulkWindow} has capacity. Sparse traffic passes them only while it has none: with a
 * strict priority, a small overload from many devices would stop the busiest ones for as long as it
 * lasts.
 */
final class AdmissionQueue {
  /** A bulk sender whose oldest append has waited this long gets no further one queued. */
  static final long MAX_BULK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record FlowKey(ClientConnection connection, String clientId) {
    FlowKey(ClientConnection connection, AppendView append) {
      this(connection, append.getSender().clientId());
    }
  }

  /** It is never empty, and is in exactly one of the two queues. */
  private static final class Flow {
    final ArrayDeque<HeldAppend> appends = new ArrayDeque<>(2);
    int entryBytes;

    boolean isOlderThan(Flow other) {
      return appends.element().arrivalNanos - other.appends.element().arrivalNanos < 0;
    }

    boolean isNextAppendBulk() {
      HeldAppend held = appends.element();
      return held.connection.getAppendLoad().isBulk(held.append, held.append.getEntryLength());
    }
  }

  private final Map<FlowKey, Flow> flows = new HashMap<>();
  private final Map<String, Integer> bytesByPrincipal = new HashMap<>();
  private final FairQueue<Flow> sparseFlows = new FairQueue<>();
  private final FairQueue<Flow> bulkFlows = new FairQueue<>();

  boolean isEmpty() {
    return flows.isEmpty();
  }

  int getFlowCount() {
    return flows.size();
  }

  /** Returns whether {@code append} is bulk traffic behind the queued ones of its flow. */
  boolean isBulk(ClientConnection connection, AppendView append) {
    Flow flow = findFlow(connection, append);
    return connection
        .getAppendLoad()
        .isBulk(append, append.getEntryLength() + (flow == null ? 0 : flow.entryBytes));
  }

  boolean exceedsBulkDelay(ClientConnection connection, AppendView append, long nowNanos) {
    Flow flow = findFlow(connection, append);
    return flow != null && nowNanos - flow.appends.element().arrivalNanos > MAX_BULK_DELAY_NANOS;
  }

  /** Returns the queued bytes of all flows of the principal of {@code append}. */
  int getPrincipalBytes(AppendView append) {
    return bytesByPrincipal.getOrDefault(append.getSender().getPrincipal(), 0);
  }

  void addAppend(HeldAppend held, long nowNanos) {
    held.arrivalNanos = nowNanos;
    Flow flow = flows.computeIfAbsent(new FlowKey(held.connection, held.append), _ -> new Flow());
    flow.appends.add(held);
    flow.entryBytes += held.append.getEntryLength();
    addPrincipalBytes(held, held.getByteCount());
    if (flow.appends.size() == 1) {
      queueFlow(flow.isNextAppendBulk() ? bulkFlows : sparseFlows, flow);
    }
  }

  /**
   * Restores the priority of flows whose appends have committed. Otherwise a device that once had a
   * backlog would depend on the bulk window until that backlog is gone.
   */
  void promoteSparseFlows() {
    if (!bulkFlows.isEmpty()) {
      bulkFlows
          .removeStreams(flow -> !flow.isNextAppendBulk())
          .forEach(flow -> queueFlow(sparseFlows, flow));
    }
  }

  /** Removes the appends of closed connections. */
  void removeAbandonedAppends(Consumer<HeldAppend> action) {
    for (FairQueue<Flow> queue : List.of(sparseFlows, bulkFlows)) {
      for (Flow flow : queue.removeStreams(next -> next.appends.element().isAbandoned())) {
        while (!flow.appends.isEmpty()) {
          action.accept(removeFirstAppend(flow));
        }
      }
    }
  }

  /**
   * Removes the next append to admit, or returns null if there is none. {@code admitsBulk} tests
   * the size of a bulk append.
   */
  @Nullable HeldAppend pollAppend(IntPredicate admitsBulk) {
    Flow sparse = sparseFlows.peekStream();
    while (sparse != null && sparse.isNextAppendBulk()) {
      queueFlow(bulkFlows, sparseFlows.removeStream());
      sparse = sparseFlows.peekStream();
    }
    Flow bulk = bulkFlows.peekStream();
    if (bulk != null && !admitsBulk.test(bulk.appends.element().append.getEntryLength())) {
      bulk = null;
    }
    if (sparse == null && bulk == null) {
      return null;
    }
    FairQueue<Flow> queue =
        sparse == null || (bulk != null && bulk.isOlderThan(sparse)) ? bulkFlows : sparseFlows;
    Flow flow = queue.removeStream();
    HeldAppend held = removeFirstAppend(flow);
    if (!flow.appends.isEmpty()) {
      queueFlow(queue, flow);
    }
    return held;
  }

  private @Nullable Flow findFlow(ClientConnection connection, AppendView append) {
    return flows.isEmpty() ? null : flows.get(new FlowKey(connection, append));
  }

  private static void queueFlow(FairQueue<Flow> queue, Flow flow) {
    HeldAppend next = flow.appends.element();
    queue.addStream(flow, next.append.getSender().getPrincipal(), next.getByteCount());
  }

  private HeldAppend removeFirstAppend(Flow flow) {
    HeldAppend held = flow.appends.remove();
    flow.entryBytes -= held.append.getEntryLength();
    addPrincipalBytes(held, -held.getByteCount());
    if (flow.appends.isEmpty()) {
      flows.remove(new FlowKey(held.connection, held.append));
    }
    return held;
  }

  private void addPrincipalBytes(HeldAppend held, int byteCount) {
    String principal = held.append.getSender().getPrincipal();
    bytesByPrincipal.merge(principal, byteCount, Integer::sum);
    bytesByPrincipal.remove(principal, 0);
  }
}
