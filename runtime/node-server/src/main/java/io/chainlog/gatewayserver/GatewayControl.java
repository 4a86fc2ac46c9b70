package io.chainlog.gatewayserver;

import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.gateway.GatewayCondition;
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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's control loop: it follows the controllers, and passes their table to the others. */
final class GatewayControl implements TableFollower.Driver {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayControl.class);

  private final ClientPort port;
  private final NodeLoop loop;
  private final TableFollower follower;
  private final RelayRoutes relayRoutes;
  private final List<GatewayBackend> backends = new ArrayList<>();
  private final Map<String, ControllerLink> links = new HashMap<>();
  private final @Nullable CredentialLink credentialLink;
  private final CompletableFuture<Boolean> removal = new CompletableFuture<>();

  /** That of each backend. */
  private final List<GatewayCondition> conditions = new ArrayList<>();

  private GatewayCondition condition = GatewayCondition.HEALTHY;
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
      int index = conditions.size();
      conditions.add(GatewayCondition.HEALTHY);
      backends
          .getLast()
          .executeOnCore(
              core ->
                  core.setConditionListener(
                      next -> loop.execute(() -> handleCondition(index, next))));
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

  /**
   * Moves the clients to other gateways. Any thread may call this.
   *
   * @return a future that completes once the controllers have removed the gateway from the list
   */
  CompletableFuture<Boolean> beginStop() {
    backends.forEach(backend -> backend.executeOnCore(GatewayCore::beginStop));
    loop.execute(
        () -> {
          isStopping = true;
          follower.setListed(false);
          checkRemoval();
        });
    return removal;
  }

  private void checkRemoval() {
    if (isStopping && !follower.isListed() && !condition.hasFault()) {
      removal.complete(true);
    }
  }

  /** Only the control loop may call this. */
  boolean hasFault() {
    return condition.hasFault();
  }

  private void handleCondition(int backendIndex, GatewayCondition backendCondition) {
    conditions.set(backendIndex, backendCondition);
    GatewayCondition next =
        conditions.stream()
            .filter(GatewayCondition::hasFault)
            .findFirst()
            .orElse(conditions.getFirst());
    if (next.hasFault() && !condition.hasFault()) {
      LOGGER.warn("The gateway {}, so its clients move to other gateways", next.fault());
    } else if (!next.hasFault() && condition.hasFault()) {
      LOGGER.info("The gateway takes clients again");
    }
    condition = next;
    follower.setCondition(next.fault(), next.unreachedNodeIds());
  }

  /** Returns why clients should not come here, or an empty string. */
  String findWaitReason() {
    if (isStopping) {
      return "the gateway is stopping";
    } else if (condition.hasFault()) {
      return "the gateway " + condition.fault();
    } else if (!follower.hasMajorityContact()) {
      return "the gateway has no contact with a controller majority";
    } else if (!follower.isListed()) {
      return "the gateway is starting";
    } else if (!condition.reachesMember()) {
      return "the gateway reaches no node";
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
    checkRemoval();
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
