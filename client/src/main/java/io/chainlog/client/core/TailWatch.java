package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;

/** An {@link AppendStream}'s request for acknowledgements from the tail, in one epoch. */
final class TailWatch implements ResponseHandler {
  /** See journal/tail-replies.md. */
  static final boolean ENABLED = Boolean.getBoolean("chainlog.tail.replies");

  private final AppendStream stream;
  private final NodeSession tail;
  private final int correlationId;
  private boolean isConfirmed;

  TailWatch(AppendStream stream, NodeSession tail, int logId, String clientId, long nowNanos) {
    this.stream = stream;
    this.tail = tail;
    correlationId = tail.addHandler(this, nowNanos);
    tail.sendRequest(new Request.WatchCommits(correlationId, logId, clientId));
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  void cancelWatch() {
    tail.removeHandler(correlationId);
  }

  @Override
  public void handleResponse(Response response) {
    if (response instanceof Response.Acknowledged acknowledged) {
      stream.handleTailAcknowledgement(acknowledged);
    } else if (response instanceof Response.Pong) {
      isConfirmed = true;
    } else {
      stream.handleWatchLoss();
    }
  }

  @Override
  public void handleConnectionLoss(ChainlogException cause) {
    stream.handleWatchLoss();
  }

  @Override
  public boolean isStreaming() {
    return true;
  }
}
