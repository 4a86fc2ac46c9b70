package io.chainlog.simulator.workload;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.core.ClientCore;
import io.chainlog.client.core.ClientGroup;
import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.client.core.CoreEnvironment;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedConnection;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A machine that runs the production client core over simulated connections. */
public final class ClientMachine {
  private final SimulatedCluster cluster;
  private final String name;
  private final SimulatedProcess process;
  private final ClientGroup group;
  private final List<SimulatedConnection> links = new ArrayList<>();
  private int connectionCount;
  private long controlRequestCount;

  public ClientMachine(SimulatedCluster cluster, String name, Duration appendTimeout) {
    this(cluster, name, appendTimeout, /* usesGateways= */ true);
  }

  /** Its bootstrap addresses are the gateways if {@code usesGateways} and the cluster has any. */
  public ClientMachine(
      SimulatedCluster cluster, String name, Duration appendTimeout, boolean usesGateways) {
    this(
        cluster,
        name,
        usesGateways,
        options ->
            options
                .setAppendTimeout(appendTimeout)
                .setSubscriptionCreditBytes(
                    (int) cluster.getLoop().drawLogUniform(1 << 10, 1 << 20)));
  }

  /** Its clients have the default options, as changed by {@code configureOptions}. */
  public ClientMachine(
      SimulatedCluster cluster,
      String name,
      boolean usesGateways,
      UnaryOperator<ClientOptions.Builder> configureOptions) {
    this.cluster = cluster;
    this.name = name;
    var loop = cluster.getLoop();
    String bootstrap =
        (!usesGateways || cluster.getGateways().isEmpty()
                ? cluster.getNodes().stream().map(SimulatedNode::getName)
                : cluster.getGateways().stream().map(SimulatedGateway::getName))
            .map(SimulatedCluster::formatAddress)
            .collect(Collectors.joining(","));
    var options = configureOptions.apply(ClientOptions.builder(bootstrap)).build();
    process = new SimulatedProcess(loop);
    var environment = new CoreEnvironment(process, this::openConnection, loop.getRandom());
    group = new ClientGroup(environment, options);
  }

  public String getName() {
    return name;
  }

  /** Stops the timers and the input of its clients for {@code durationNanos}. */
  public void pauseProcess(long durationNanos) {
    process.pauseProcess();
    cluster.getLoop().schedule(durationNanos, process::resumeProcess);
  }

  public ClientCore createClient(String clientId) {
    return group.createClient(clientId, "");
  }

  public long getResendCount() {
    return group.getResendCount();
  }

  /** Returns the number of connections that it has opened. */
  public int getConnectionCount() {
    return connectionCount;
  }

  /** Returns the number of its lateness reports and pings. */
  public long getControlRequestCount() {
    return controlRequestCount;
  }

  public void resetAllConnections() {
    List.copyOf(links).forEach(SimulatedConnection::resetConnection);
    links.removeIf(SimulatedConnection::isClosed);
  }

  void resetRandomConnection() {
    links.removeIf(SimulatedConnection::isClosed);
    if (!links.isEmpty()) {
      cluster.getLoop().drawElement(links).resetConnection();
    }
  }

  private void deliverInput(Runnable input) {
    if (process.isPaused()) {
      process.deliverInput(input);
    } else {
      input.run();
    }
  }

  private Connection openConnection(String address, ConnectionListener listener) {
    SimulatedConnection link =
        cluster.openConnection(
            name,
            SimulatedCluster.parseMachine(address),
            response -> deliverInput(() -> listener.handleResponse(response)),
            () ->
                deliverInput(
                    () ->
                        listener.handleClose(
                            new ChainlogException(ErrorCode.UNAVAILABLE, "reset"))));
    links.add(link);
    connectionCount++;
    link.connectSocket(() -> deliverInput(listener::handleConnect));
    return new Connection() {
      @Override
      public void sendRequest(Request request) {
        if (request instanceof Request.ReportLateAppend || request instanceof Request.Ping) {
          controlRequestCount++;
        }
        link.sendRequest(request);
      }

      @Override
      public void close() {
        link.closeConnection();
      }
    };
  }
}
