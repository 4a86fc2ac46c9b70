package io.chainlog.simulator.cluster;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Reads one member's whole replica from its store and compares it and its deduplication state with
 * the reference log. A damaged range must be repaired, so the verifier waits for it.
 */
public final class ReplicaVerifier {
  private static final long RETRY_DELAY_NANOS = EventLoop.convertMillis(20);
  private static final int LOOKUP_COUNT = 8;

  private final EventLoop loop;
  private final NodeProcess process;
  private final LogStore replica;
  private final ReferenceLog log;
  private final long endOffset;
  private long nextOffset;
  private int remainingLookups = LOOKUP_COUNT;

  /** Starts to verify the entries that {@code log} holds now. */
  public ReplicaVerifier(EventLoop loop, NodeProcess process, LogStore replica, ReferenceLog log) {
    this.loop = loop;
    this.process = process;
    this.replica = replica;
    this.log = log;
    this.endOffset = log.getCommitOffset();
    process.submitTask(this::verifyNextPart);
  }

  public boolean isFinished() {
    return remainingLookups == 0;
  }

  /** Returns whether the replica has been deleted or its process has ended. */
  private boolean isAbandoned() {
    return !process.getRuntime().isAlive() || !replica.equals(process.findReplica(log.getLogId()));
  }

  private void verifyNextPart() {
    if (isAbandoned() || isFinished()) {
      return;
    }
    if (replica.getStartOffset() > log.getTrimOffset()) {
      throw new PromiseViolationError("P1", this + " trimmed past offset=" + log.getTrimOffset());
    }
    nextOffset = Math.max(nextOffset, replica.getStartOffset());
    if (replica.getCommitOffset() < endOffset) {
      retryLater();
    } else if (nextOffset < endOffset) {
      replica.readBatches(nextOffset, endOffset, 1 << 20, this::compareBatches);
    } else if (log.findEntryBefore(endOffset) == null) {
      remainingLookups = 0;
    } else {
      CommittedEntry entry =
          loop.drawElement(
              log.getEntries().stream().filter(other -> other.offset() < endOffset).toList());
      byte[] clientId = entry.key().clientId().getBytes(StandardCharsets.UTF_8);
      replica.findRequest(clientId, entry.key().requestId(), result -> checkLookup(entry, result));
    }
  }

  private void compareBatches(List<RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      if (batch.getFirstOffset() > nextOffset
          || (!log.containsBatch(batch) && log.findHiddenRange(batch.getFirstOffset()) == null)) {
        throw new PromiseViolationError("P3", this + " holds " + batch);
      }
      nextOffset = batch.getEndOffset();
    }
    if (batches.isEmpty()) {
      retryLater();
    } else {
      verifyNextPart();
    }
  }

  private void checkLookup(CommittedEntry entry, LookupResult result) {
    if (result instanceof LookupResult.Undetermined) {
      retryLater();
      return;
    }
    boolean valid =
        result instanceof LookupResult.Found found
            ? found.entry().offset() == entry.offset()
            : log.isRemovedFromReplicas(entry)
                && (result instanceof LookupResult.Expired
                    || (result instanceof LookupResult.Undecidable
                        && !log.getLostRanges().isEmpty()));
    if (!valid) {
      throw new PromiseViolationError("P2", this + " finds " + result + " for " + entry);
    }
    remainingLookups--;
    verifyNextPart();
  }

  private void retryLater() {
    process.getRuntime().schedule(RETRY_DELAY_NANOS, this::verifyNextPart);
  }

  @Override
  public String toString() {
    return "%s logId=%d nextOffset=%d missingRanges=%s"
        .formatted(process, log.getLogId(), nextOffset, replica.getMissingRanges());
  }
}
