package io.chainlog.gateway;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendView;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An append that the gateway has received and not answered. */
final class RelayedAppend implements Consumer<Response> {
  private static final int OVERHEAD_BYTES = 256;

  final RelayStream stream;

  /** It owns its buffer, and has the device's correlation id. */
  final AppendView append;

  final long arrivalNanos;

  /** The correlation id of the attempt in flight, or 0. */
  int attemptId;

  /** The window in which that attempt counts. */
  CreditWindow.@Nullable Kind window;

  /** Whether an attempt without an answer may still commit (G4). */
  boolean hasUnresolvedAttempt;

  /** Whether the device was told of the failure of an append that this one follows (G3). */
  boolean followsFailure;

  boolean wasSent;

  /** Whether an attempt has left the buffer of a link, and when the last one did. */
  boolean wasWritten;

  long writeNanos;

  RelayedAppend(RelayStream stream, AppendView append, long arrivalNanos) {
    this.stream = stream;
    this.append = append.copyView();
    this.arrivalNanos = arrivalNanos;
  }

  static int computeByteCount(AppendView append) {
    return append.getEntryLength() + OVERHEAD_BYTES * append.getEntryCount();
  }

  int getByteCount() {
    return computeByteCount(append);
  }

  /** Returns whether the device has sent this append as the oldest of its stream. */
  boolean resumesStream() {
    return !append.isGroup() && append.getPreviousRequestId() == Request.NO_REQUEST_ID;
  }

  Request createAttempt() {
    return append.isGroup()
        ? new Request.AppendGroup(
            attemptId,
            append.getLogId(),
            append.getPreviousRequestId(),
            append.getMaxPriorRequestId(),
            append.getBuffer())
        : new Request.Append(
            attemptId, append.getLogId(), append.getPreviousRequestId(), append.getBuffer());
  }

  @Override
  public void accept(Response response) {
    stream.handleResponse(this, response);
  }
}
