package io.chainlog.gateway;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.protocol.LogRoute;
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

  /** A gateway that has lost most links has left the list by then, and reports none of them. */
  private static final long UNREACHABLE_NANOS = Uplink.UNREACHED_NANOS * 3 / 2;

  private final String clientAddress;
  private final Runnable stateListener;
  private final Uplink appendLink;
  private final Uplink readLink;

  private final ArrayDeque<Integer> freeStreamIndexes = new ArrayDeque<>();
  private String nodeId;
  private int streamCount;
  private int selectedStreamIndex = NO_STREAM;
  private long creditBytes = ForwardedStreams.MIN_CREDIT_BYTES;

  NodeLink(GatewayContext context, NodeDescriptor node, Runnable stateListener) {
    this.nodeId = node.identity().nodeId();
    this.clientAddress = node.clientAddress();
    this.stateListener = stateListener;
    appendLink = new Uplink(context, node.peerAddress(), this);
    readLink = new Uplink(context, node.peerAddress(), _ -> stateListener.run());
  }

  String getNodeId() {
    return nodeId;
  }

  /** A node may take over the addresses of one that it replaces. */
  void setNodeId(String nodeId) {
    this.nodeId = nodeId;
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

  boolean isUnreached() {
    return appendLink.isUnreached();
  }

  /** Returns whether it has been unreached for so long that it should not be a head. */
  boolean isUnreachable() {
    return appendLink.getUnreachedNanos() >= UNREACHABLE_NANOS;
  }

  /**
   * Returns whether it has answered for longer than other links need to reconnect. After an outage
   * of this gateway, the first node that answers proves nothing about the others.
   */
  boolean isSteadilyReached() {
    return isResponsive() && appendLink.getReachedNanos() >= 2 * UNREACHABLE_NANOS;
  }

  /**
   * Tells this follower that the head of {@code route} is late.
   *
   * @param isConnected false only if that head {@linkplain #isUnreachable is unreachable}, because
   *     one such report moves it
   */
  void reportLateHead(LogRoute route, long waitedMs, boolean isConnected) {
    sendReport(route, waitedMs, isConnected, /* isQueued= */ false);
  }

  /** Tells this follower that appends wait on the link to the head of {@code route}. */
  void reportQueuedHead(LogRoute route, long waitedMs) {
    sendReport(route, waitedMs, /* isConnected= */ true, /* isQueued= */ true);
  }

  private void sendReport(LogRoute route, long waitedMs, boolean isConnected, boolean isQueued) {
    appendLink.sendRequest(
        new Request.ReportLateAppend(
            // No handler has a negative id, and a refusal of id 0 would close the link.
            -1,
            route.logId(),
            route.addresses().getFirst(),
            (int) Math.min(waitedMs, Integer.MAX_VALUE),
            isConnected,
            /* isRejected= */ false,
            isQueued));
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
