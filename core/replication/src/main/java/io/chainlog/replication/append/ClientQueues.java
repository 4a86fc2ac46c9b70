package io.chainlog.replication.append;

import io.chainlog.replication.AppendView;
import io.chainlog.replication.Ticks;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The appends of clients that wait for an exact lookup, in order of arrival. A lookup holds back
 * only its own client, and the lookups for that client's next appends overlap with it.
 */
final class ClientQueues {
  private static final int LOOKAHEAD_COUNT = 256;

  private final AppendServices services;
  private final LogStore log;
  private final UncommittedEntries uncommitted;
  private final Function<HeldAppend, AppendAdmission.Outcome> admitter;
  private final Map<String, ArrayDeque<HeldAppend>> queues = new LinkedHashMap<>();

  /** By client id, the bytes in its queue behind the first append. */
  private final Map<String, Integer> backlogBytes = new HashMap<>();

  /** The clients whose first append has no lookup in progress. */
  private final LinkedHashSet<String> readyClientIds = new LinkedHashSet<>();

  ClientQueues(
      AppendServices services,
      UncommittedEntries uncommitted,
      Function<HeldAppend, AppendAdmission.Outcome> admitter) {
    this.services = services;
    this.log = services.log();
    this.uncommitted = uncommitted;
    this.admitter = admitter;
  }

  boolean isClientQueued(AppendView append) {
    return !queues.isEmpty() && queues.containsKey(append.getClientId());
  }

  int getBacklogBytes(AppendView append) {
    return backlogBytes.isEmpty() ? 0 : backlogBytes.getOrDefault(append.getClientId(), 0);
  }

  boolean hasReadyClient() {
    return !readyClientIds.isEmpty();
  }

  /** Admits the append, or queues it. The head must be able to admit. */
  void dispatchAppend(HeldAppend held) {
    String clientId = held.append.getClientId();
    ArrayDeque<HeldAppend> queue = queues.computeIfAbsent(clientId, _ -> new ArrayDeque<>(2));
    queue.add(held);
    if (queue.size() == 1) {
      admitFirstAppend(clientId);
    } else {
      addBacklogBytes(clientId, held.getByteCount());
    }
  }

  /** Admits one append of a ready client. The head must be able to admit. */
  void resumeReadyClient() {
    admitFirstAppend(readyClientIds.removeFirst());
  }

  void removeAppends(Consumer<HeldAppend> action) {
    queues.values().forEach(queue -> queue.forEach(action));
    queues.clear();
    readyClientIds.clear();
    backlogBytes.clear();
  }

  int getClientCount() {
    return queues.size();
  }

  /**
   * Removes the appends of closed connections. The lookup results of the others stay valid. A
   * client's first append stays until its lookup ends, so that its resends wait behind that lookup
   * and add none, and the budget of held appends bounds the store's queue.
   */
  void removeAbandonedAppends(Consumer<HeldAppend> action) {
    queues.forEach(
        (clientId, queue) -> {
          HeldAppend first = queue.element();
          Predicate<HeldAppend> isRemovable =
              held -> held.isAbandoned() && !(held.lookupPending && held.equals(first));
          queue.stream().filter(isRemovable).forEachOrdered(action);
          if (!queue.removeIf(isRemovable)) {
            return;
          }
          backlogBytes.remove(clientId);
          addBacklogBytes(
              clientId, queue.stream().skip(1).mapToInt(HeldAppend::getByteCount).sum());
          if (queue.isEmpty() || queue.element().lookupPending) {
            readyClientIds.remove(clientId);
          } else {
            readyClientIds.add(clientId);
            services.flushRequester().run();
          }
        });
    queues.values().removeIf(ArrayDeque::isEmpty);
  }

  private void addBacklogBytes(String clientId, int byteCount) {
    backlogBytes.merge(clientId, byteCount, Integer::sum);
    backlogBytes.remove(clientId, 0);
  }

  private void admitFirstAppend(String clientId) {
    ArrayDeque<HeldAppend> queue = Objects.requireNonNull(queues.get(clientId));
    HeldAppend first = queue.element();
    switch (admitter.apply(first)) {
      case FINISHED -> {
        queue.remove();
        if (queue.isEmpty()) {
          queues.remove(clientId);
        } else {
          addBacklogBytes(clientId, -queue.element().getByteCount());
          if (!queue.element().lookupPending) {
            readyClientIds.addFirst(clientId);
          }
        }
      }
      case NEEDS_OWN_LOOKUP -> {
        startOwnLookup(first);
        lookAhead(queue);
      }
      case NEEDS_PREDECESSOR_LOOKUP ->
          startLookup(
              first,
              first.append.getPreviousRequestId(),
              result -> first.predecessorLookup = result);
      case NEEDS_HIGHEST_ID -> startHighestIdLookup(first);
    }
  }

  /**
   * A result stays valid until its append's turn if the id is neither uncommitted now nor used by
   * an earlier append in the queue, because nothing else can add that id to the log meanwhile.
   */
  private void lookAhead(ArrayDeque<HeldAppend> queue) {
    var earlierRequestIds = new LinkedHashSet<Long>();
    queue.stream()
        .limit(LOOKAHEAD_COUNT)
        .takeWhile(held -> !held.append.isGroup())
        .forEachOrdered(
            held -> {
              long requestId = held.append.getRequestId();
              if (earlierRequestIds.add(requestId)
                  && held.ownLookup == null
                  && !held.lookupPending
                  && uncommitted.findOffset(held.append, requestId)
                      == UncommittedEntries.NOT_FOUND) {
                if (held.append.isNewIn(log)) {
                  held.ownLookup = new AppendLookup.Absent();
                } else {
                  startOwnLookup(held);
                }
              }
            });
  }

  private void startOwnLookup(HeldAppend held) {
    int absentCount = AppendLookup.countAbsentEntries(held.ownLookup);
    if (absentCount == 0) {
      startLookup(held, held.append.getRequestId(), result -> held.ownLookup = result);
      return;
    }
    int index =
        Math.min(held.append.skipNewEntries(log, absentCount), held.append.getEntryCount() - 1);
    startLookup(
        held,
        held.append.getRequestId() + index,
        result -> held.ownLookup = AppendLookup.convertGroupResult(result, index));
  }

  private void startLookup(HeldAppend held, long requestId, Consumer<AppendLookup> resultSetter) {
    held.lookupPending = true;
    services
        .requestIds()
        .getLocator()
        .findRequest(
            held.append.copyClientIdBytes(),
            requestId,
            // Only the entries from the append's own first id on can equal it.
            requestId == held.append.getRequestId() ? held.append.getEntryLength() : 0,
            result -> {
              resultSetter.accept(AppendLookup.convertResult(result, held.append));
              scheduleAdmission(held, !(result instanceof LookupResult.Undetermined));
            });
  }

  private void startHighestIdLookup(HeldAppend held) {
    held.lookupPending = true;
    log.findHighestRequestId(
        held.append.copyClientIdBytes(),
        highestId -> {
          held.highestId = highestId;
          scheduleAdmission(held, highestId.isPresent());
        });
  }

  /** A lookup without a result is repeated after a tick. */
  private void scheduleAdmission(HeldAppend held, boolean hasResult) {
    if (hasResult) {
      finishLookup(held);
    } else {
      services.scheduler().schedule(Ticks.TICK_NANOS, () -> finishLookup(held));
    }
  }

  private void finishLookup(HeldAppend held) {
    held.lookupPending = false;
    String clientId = held.append.getClientId();
    ArrayDeque<HeldAppend> queue = queues.get(clientId);
    if (queue != null && queue.element().equals(held)) {
      readyClientIds.add(clientId);
      services.flushRequester().run();
    }
  }
}
