package io.chainlog.replication;

import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Response;

/** A connection that keeps its last response. */
public final class RecordingConnection implements ClientConnection {
  final DroppedAppends drops = new DroppedAppends();
  Response lastResponse;
  ProtocolOptions options = ProtocolOptions.ALL;
  private final AppendLoad load = new AppendLoad();

  @Override
  public void sendResponse(Response response) {
    lastResponse = response;
  }

  @Override
  public void sendAcknowledgement(int correlationId, long requestId, long offset) {
    sendResponse(new Response.Acknowledged(correlationId, requestId, offset));
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public DroppedAppends getDroppedAppends() {
    return drops;
  }

  @Override
  public ProtocolOptions getProtocolOptions() {
    return options;
  }

  @Override
  public DeclaredEpochs getDeclaredEpochs() {
    return new DeclaredEpochs();
  }

  @Override
  public AppendLoad getAppendLoad() {
    return load;
  }
}
