package io.chainlog.gateway;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ForwardedStreams;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The two links to one node. Entries for readers have their own, so that they delay no
 * acknowledgement. This class also mirrors the node's {@code ForwardedStreams}.
 */
final class NodeLink implements Uplink.Owner {
  static final int NO_STREAM = -1;

  /** A node that has left a probe unanswered for this long gets no new reads. */
  private static final long RESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final String clientAddress;
  private final Runnable stateListener;
  private final Uplink appendLink;
  private final Uplink readLink;

  private final ArrayDeque<Integer> freeStreamIndexes = new ArrayDeque<>();
  private int streamCount;
  private int selectedStreamIndex = NO_STREAM;
  private long creditBytes = ForwardedStreams.MIN_CREDIT_BYTES;

  NodeLink(GatewayContext context, NodeDescriptor node, Runnable stateListener) {
    this.clientAddress = node.clientAddress();
    this.stateListener = stateListener;
    appendLink = new Uplink(context, node.peerAddress(), this);
    readLink = new Uplink(context, node.peerAddress(), _ -> stateListener.run());
  }

  String getClientAddress() {
    return clientAddress;
  }

  Uplink getAppendLink() {
    return appendLink;
  }

  Uplink getReadLink() {
    return readLink;
  }

  boolean isResponsive() {
    return appendLink.isUsable() && appendLink.getSilenceNanos() < RESPONSIVE_NANOS;
  }

  /** Returns the limit on each log's unanswered bytes, for sparse and for bulk appends each. */
  long getCreditBytes() {
    return creditBytes;
  }

  boolean canOpenStream() {
    return !freeStreamIndexes.isEmpty() || streamCount < ForwardedStreams.MAX_STREAM_COUNT;
  }

  /** Selects a stream without drop state (G2), and returns its index. */
  int openStream(String principal) {
    selectedStreamIndex = freeStreamIndexes.isEmpty() ? streamCount++ : freeStreamIndexes.pop();
    appendLink.bufferRequest(
        new Request.SelectStream(0, selectedStreamIndex, /* isNew= */ true, principal));
    return selectedStreamIndex;
  }

  void selectStream(int streamIndex) {
    if (streamIndex != selectedStreamIndex) {
      selectedStreamIndex = streamIndex;
      appendLink.bufferRequest(new Request.SelectStream(0, streamIndex, /* isNew= */ false, ""));
    }
  }

  void releaseStream(int streamIndex) {
    freeStreamIndexes.push(streamIndex);
  }

  void closeConnections() {
    appendLink.closeConnection();
    readLink.closeConnection();
  }

  @Override
  public void handleStateChange(Uplink link) {
    freeStreamIndexes.clear();
    streamCount = 0;
    selectedStreamIndex = NO_STREAM;
    stateListener.run();
  }

  @Override
  public Request createProbe(int correlationId) {
    return new Request.GetCredit(correlationId);
  }

  @Override
  public void handleProbeResponse(Response response) {
    if (response instanceof Response.QueryResult credit) {
      creditBytes = credit.value();
    }
  }
}
