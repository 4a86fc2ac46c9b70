package io.chainlog.simulator.cluster;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.replication.ForwardedStreams;
import io.chainlog.simulator.invariant.SentRequest;
import io.chainlog.simulator.runtime.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's TCP connection to a node. The invariants check every response that the node writes.
 */
public final class ClientLink implements ClientConnection, SimulatedConnection {
  private static final String CLOSE = "close";
  private static final int RESPONSE_LIMIT_BYTES = 1 << 20;
  private static final int RESPONSE_LIMIT_MESSAGES = 20;

  private final DroppedAppends droppedAppends = new DroppedAppends();
  private final AppendLoad appendLoad = new AppendLoad();
  private final DeclaredEpochs declaredEpochs = new DeclaredEpochs();
  private final @Nullable ForwardedStreams forwardedStreams;
  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Consumer<Response> responseHandler;
  private final Runnable closeHandler;
  private final Network.Channel requests;
  private final Network.Channel responses;
  private final Map<Integer, SentRequest> sentRequests = new HashMap<>();
  private @Nullable NodeProcess acceptor;
  private NodeThreads.@Nullable ClientSocket socket;
  private @Nullable List<Request> requestsBeforeConnect;
  private boolean closedAtClient;
  private boolean closedAtNode;

  /** Only a gateway is told the generation, because no simulated log id is reused. */
  private long topicGeneration;

  public ClientLink(
      SimulatedCluster cluster,
      String clientMachine,
      SimulatedNode node,
      Consumer<Response> responseHandler,
      Runnable closeHandler) {
    this.cluster = cluster;
    this.node = node;
    this.forwardedStreams =
        SimulatedCluster.isGateway(clientMachine) ? new ForwardedStreams(this) : null;
    this.responseHandler = responseHandler;
    this.closeHandler = closeHandler;
    this.requests = cluster.getNetwork().openChannel(clientMachine, node.getName());
    this.responses = cluster.getNetwork().openChannel(node.getName(), clientMachine);
  }

  @Override
  public boolean isClosed() {
    return closedAtClient;
  }

  /**
   * Under a {@link CostModel}, holds the requests until the node's kernel has answered a SYN, so a
   * socket that is closed earlier costs the node nothing. Otherwise a connection needs no SYN.
   */
  @Override
  public void connectSocket(Runnable connectHandler) {
    if (cluster.findCostModel() == null) {
      return;
    }
    List<Request> heldRequests = new ArrayList<>(1);
    requestsBeforeConnect = heldRequests;
    Runnable finishConnect =
        () -> {
          requestsBeforeConnect = null;
          heldRequests.forEach(this::sendRequest);
          if (!closedAtClient) {
            connectHandler.run();
          }
        };
    requests.sendReliably(
        Network.SYN,
        () -> {
          if (node.isRunning()) {
            responses.sendReliably(Network.SYN, finishConnect);
          } else if (node.isPowered()) {
            sendReset();
          }
        });
  }

  @Override
  public void sendRequest(Request request) {
    if (closedAtClient) {
      return;
    }
    if (requestsBeforeConnect != null) {
      requestsBeforeConnect.add(request);
      return;
    }
    cluster.getChecker().recordRequest(request, sentRequests);
    requests.sendReliably(request, () -> deliverRequest(request));
  }

  @Override
  public void closeConnection() {
    closedAtClient = true;
    requests.sendReliably(
        CLOSE,
        () -> {
          NodeProcess process = acceptor;
          if (process != null) {
            getSocket().receiveClose(() -> closeAtNode(process));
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
    NodeProcess process = acceptor;
    if (process != null && !closedAtNode) {
      process.queueOutput(() -> writeResponse(process, response));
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
  public @Nullable ForwardedStreams findForwardedStreams() {
    return forwardedStreams;
  }

  @Override
  public boolean isInternal() {
    return forwardedStreams != null;
  }

  @Override
  public AppendLoad getAppendLoad() {
    return appendLoad;
  }

  @Override
  public boolean isWritable() {
    return responses.getBlockedCount() < RESPONSE_LIMIT_MESSAGES
        && responses.getUnsentBytes() < RESPONSE_LIMIT_BYTES;
  }

  private void deliverRequest(Request request) {
    if (acceptor == null && !closedAtNode) {
      acceptor = node.findProcess();
      if (acceptor != null) {
        socket = acceptor.acceptConnection();
        acceptor.getRuntime().addExitListener(this::sendReset);
      }
    }
    NodeProcess process = acceptor;
    if (process != null && process.getRuntime().isAlive()) {
      getSocket().receiveRequest(request, () -> handleRequest(process, request));
    } else {
      closedAtNode = true;
      if (node.isPowered()) {
        sendReset();
      }
    }
  }

  private void handleRequest(NodeProcess process, Request request) {
    if (forwardedStreams != null) {
      long currentGeneration = process.getCore().getTable().getTopicGeneration();
      if (request instanceof Request.Hello) {
        topicGeneration = currentGeneration;
      } else if (closedAtNode || topicGeneration != currentGeneration) {
        closeAtNode(process);
        sendReset();
        return;
      }
    }
    switch (request) {
      case Request.Hello hello -> {
        long connectionId = cluster.getLoop().getRandom().nextLong() | 1;
        process.getCore().handleClientOpen(connectionId, this);
        sendResponse(
            new Response.Welcome(
                request.correlationId(),
                process.getStore().getClusterId(),
                node.getName(),
                EntryFormat.MAX_PAYLOAD_BYTES,
                topicGeneration,
                hello.options().selectKnownOptions(),
                connectionId,
                cluster.getSite(node.getName())));
      }
      case Request.Append append -> {
        byte[] buffer = append.entry().clone();
        var view =
            new AppendView()
                .wrapEntry(
                    append.correlationId(), append.logId(), append.previousRequestId(), buffer, 0);
        process.getCore().handleAppend(this, view);
        // The driver reuses its buffer, so a core that kept the view would store these zeros.
        Arrays.fill(buffer, (byte) 0);
      }
      default -> process.getCore().handleRequest(this, request);
    }
  }

  private void writeResponse(NodeProcess process, Response response) {
    SentRequest sent = sentRequests.get(response.correlationId());
    if (sent != null) {
      cluster.getChecker().checkResponse(process, sent, response);
    }
    getSocket().writeResponse(() -> transmitResponse(response));
  }

  private NodeThreads.ClientSocket getSocket() {
    return Objects.requireNonNull(socket);
  }

  private void transmitResponse(Response response) {
    responses.sendReliably(
        response,
        () -> {
          if (!closedAtClient) {
            responseHandler.accept(response);
          }
        });
  }

  private void closeAtNode(NodeProcess process) {
    if (!closedAtNode) {
      closedAtNode = true;
      process.getCore().handleClientClose(this);
    }
  }

  private void sendReset() {
    responses.sendReliably(CLOSE, this::resetConnection);
  }
}
