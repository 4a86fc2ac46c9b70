package io.chainlog.replication.append;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.NodeContext;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.replication.chain.MemberRole;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The head's handling of appends, from arrival to acknowledgement. It lasts while the replica stays
 * head, across epochs, so clients resend nothing when a middle or tail member changes.
 *
 * <p>An append waits in {@code waiting} while the head cannot admit, and in its client's queue
 * while that client has a lookup in progress. Both keep the order of arrival.
 */
public final class AppendPipeline {
  private final ReplicaContext replica;
  private final NodeContext node;
  private final LogStore log;
  private final AppendSequencer sequencer;
  private final AppendAdmission admission;
  private final AppendBudget.Account heldAccount;
  private final ArrayDeque<HeldAppend> waiting = new ArrayDeque<>();
  private final Map<String, ArrayDeque<HeldAppend>> clientQueues = new LinkedHashMap<>();

  /** Clients whose lookup has finished. */
  private final ArrayDeque<String> readyClientIds = new ArrayDeque<>();

  private MemberRole role;
  private boolean sealDue;
  private boolean closed;

  public AppendPipeline(ReplicaContext replica, MemberRole role) {
    this.replica = replica;
    this.node = replica.getNode();
    this.log = replica.getLog();
    this.role = role;
    this.sequencer = new AppendSequencer(replica);
    this.admission = new AppendAdmission(replica, sequencer);
    this.heldAccount = node.getAppendBudget().held.openAccount();
  }

  /** Continues in the next epoch, of which this replica is head as well. */
  public void setRole(MemberRole role) {
    this.role = role;
  }

  public void handleAppend(ClientConnection connection, AppendView append) {
    boolean admitting = waiting.isEmpty() && canAdmit();
    if (admitting
        && findClientQueue(append) == null
        && admission.admitAppend(connection, append, null, null, isDiskFull())
            == AppendAdmission.Outcome.FINISHED) {
      return;
    }
    if (!heldAccount.hasRoom()) {
      replica.refuseRequest(
          connection,
          append.getCorrelationId(),
          ErrorCode.OVERLOADED,
          "the head's queue of appends is full");
      return;
    }
    var held = new HeldAppend(connection, append);
    heldAccount.addBytes(held.getByteCount());
    if (admitting) {
      dispatchAppend(held);
    } else {
      waiting.add(held);
    }
  }

  /** A stalled disk must not keep batches from the other members, whose progress exposes it. */
  public void handleTick() {
    sealDue = true;
  }

  /**
   * Admits what waited, and seals the open batch if the disk can start on it. While a sync is in
   * flight the batch grows instead, so the batch size follows the load without a fixed delay.
   */
  public void flushAppends() {
    sequencer.acknowledgeCommitted();
    while (!readyClientIds.isEmpty() && canAdmit()) {
      resumeClient(readyClientIds.remove());
    }
    while (!waiting.isEmpty() && canAdmit()) {
      dispatchAppend(waiting.remove());
    }
    if (sequencer.hasOpenBatch()
        && role.hasAppendedMarker()
        && (sealDue || !node.getStore().isWriterBusy())) {
      sequencer.sealBatch();
    }
    sealDue = false;
  }

  public boolean hasOpenBatch() {
    return sequencer.hasOpenBatch();
  }

  /** Answers every unfinished append, because the replica is no longer head. */
  public void closePipeline() {
    closed = true;
    sequencer.abandonAppends();
    clientQueues.values().forEach(queue -> queue.forEach(this::redirectAppend));
    waiting.forEach(this::redirectAppend);
    heldAccount.releaseAll();
  }

  /**
   * In an active epoch all entries of earlier heads are committed, so the store's deduplication
   * state and the sequencer together cover the whole log.
   */
  private boolean canAdmit() {
    return role.isActive()
        && sequencer.hasRoom()
        && role.isActingHead()
        && node.hasMajorityContact()
        && log.isComplete();
  }

  private boolean isDiskFull() {
    return role.getHeartbeats().isAnyDiskFull();
  }

  private @Nullable ArrayDeque<HeldAppend> findClientQueue(AppendView append) {
    return clientQueues.isEmpty() ? null : clientQueues.get(getClientId(append));
  }

  private void dispatchAppend(HeldAppend held) {
    ArrayDeque<HeldAppend> queue = findClientQueue(held.append);
    if (queue != null) {
      queue.add(held);
    } else if (!admitOrLookUp(held)) {
      clientQueues.put(getClientId(held.append), new ArrayDeque<>(List.of(held)));
    }
  }

  private void resumeClient(String clientId) {
    ArrayDeque<HeldAppend> queue = Objects.requireNonNull(clientQueues.get(clientId));
    if (admitOrLookUp(queue.element())) {
      queue.remove();
      if (queue.isEmpty()) {
        clientQueues.remove(clientId);
      } else {
        readyClientIds.addFirst(clientId);
      }
    }
  }

  /** Returns whether the append is finished. Otherwise a lookup has started. */
  private boolean admitOrLookUp(HeldAppend held) {
    switch (admission.admitAppend(
        held.connection, held.append, held.ownLookup, held.predecessorLookup, isDiskFull())) {
      case FINISHED -> {
        heldAccount.addBytes(-held.getByteCount());
        return true;
      }
      case NEEDS_OWN_LOOKUP ->
          startLookup(held.append, held.append.getRequestId(), result -> held.ownLookup = result);
      case NEEDS_PREDECESSOR_LOOKUP ->
          startLookup(
              held.append,
              held.append.getPreviousRequestId(),
              result -> held.predecessorLookup = result);
    }
    return false;
  }

  private void startLookup(AppendView append, long requestId, Consumer<LookupResult> resultSetter) {
    byte[] clientId =
        Arrays.copyOfRange(
            append.getBuffer(),
            append.getEntryIndex() + EntryFormat.HEADER_BYTES,
            EntryFormat.getPayloadIndex(append.getBuffer(), append.getEntryIndex()));
    log.findRequest(
        clientId,
        requestId,
        result -> {
          resultSetter.accept(result);
          if (result instanceof LookupResult.Undetermined) {
            node.getScheduler().schedule(NodeContext.TICK_NANOS, () -> markClientReady(append));
          } else {
            markClientReady(append);
          }
        });
  }

  private void markClientReady(AppendView append) {
    if (!closed) {
      readyClientIds.add(getClientId(append));
      replica.requestFlush();
    }
  }

  private void redirectAppend(HeldAppend held) {
    replica.refuseRequest(
        held.connection,
        held.append.getCorrelationId(),
        ErrorCode.NOT_HEAD,
        "the head has changed");
  }

  private static String getClientId(AppendView append) {
    return EntryFormat.getClientId(append.getBuffer(), append.getEntryIndex());
  }
}
