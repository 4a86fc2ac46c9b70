package io.chainlog.gatewayserver;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.gateway.GatewayCore;
import io.chainlog.gateway.GatewayCounts;
import io.chainlog.gateway.GatewayEnvironment;
import io.chainlog.gateway.TableConfirmer;
import io.chainlog.node.client.ClientBackend;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.client.ClientSession;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.Request;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One event loop of a gateway: its devices, its {@link GatewayCore} and its links to the nodes. */
final class GatewayBackend implements ClientBackend {
  /** The unanswered appends of all loops take this fraction of the heap. */
  private static final int HELD_BYTES_HEAP_DIVISOR = 4;

  /** {@code cpuNanos} is the processor time of the loop's thread. */
  record Sample(GatewayCounts counts, long cpuNanos) {}

  private final NodeLoop loop;
  private final GatewayCore core;
  private final AdminForwarder adminForwarder;

  /** {@code confirmer} may run its actions on any thread. */
  GatewayBackend(ClientPort port, NodeLoop loop, GatewayConfig config, TableConfirmer confirmer) {
    this.loop = loop;
    core =
        new GatewayCore(
            new GatewayEnvironment(
                port.serverId(),
                (successAction, failureAction) ->
                    confirmer.confirmTable(
                        () -> loop.execute(successAction), () -> loop.execute(failureAction)),
                loop,
                new SplittableRandom(new SecureRandom().nextLong()),
                (peerAddress, listener) ->
                    new SocketLink(port, loop, peerAddress, /* token= */ "", listener),
                MemoryBudget.getProcessBudget().maxHeapBytes()
                    / HELD_BYTES_HEAP_DIVISOR
                    / config.clientThreadCount(),
                config.coalescingRate()));
    adminForwarder = new AdminForwarder(port, loop, core.getTable());
    loop.execute(core::start);
  }

  /** Any thread may call this. */
  void executeOnCore(Consumer<GatewayCore> action) {
    loop.execute(() -> action.accept(core));
  }

  CompletableFuture<Sample> fetchSample() {
    return CompletableFuture.supplyAsync(
        () ->
            new Sample(
                core.getCounts(), ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()),
        loop);
  }

  @Override
  public NodeLoop getCoreLoop() {
    return loop;
  }

  @Override
  public ChainTable getTable() {
    return core.getTable();
  }

  /** A gateway grants no stream declarations, so it needs no connection ids. */
  @Override
  public void handleClientOpen(long connectionId, ClientConnection client) {}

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
    adminForwarder.forwardRequest(client, session.token(), request);
  }

  @Override
  public void handleClientClose(ClientConnection client) {
    core.handleClientClose(client);
  }

  @Override
  public boolean acceptsReportsOfReaders() {
    return true;
  }

  @Override
  public void flushOutput() {
    core.flushOutput();
  }

  @Override
  public void handleResponsesWritten() {
    core.handleResponsesWritten();
  }
}
