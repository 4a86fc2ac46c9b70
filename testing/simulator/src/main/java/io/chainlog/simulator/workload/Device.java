package io.chainlog.simulator.workload;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.invariant.RequestKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** An application that appends to one log through the client library, and checks its results. */
public final class Device {
  private final SimulatedCluster cluster;
  private final ClientCore client;
  private final String clientId;
  private final LogName logName;
  private final LongUnaryOperator requestIdOfAppend;
  private final List<RequestKey> retryableKeys = new ArrayList<>();
  private final List<RequestKey> refusedKeys = new ArrayList<>();
  private ReferenceLog log;
  private long submittedCount;
  private int pendingCount;
  private int payloadBytes;
  private int acknowledgedCount;

  /**
   * Creates a device. {@code requestIdOfAppend} maps the number of each append to a distinct id.
   */
  public Device(
      SimulatedCluster cluster,
      ClientMachine machine,
      String clientId,
      int logIndex,
      LongUnaryOperator requestIdOfAppend) {
    this.cluster = cluster;
    this.client = machine.createClient(clientId);
    this.clientId = clientId;
    this.logName = new LogName(Operator.TOPIC, logIndex);
    this.log = cluster.getChecker().getLog(cluster.getChains().get(logIndex).logId());
    this.requestIdOfAppend = requestIdOfAppend;
  }

  /**
   * Requires later appends to reach the re-created topic, although the client knows the old one.
   */
  void followTopic() {
    log = cluster.getChecker().getLog(cluster.getChains().get(logName.index()).logId());
    retryableKeys.clear();
    refusedKeys.clear();
  }

  /** Pads all later payloads to {@code byteCount}. No append may be retried after a change. */
  void setPayloadBytes(int byteCount) {
    payloadBytes = byteCount;
  }

  public int getPendingCount() {
    return pendingCount;
  }

  public int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  public void submitAppend() {
    submitAppend(_ -> {});
  }

  /** Submits a further append whenever retention has trimmed the entry before its retry. */
  public void submitUnexpiredAppend() {
    submitAppend(
        result -> {
          if (result.status() == AppendResult.Status.UNKNOWN
              && (result.errorCode() == ErrorCode.REQUEST_EXPIRED
                  || result.errorCode() == ErrorCode.REQUEST_UNDECIDABLE)) {
            cluster.getLoop().schedule(0, this::submitUnexpiredAppend);
          }
        });
  }

  void submitAppend(Consumer<AppendResult> callback) {
    var key = new RequestKey(clientId, requestIdOfAppend.applyAsLong(submittedCount++));
    cluster.getChecker().recordSubmission(log.getLogId(), key);
    sendAppend(
        key,
        result -> {
          (result.status() == AppendResult.Status.REFUSED ? refusedKeys : retryableKeys).add(key);
          if (!result.isAcknowledged()) {
            cluster.getChecker().recordAbandonment(log.getLogId(), key);
          }
          callback.accept(result);
        });
  }

  /** Appends a request again whose result, of any age, was acknowledged or unknown. */
  void resubmitAppend() {
    if (!retryableKeys.isEmpty()) {
      RequestKey key = cluster.getLoop().drawElement(retryableKeys);
      cluster.getChecker().recordResubmission(log.getLogId(), key);
      sendAppend(key, _ -> {});
    }
  }

  /**
   * Pipelines a reused request id, a duplicate and a new append. The head refuses the first, so the
   * last must not commit, although its predecessor is in the log.
   */
  void submitBehindRefusal() {
    RequestKey key = retryableKeys.isEmpty() ? null : retryableKeys.getLast();
    if (key == null || log.findEntry(key) == null) {
      return;
    }
    var uncommittableKey = new RequestKey(clientId, -1 - submittedCount);
    cluster.getChecker().recordSubmission(log.getLogId(), uncommittableKey);
    client.append(
        logName,
        key.requestId(),
        Payloads.createPayload(key, 1),
        _ -> cluster.getChecker().recordAbandonment(log.getLogId(), uncommittableKey));
    sendAppend(key, _ -> {});
    submitAppend();
  }

  void checkRefusedAppends() {
    for (RequestKey key : refusedKeys) {
      if (log.findEntry(key) != null) {
        throw new PromiseViolationError("P5", "the refused " + key + " is in the log");
      }
    }
  }

  private void sendAppend(RequestKey key, Consumer<AppendResult> callback) {
    pendingCount++;
    byte[] payload = Payloads.createPayload(key, 0);
    client.append(
        logName,
        key.requestId(),
        payloadBytes == 0 ? payload : Arrays.copyOf(payload, payloadBytes),
        result -> {
          pendingCount--;
          acknowledgedCount += result.isAcknowledged() ? 1 : 0;
          callback.accept(result);
          // The library would catch an error that a callback throws.
          cluster.getLoop().schedule(0, () -> checkResult(key, result));
        });
  }

  private void checkResult(RequestKey key, AppendResult result) {
    cluster.getLoop().writeTrace(() -> "RESULT " + clientId + " " + result);
    CommittedEntry entry = log.findEntry(key);
    if (result.isAcknowledged() && (entry == null || entry.offset() != result.offset())) {
      throw new PromiseViolationError("P1", key + " got " + result + " but is " + entry);
    }
  }

  @Override
  public String toString() {
    return clientId + " pendingCount=" + pendingCount;
  }
}
