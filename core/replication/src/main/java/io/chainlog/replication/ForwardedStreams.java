package io.chainlog.replication;

import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.List;

/**
 * The streams that a gateway multiplexes on one connection. To the replicas each is a connection of
 * its own, so one device's refusal, backlog or former attempt does not affect another's appends.
 * The gateway reuses the indexes, which bounds the memory by the streams that it has in flight.
 */
public final class ForwardedStreams {
  public static final int MAX_STREAM_COUNT = 1 << 16;
  public static final long MIN_CREDIT_BYTES = 128 << 10;

  private final ClientConnection link;
  private final List<ForwardedStream> streams = new ArrayList<>(0);
  private ClientConnection selectedStream;
  private String relayedPrincipal = "";

  private boolean isGatewayLink;

  public ForwardedStreams(ClientConnection link) {
    this.link = link;
    this.selectedStream = link;
  }

  /** Returns the share of each of a log's two classes of traffic on one of {@code linkCount}. */
  public static long computeCreditBytes(MemoryLimits limits, int linkCount) {
    // A log holds three units, so two classes of one unit each are not refused.
    return Math.max(MIN_CREDIT_BYTES, limits.getAppendUnitBytes() / Math.max(2, linkCount));
  }

  /** Returns false, and changes nothing, if the request names no stream and not the next index. */
  public boolean selectStream(Request.SelectStream request) {
    int index = request.streamIndex();
    int maxIndex = request.isNew() ? streams.size() : streams.size() - 1;
    if (index < 0 || index > maxIndex || index >= MAX_STREAM_COUNT) {
      return false;
    }
    if (request.isNew()) {
      var stream = new ForwardedStream(request.principal());
      if (index == streams.size()) {
        streams.add(stream);
      } else {
        streams.set(index, stream).getAppendLoad().markClosed();
      }
    }
    selectedStream = streams.get(index);
    return true;
  }

  /** Returns the link itself until a stream was selected. */
  ClientConnection getSelectedStream() {
    return selectedStream;
  }

  /** See {@link Request.DeclareSender}. */
  public void setRelayedPrincipal(String credentialId) {
    relayedPrincipal = credentialId;
  }

  String getSelectedPrincipal() {
    return relayedPrincipal.isEmpty() ? selectedStream.getPrincipal() : relayedPrincipal;
  }

  /** No head admits a further append of the link. */
  public void closeStreams() {
    streams.forEach(stream -> stream.getAppendLoad().markClosed());
    streams.clear();
    selectedStream = link;
  }

  private final class ForwardedStream implements ClientConnection {
    private final String principal;
    private final DroppedAppends droppedAppends = new DroppedAppends();
    private final AppendLoad appendLoad = new AppendLoad();

    ForwardedStream(String principal) {
      this.principal = principal;
    }

    @Override
    public String getPrincipal() {
      return principal;
    }

    @Override
    public DroppedAppends getDroppedAppends() {
      return droppedAppends;
    }

    @Override
    public AppendLoad getAppendLoad() {
      return appendLoad;
    }

    @Override
    public void sendResponse(Response response) {
      link.sendResponse(response);
    }

    @Override
    public void sendAcknowledgement(int correlationId, long requestId, long offset) {
      link.sendAcknowledgement(correlationId, requestId, offset);
    }

    @Override
    public boolean isWritable() {
      return link.isWritable();
    }

    @Override
    public ProtocolOptions getProtocolOptions() {
      return link.getProtocolOptions();
    }

    @Override
    public DeclaredEpochs getDeclaredEpochs() {
      return link.getDeclaredEpochs();
    }

    @Override
    public int getMaxPayloadBytes() {
      return link.getMaxPayloadBytes();
    }
  }

  /** The connection has asked for credit, which only the core of a gateway does. */
  public void markGatewayLink() {
    isGatewayLink = true;
  }

  public boolean isGatewayLink() {
    return isGatewayLink;
  }
}
