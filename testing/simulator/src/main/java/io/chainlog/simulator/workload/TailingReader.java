package io.chainlog.simulator.workload;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** An application that follows one log from offset 0 and must get every entry once, in order. */
final class TailingReader implements SubscriptionListener {
  private final SimulatedCluster cluster;
  private final ClientCore client;
  private final LogName logName;
  private final ReferenceLog log;
  private long nextOffset;
  private boolean hasSeenDeletion;

  /** A client that has used the deleted topic of this name gets {@code UNKNOWN_TOPIC} once. */
  private boolean mayKnowDeletedTopic;

  TailingReader(SimulatedCluster cluster, ClientMachine machine, int logIndex) {
    this.cluster = cluster;
    this.client = machine.createClient("reader");
    this.logName = new LogName(Operator.TOPIC, logIndex);
    this.log = cluster.getChecker().getLog(cluster.getChains().get(logIndex).logId());
  }

  /** The lookup of a topic has the request timeout. The subscription must outlast every fault. */
  void startReading() {
    var _ =
        client
            .getLogCount(logName.topic())
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    client.subscribe(logName, StartPosition.atOffset(nextOffset), this);
                  } else if (ChainlogException.findErrorCode(failure) == ErrorCode.UNAVAILABLE) {
                    cluster.getLoop().schedule(0, this::startReading);
                  } else {
                    handleError((ChainlogException) Objects.requireNonNull(failure.getCause()));
                  }
                });
  }

  void expectDeletedTopic() {
    mayKnowDeletedTopic = true;
  }

  boolean hasReadAll() {
    return log.isDeleted()
        ? hasSeenDeletion
        : Math.max(nextOffset, log.getFirstOffset()) == log.getCommitOffset();
  }

  @Override
  public void handleEntry(LogEntry entry) {
    byte[] bytes =
        EntryFormat.encodeEntry(
            entry.getClientId().getBytes(StandardCharsets.UTF_8),
            entry.getRequestId(),
            entry.getPayload());
    nextOffset = Math.max(nextOffset, log.getFirstOffset());
    if (entry.getOffset() != nextOffset
        || nextOffset >= log.getCommitOffset()
        || !log.getEntry(nextOffset).hasSameBytes(bytes)) {
      reportViolation("received " + entry);
    }
    mayKnowDeletedTopic = false;
    nextOffset++;
  }

  /** Readers of odd logs pass the gap here, and the others after its error. */
  @Override
  public boolean handleLostEnd(long offset, long resumeOffset) {
    if (log.getLogId() % 2 == 0) {
      return false;
    }
    OffsetRange skipped = log.findSkippedRange(Math.max(nextOffset, log.getFirstOffset()));
    if (skipped == null || resumeOffset > skipped.toOffset()) {
      reportViolation("was moved to offset=" + resumeOffset);
    }
    nextOffset = resumeOffset;
    return true;
  }

  @Override
  public void handleError(ChainlogException error) {
    long offset = Math.max(nextOffset, log.getFirstOffset());
    OffsetRange lost = log.findLostRange(offset);
    if (lost == null && offset > log.getFirstOffset()) {
      // A position cannot be compared if the entry before it was given up.
      lost = log.findLostRange(offset - 1);
    }
    if (error.getErrorCode() == ErrorCode.UNKNOWN_TOPIC && log.isDeleted()) {
      hasSeenDeletion = true;
    } else if (error.getErrorCode() == ErrorCode.UNKNOWN_TOPIC && mayKnowDeletedTopic) {
      mayKnowDeletedTopic = false;
      cluster.getLoop().schedule(0, this::startReading);
    } else if (error.getErrorCode() == ErrorCode.OFFSET_LOST && lost != null) {
      nextOffset = lost.toOffset();
      cluster.getLoop().schedule(0, this::startReading);
    } else if (error.getErrorCode() == ErrorCode.OFFSET_TRIMMED && offset < log.getTrimOffset()) {
      nextOffset = log.getTrimOffset();
      cluster.getLoop().schedule(0, this::startReading);
    } else {
      reportViolation("ended with " + error);
    }
  }

  /** The library would catch an error that a listener throws. */
  private void reportViolation(String detail) {
    var violation = new PromiseViolationError("P3", this + " " + detail);
    cluster
        .getLoop()
        .schedule(
            0,
            () -> {
              throw violation;
            });
  }

  @Override
  public String toString() {
    return "reader of logId=%d at offset=%d of %d"
        .formatted(log.getLogId(), nextOffset, log.getCommitOffset());
  }
}
