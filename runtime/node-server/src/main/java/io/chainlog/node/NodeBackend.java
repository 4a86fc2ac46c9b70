package io.chainlog.node;

import io.chainlog.node.client.ClientBackend;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.client.ClientSession;
import io.chainlog.node.control.AdminRelay;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.protocol.Request;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.node.NodeCore;

/** Serves the client port with a node's core. */
final class NodeBackend implements ClientBackend {
  private final NodeLoop coreLoop;
  private final NodeCore core;
  private final AdminRelay adminRelay;
  private final RejectionVerifier rejectionVerifier;

  NodeBackend(NodeRuntime runtime, ClientPort port, NodeCore core) {
    this.coreLoop = runtime.coreLoop();
    this.core = core;
    this.adminRelay = new AdminRelay(runtime);
    this.rejectionVerifier = new RejectionVerifier(port, coreLoop, core);
  }

  @Override
  public NodeLoop getCoreLoop() {
    return coreLoop;
  }

  @Override
  public ChainTable getTable() {
    return core.getTable();
  }

  @Override
  public void handleClientOpen(long connectionId, ClientConnection client) {
    core.handleClientOpen(connectionId, client);
  }

  @Override
  public void handleAppend(ClientConnection client, AppendView append) {
    core.handleAppend(client, append);
  }

  @Override
  public void handleRequest(ClientConnection client, Request request) {
    core.handleRequest(client, request);
  }

  @Override
  public void handleAdmin(ClientConnection client, ClientSession session, Request.Admin request) {
    adminRelay.relayRequest(
        request,
        session.credential(),
        core.listControllerAddresses(),
        core.getClock().findConfirmedTimeMs(),
        response -> coreLoop.execute(() -> client.sendResponse(response)));
  }

  @Override
  public void handleRejectionReport(
      ClientConnection client, ClientSession session, Request.ReportLateAppend report) {
    rejectionVerifier.handleReport(client, session, report);
  }

  @Override
  public void handleClientClose(ClientConnection client) {
    core.handleClientClose(client);
  }
}
