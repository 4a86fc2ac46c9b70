package io.chainlog.archive.upload;

import static java.util.Objects.requireNonNull;

import io.chainlog.archive.format.ObjectBuilder;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a subscription into blocking reads of whole batches and gaps. */
final class BatchStream implements AutoCloseable {
  private static final int MAX_QUEUED_BYTES = 2 << 20;

  private final ClusterConnection cluster;
  private final LogName log;
  private @Nullable Listener listener;

  BatchStream(ClusterConnection cluster, LogName log) {
    this.cluster = cluster;
    this.log = log;
  }

  /** Adds what follows the end of {@code builder}, which continues the previous call's builder. */
  void transferNext(ObjectBuilder builder) {
    long offset = builder.getEndOffset();
    if (listener == null) {
      listener = new Listener();
      listener.setSubscription(cluster.subscribeToLog(log, offset, listener));
    }
    try {
      RecordBatch batch = listener.takeBatch();
      if (batch.getFirstOffset() > offset) {
        throw new ChainlogException(
            ErrorCode.OFFSET_TRIMMED,
            "log %s was compacted at offset=%d after another upload".formatted(log, offset));
      }
      builder.addBatch(batch);
    } catch (ChainlogException e) {
      if (e.getErrorCode() != ErrorCode.OFFSET_LOST) {
        throw e;
      }
      close();
      // The refusal can also concern the entry before the offset, which a failover compares.
      long nextOffset = LostRangeMessage.parseNextOffset(e.getMessage());
      if (LostRangeMessage.parseFirstOffset(e.getMessage()) > offset) {
        throw e;
      } else if (nextOffset > offset) {
        builder.addGap(nextOffset);
      }
    }
  }

  @Override
  public void close() {
    if (listener != null) {
      listener.getSubscription().close();
      listener = null;
    }
  }

  /** Its callbacks run on the client's thread. */
  private final class Listener implements SubscriptionListener {
    private final Deque<RecordBatch> batches = new ArrayDeque<>();
    private CompletableFuture<Boolean> arrival = new CompletableFuture<>();
    private @Nullable Subscription subscription;
    private @Nullable ChainlogException failure;
    private long queuedBytes;
    private boolean isPaused;

    synchronized void setSubscription(Subscription value) {
      subscription = value;
    }

    synchronized Subscription getSubscription() {
      return requireNonNull(subscription);
    }

    /** The client has verified all payloads of a batch once it delivers the last one. */
    @Override
    public void handleEntry(LogEntry entry) {
      if (entry.getOffset() + 1 == entry.getBatch().getEndOffset()) {
        addBatch(entry.getBatch());
      }
    }

    @Override
    public synchronized void handleError(ChainlogException error) {
      failure = error;
      arrival.complete(true);
    }

    RecordBatch takeBatch() {
      RecordBatch batch;
      while ((batch = pollBatch()) == null) {
        cluster.awaitResult(getArrival(), "the next entry of log " + log);
      }
      return batch;
    }

    private synchronized void addBatch(RecordBatch batch) {
      batches.add(batch);
      queuedBytes += batch.getByteCount();
      if (queuedBytes >= MAX_QUEUED_BYTES && subscription != null && !isPaused) {
        isPaused = true;
        subscription.pauseDelivery();
      }
      arrival.complete(true);
    }

    private synchronized CompletableFuture<Boolean> getArrival() {
      return arrival;
    }

    private synchronized @Nullable RecordBatch pollBatch() {
      RecordBatch batch = batches.poll();
      if (batch != null) {
        queuedBytes -= batch.getByteCount();
      } else if (failure != null) {
        throw failure;
      } else {
        arrival = new CompletableFuture<>();
      }
      if (isPaused && queuedBytes < MAX_QUEUED_BYTES / 2) {
        isPaused = false;
        getSubscription().resumeDelivery();
      }
      return batch;
    }
  }
}
