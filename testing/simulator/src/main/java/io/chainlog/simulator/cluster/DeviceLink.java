package io.chainlog.simulator.cluster;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.simulator.invariant.SentRequest;
import io.chainlog.simulator.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's TCP connection to a gateway. The invariants check every response that it writes. */
final class DeviceLink implements ClientConnection, SimulatedConnection {
  private static final String CLOSE = "close";
  private static final int RESPONSE_LIMIT_MESSAGES = 20;

  private final DroppedAppends droppedAppends = new DroppedAppends();
  private final AppendLoad appendLoad = new AppendLoad();
  private final DeclaredEpochs declaredEpochs = new DeclaredEpochs();
  private final SimulatedCluster cluster;
  private final SimulatedGateway gateway;
  private final Consumer<Response> responseHandler;
  private final Runnable closeHandler;
  private final Network.Channel requests;
  private final Network.Channel responses;
  private final Map<Integer, SentRequest> sentRequests = new HashMap<>();
  private @Nullable GatewayProcess acceptor;
  private final boolean isFromGateway;
  private long topicGeneration;
  private boolean closedAtClient;
  private boolean closedAtGateway;

  DeviceLink(
      SimulatedCluster cluster,
      String clientMachine,
      SimulatedGateway gateway,
      Consumer<Response> responseHandler,
      Runnable closeHandler) {
    this.cluster = cluster;
    this.gateway = gateway;
    this.isFromGateway = SimulatedCluster.isGateway(clientMachine);
    this.responseHandler = responseHandler;
    this.closeHandler = closeHandler;
    this.requests = cluster.getNetwork().openChannel(clientMachine, gateway.getName());
    this.responses = cluster.getNetwork().openChannel(gateway.getName(), clientMachine);
  }

  @Override
  public boolean isClosed() {
    return closedAtClient;
  }

  /** The kernel of a paused process accepts connections too. */
  @Override
  public void connectSocket(Runnable connectHandler) {
    requests.sendReliably(
        Network.SYN,
        () -> {
          if (gateway.findProcess() != null) {
            responses.sendReliably(
                Network.SYN,
                () -> {
                  if (!closedAtClient) {
                    connectHandler.run();
                  }
                });
          }
        });
  }

  @Override
  public void sendRequest(Request request) {
    if (!closedAtClient) {
      cluster.getChecker().recordRequest(request, sentRequests);
      requests.sendReliably(request, () -> deliverRequest(request));
    }
  }

  @Override
  public void closeConnection() {
    closedAtClient = true;
    requests.sendReliably(
        CLOSE,
        () -> {
          GatewayProcess process = acceptor;
          if (process != null) {
            process.getRuntime().deliverInput(() -> closeAtGateway(process));
          }
        });
  }

  @Override
  public void resetConnection() {
    if (!closedAtClient) {
      closeConnection();
      closeHandler.run();
    }
  }

  @Override
  public void sendResponse(Response response) {
    if (acceptor != null && !closedAtGateway) {
      acceptor.queueOutput(() -> writeResponse(response));
    }
  }

  @Override
  public void sendAcknowledgement(int correlationId, long requestId, long offset) {
    sendResponse(new Response.Acknowledged(correlationId, requestId, offset));
  }

  @Override
  public DroppedAppends getDroppedAppends() {
    return droppedAppends;
  }

  @Override
  public DeclaredEpochs getDeclaredEpochs() {
    return declaredEpochs;
  }

  @Override
  public AppendLoad getAppendLoad() {
    return appendLoad;
  }

  @Override
  public boolean isWritable() {
    return responses.getBlockedCount() < RESPONSE_LIMIT_MESSAGES;
  }

  private void deliverRequest(Request request) {
    GatewayProcess running = gateway.findProcess();
    // A gateway listens once it has a table.
    if (acceptor == null
        && !closedAtGateway
        && running != null
        && running.getFollower().getClusterId() != 0) {
      acceptor = running;
      running.getRuntime().addExitListener(this::sendReset);
    }
    GatewayProcess process = acceptor;
    if (process != null && process.getRuntime().isAlive()) {
      process.getRuntime().deliverInput(() -> handleRequest(process, request));
    } else {
      closedAtGateway = true;
      if (gateway.isPowered()) {
        sendReset();
      }
    }
  }

  private void handleRequest(GatewayProcess process, Request request) {
    if (closedAtGateway) {
      return;
    }
    // As in a ClientLink, only gateways see the topic generations.
    long currentGeneration = isFromGateway ? process.getCore().getTable().getTopicGeneration() : 0;
    if (request instanceof Request.Hello hello) {
      topicGeneration = currentGeneration;
      sendResponse(
          new Response.Welcome(
              request.correlationId(),
              process.getFollower().getClusterId(),
              gateway.getName(),
              EntryFormat.MAX_PAYLOAD_BYTES,
              topicGeneration,
              hello.options().selectGatewayOptions(),
              0,
              ""));
    } else if (topicGeneration != currentGeneration) {
      closeAtGateway(process);
      sendReset();
    } else {
      process.getCore().handleRequest(this, request);
    }
  }

  private void writeResponse(Response response) {
    SentRequest sent = sentRequests.get(response.correlationId());
    if (sent != null) {
      cluster.getChecker().checkResponse(gateway, sent, response);
    }
    checkRoutes(response);
    responses.sendReliably(
        response,
        () -> {
          if (!closedAtClient) {
            responseHandler.accept(response);
          }
        });
  }

  /** A device behind address translation could not reach a node. */
  private void checkRoutes(Response response) {
    Stream<LogRoute> routes =
        switch (response) {
          case Response.Topic topic -> topic.logs().stream();
          case Response.Route answer -> Stream.of(answer.route());
          case Response.OutcomeUnknown unknown -> Stream.of(unknown.route());
          case Response.Refused refusal -> Stream.ofNullable(refusal.route());
          default -> Stream.empty();
        };
    if (routes.flatMap(route -> route.addresses().stream()).anyMatch(SimulatedCluster::isNode)) {
      throw new AssertionError(gateway + " sent a node's address in " + response);
    }
  }

  private void closeAtGateway(GatewayProcess process) {
    if (!closedAtGateway) {
      closedAtGateway = true;
      process.getCore().handleClientClose(this);
    }
  }

  private void sendReset() {
    responses.sendReliably(CLOSE, this::resetConnection);
  }
}
