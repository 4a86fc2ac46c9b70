package io.chainlog.simulator.cluster;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.gateway.GatewayCore;
import io.chainlog.gateway.GatewayEnvironment;
import io.chainlog.gateway.Link;
import io.chainlog.gateway.LinkListener;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.replication.node.TableFollower;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** One run of the production {@link GatewayCore}. It takes the place of the gateway's driver. */
public final class GatewayProcess implements TableFollower.Driver {
  private static final long STOP_NANOS = EventLoop.convertMillis(1_000);

  /** A service manager restarts a process that has stopped with an error. */
  private static final long RESTART_NANOS = EventLoop.convertMillis(500);

  private final SimulatedCluster cluster;
  private final SimulatedGateway gateway;
  private final SimulatedProcess runtime;
  private final TableFollower follower;
  private final GatewayCore core;
  private final Map<String, PollLink> pollLinks = new HashMap<>();
  private final ArrayDeque<Runnable> outbox = new ArrayDeque<>();

  GatewayProcess(SimulatedCluster cluster, SimulatedGateway gateway) {
    this.cluster = cluster;
    this.gateway = gateway;
    EventLoop loop = cluster.getLoop();
    runtime = new SimulatedProcess(loop);
    String address = SimulatedCluster.formatAddress(gateway.getName());
    var descriptor =
        new GatewayDescriptor(
            gateway.getName(),
            loop.getRandom().nextLong(1, Long.MAX_VALUE),
            address,
            "",
            "",
            address,
            gateway.getSiteLabel(),
            ClusterVersion.LATEST);
    follower = new TableFollower(descriptor, cluster.getControllerAddresses(), runtime, this);
    core =
        new GatewayCore(
            new GatewayEnvironment(
                gateway.getName(),
                follower::confirmTable,
                runtime,
                loop.getRandom(),
                this::openLink,
                cluster.getGatewayHeldBytes(),
                cluster.getGatewayCoalescingRate()));
    core.setConditionListener(
        condition -> follower.setCondition(condition.fault(), condition.unreachedNodeIds()));
    runtime.setFlushHandler(this::flushOutput);
    runtime.schedule(
        0,
        () -> {
          core.start();
          follower.startPolling();
          follower.setListed(true);
        });
  }

  public GatewayCore getCore() {
    return core;
  }

  public TableFollower getFollower() {
    return follower;
  }

  SimulatedProcess getRuntime() {
    return runtime;
  }

  void beginStop(Runnable exitAction) {
    runtime.deliverInput(
        () -> {
          core.beginStop();
          follower.setListed(false);
          runtime.schedule(STOP_NANOS, exitAction);
        });
  }

  /** Holds {@code output} until the next flush, so that a pause or a crash can come first. */
  void queueOutput(Runnable output) {
    outbox.add(output);
  }

  @Override
  public void sendPoll(String controllerAddress, GatewayPoll poll) {
    PollLink link = pollLinks.get(controllerAddress);
    if (link == null || link.isClosed()) {
      var poller =
          new PollLink.Poller(
              gateway.getName(),
              runtime,
              reply ->
                  runtime.deliverInput(() -> follower.handlePollReply(controllerAddress, reply)),
              () ->
                  runtime.deliverInput(
                      () -> follower.handleControllerDisconnect(controllerAddress)));
      link = new PollLink(cluster, poller, controllerAddress);
      pollLinks.put(controllerAddress, link);
    }
    link.sendGatewayPoll(poll);
  }

  @Override
  public void handleTableUpdate(TableUpdate update) {
    core.applyTable(update);
  }

  @Override
  public void stopWithError(String reason) {
    cluster.getLoop().writeTrace(() -> "ERROR " + gateway + " " + reason);
    gateway.crashProcess();
    cluster.getLoop().schedule(RESTART_NANOS, gateway::startProcess);
  }

  private void flushOutput() {
    core.flushOutput();
    while (!outbox.isEmpty()) {
      outbox.remove().run();
    }
  }

  private Link openLink(String address, LinkListener listener) {
    SimulatedConnection connection =
        cluster.openConnection(
            gateway.getName(),
            SimulatedCluster.parseMachine(address),
            response -> runtime.deliverInput(() -> listener.handleResponse(response)),
            () -> runtime.deliverInput(() -> listener.handleClose("reset")));
    runtime.addExitListener(connection::closeConnection);
    connection.sendRequest(
        new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, "", ProtocolOptions.ALL));
    var buffered = new ArrayDeque<Request>();
    return new Link() {
      @Override
      public void sendRequest(Request request) {
        buffered.add(request);
      }

      @Override
      public void flush() {
        while (!buffered.isEmpty()) {
          connection.sendRequest(buffered.remove());
        }
      }

      @Override
      public void close() {
        connection.closeConnection();
      }
    };
  }
}
