package io.chainlog.node.control;

import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.client.core.Connector;
import io.chainlog.client.netty.NettyConnector;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.http.api.ClientGateway;
import io.chainlog.node.client.LocalConnector;
import io.chainlog.replication.ChainTable;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Connects the native clients inside a server to the nodes' peer ports. Routes name the advertised
 * client addresses, which a firewall or NAT may open to devices only. Thread-safe.
 */
public final class RelayRoutes implements ClientGateway.Network {
  /** A gateway's client starts from these names, each of which stands for any node. */
  private static final List<String> ANY_NODE_ADDRESSES =
      List.of("any-node:1", "any-node:2", "any-node:3");

  private record Routes(
      long tableVersion, Map<String, String> peerAddresses, List<String> bootstrapPeerAddresses) {}

  private final List<String> bootstrapAddresses;
  private final Map<String, String> localPeerAddress;
  private final String site;
  private final SecurityContext security;
  private final LocalConnector localConnector;
  private final AtomicInteger nextNodeIndex =
      new AtomicInteger(ThreadLocalRandom.current().nextInt());
  private volatile Routes routes;

  private RelayRoutes(
      List<String> bootstrapAddresses,
      Map<String, String> localPeerAddress,
      String site,
      SecurityContext security,
      LocalConnector localConnector) {
    this.localConnector = localConnector;
    this.site = site;
    this.bootstrapAddresses = bootstrapAddresses;
    this.localPeerAddress = localPeerAddress;
    this.security = security;
    this.routes = new Routes(0, localPeerAddress, List.of());
  }

  public static RelayRoutes createForNode(
      NodeDescriptor node, SecurityContext security, LocalConnector localConnector) {
    return new RelayRoutes(
        List.of(node.clientAddress()),
        Map.of(node.clientAddress(), node.peerAddress()),
        node.site(),
        security,
        localConnector);
  }

  public static RelayRoutes createForGateway(GatewayDescriptor gateway, SecurityContext security) {
    return new RelayRoutes(
        ANY_NODE_ADDRESSES,
        Map.of(gateway.peerAddress(), gateway.peerAddress()),
        gateway.site(),
        security,
        (_, listener, socketOpener) -> socketOpener.apply(listener));
  }

  /** Runs on the thread that owns {@code table}. */
  public void applyTable(ChainTable table) {
    // The peer port of release 1.1.0 takes no clients.
    if (table.getVersion() == routes.tableVersion()
        || table.getClusterVersion() < ClusterVersion.RELEASE_1_2) {
      return;
    }
    var peerAddresses = new HashMap<String, String>();
    table.listNodes().forEach(node -> peerAddresses.put(node.clientAddress(), node.peerAddress()));
    // A node that was replaced may have had the same client address as a present member.
    List<NodeDescriptor> members = table.listContactNodes();
    members.forEach(node -> peerAddresses.put(node.clientAddress(), node.peerAddress()));
    table
        .getGateways()
        .forEach(gateway -> peerAddresses.put(gateway.peerAddress(), gateway.peerAddress()));
    peerAddresses.putAll(localPeerAddress);
    routes =
        new Routes(
            table.getVersion(),
            peerAddresses,
            members.stream().map(NodeDescriptor::peerAddress).toList());
  }

  @Override
  public String getSite() {
    return site;
  }

  @Override
  public List<String> getBootstrapAddresses() {
    return bootstrapAddresses;
  }

  @Override
  public Connector createConnector(EventLoop loop, Connector publicConnector) {
    var peerConnector = new NettyConnector(security::findMemberClientTls, loop);
    return new Connector() {
      @Override
      public Connection openConnection(String address, ConnectionListener listener) {
        if (ANY_NODE_ADDRESSES.contains(address)) {
          List<String> candidates = routes.bootstrapPeerAddresses();
          // An empty address fails without a name lookup.
          return peerConnector.openConnection(
              candidates.isEmpty()
                  ? ""
                  : candidates.get(
                      Math.floorMod(nextNodeIndex.getAndIncrement(), candidates.size())),
              listener);
        }
        String ownAddress = localPeerAddress.get(address);
        if (ownAddress != null) {
          return localConnector.openConnection(
              loop, listener, inner -> peerConnector.openConnection(ownAddress, inner));
        }
        String peerAddress = routes.peerAddresses().get(address);
        return peerAddress == null
            ? publicConnector.openConnection(address, listener)
            : peerConnector.openConnection(peerAddress, listener);
      }

      @Override
      public void prepareAddress(String address) {
        if (!ANY_NODE_ADDRESSES.contains(address)) {
          peerConnector.prepareAddress(routes.peerAddresses().getOrDefault(address, address));
        }
      }
    };
  }
}
