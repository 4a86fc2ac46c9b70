package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An unfinished append: a node of its {@link AppendStream}'s list, in submission order. */
final class PendingAppend implements ResponseHandler {
  final AppendStream stream;
  final byte[] entry;
  final Consumer<AppendResult> callback;
  final long submitNanos;

  @Nullable PendingAppend previous;
  @Nullable PendingAppend next;

  /** The correlation id of the attempt in flight, or 0. */
  int correlationId;

  int attemptCount;

  /** An attempt ended without an answer that says whether it was admitted. */
  boolean hasUnresolvedAttempt;

  PendingAppend(
      AppendStream stream, byte[] entry, Consumer<AppendResult> callback, long submitNanos) {
    this.stream = stream;
    this.entry = entry;
    this.callback = callback;
    this.submitNanos = submitNanos;
  }

  /** Returns the request id, or -1 until an automatic one is assigned. */
  long getRequestId() {
    return EntryFormat.getRequestId(entry, 0);
  }

  @Override
  public void handleResponse(Response response) {
    stream.handleResponse(this, response);
  }

  @Override
  public void handleConnectionLoss(ChainlogException cause) {
    stream.handleConnectionLoss(this, cause);
  }
}
