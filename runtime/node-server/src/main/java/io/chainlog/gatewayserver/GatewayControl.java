package io.chainlog.gatewayserver;

import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.gateway.GatewayCore;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.control.ControllerLink;
import io.chainlog.node.control.RelayRoutes;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.replication.node.TableFollower;
import io.chainlog.transport.security.RemoteCredentials;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A gateway's control loop: it follows the controllers, and passes their table to the others. */
final class GatewayControl implements TableFollower.Driver {
  private final ClientPort port;
  private final NodeLoop loop;
  private final TableFollower follower;
  private final RelayRoutes relayRoutes;
  private final List<GatewayBackend> backends = new ArrayList<>();
  private final Map<String, ControllerLink> links = new HashMap<>();
  private final @Nullable CredentialLink credentialLink;
  private boolean isStopping;

  GatewayControl(GatewayConfig config, ClientPort port, NodeLoop loop, List<NodeLoop> clientLoops) {
    this.port = port;
    this.loop = loop;
    SecurityContext security = port.sockets().getSecurity();
    security.getClock().distrustWallClock();
    GatewayDescriptor descriptor = config.createDescriptor(new SecureRandom().nextLong());
    descriptor.checkValues();
    follower = new TableFollower(descriptor, config.controllerAddresses(), loop, this);
    relayRoutes = RelayRoutes.createForGateway(descriptor, security);
    RemoteCredentials credentials = security.findRemoteCredentials();
    credentialLink =
        credentials == null
            ? null
            : new CredentialLink(port, loop, follower.getTable(), credentials);
    for (NodeLoop clientLoop : clientLoops) {
      backends.add(
          new GatewayBackend(
              port,
              clientLoop,
              config,
              (successAction, failureAction) ->
                  loop.execute(() -> follower.confirmTable(successAction, failureAction))));
    }
  }

  void startLoop() {
    loop.execute(follower::startPolling);
    if (credentialLink != null) {
      loop.execute(credentialLink::handleTick);
    }
    loop.startLoop(() -> {});
  }

  NodeLoop getLoop() {
    return loop;
  }

  /** Only the control loop may use it. */
  TableFollower getFollower() {
    return follower;
  }

  RelayRoutes getRelayRoutes() {
    return relayRoutes;
  }

  List<GatewayBackend> getBackends() {
    return backends;
  }

  /** Any thread may call this. */
  void beginService() {
    loop.execute(() -> follower.setListed(!isStopping));
  }

  /** Moves the clients to other gateways. Any thread may call this. */
  void beginStop() {
    backends.forEach(backend -> backend.executeOnCore(GatewayCore::beginStop));
    loop.execute(
        () -> {
          isStopping = true;
          follower.setListed(false);
        });
  }

  /** Returns why clients should not come here, or an empty string. */
  String findWaitReason() {
    if (isStopping) {
      return "the gateway is stopping";
    } else if (!follower.hasMajorityContact()) {
      return "the gateway has no contact with a controller majority";
    } else if (!follower.isListed()) {
      return "the gateway is starting";
    } else if (credentialLink != null && !credentialLink.isConnected()) {
      return "the gateway reaches no node that verifies credentials";
    }
    return "";
  }

  @Override
  public void sendPoll(String controllerAddress, GatewayPoll poll) {
    links
        .computeIfAbsent(controllerAddress, this::createLink)
        .sendMessage(new ControlMessage.GatewayPollRequest(poll));
  }

  @Override
  public void handleTableUpdate(TableUpdate update) {
    port.clusterId().set(follower.getClusterId());
    relayRoutes.applyTable(follower.getTable());
    backends.forEach(backend -> backend.executeOnCore(core -> core.applyTable(update)));
    port.topicGeneration().set(update.topicGeneration());
  }

  @Override
  public void stopWithError(String reason) {
    loop.failNode(new IOException(reason));
  }

  private ControllerLink createLink(String address) {
    return new ControllerLink(
        port.sockets(),
        port.instrumentation(),
        loop.getEventLoop(),
        address,
        message -> {
          if (message instanceof ControlMessage.PollResponse(_, PollReply reply)) {
            loop.runGuarded(() -> handlePollReply(address, reply));
          }
        },
        () -> loop.runGuarded(() -> follower.handleControllerDisconnect(address)));
  }

  private void handlePollReply(String address, PollReply reply) {
    follower.handlePollReply(address, reply);
    follower
        .getClock()
        .findConfirmedTimeMs()
        .ifPresent(port.sockets().getSecurity().getClock()::recordClusterTime);
  }
}
