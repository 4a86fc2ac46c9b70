package io.chainlog.controllerserver.config;

import io.chainlog.transport.HostPort;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * The settings of a controller process.
 *
 * @param peers all controllers, an odd number up to 9, this one included. Once the cluster exists
 *     its Raft log says who the members are, and this list only overrides their addresses.
 * @param bindHost the host to listen on, or empty for the advertised one
 * @param httpAddress the bind address of the metrics and health endpoints, or empty for none
 * @param site the site label, or empty
 */
public record ControllerConfig(
    String id,
    Path dataDirectory,
    List<ControllerPeer> peers,
    String bindHost,
    String httpAddress,
    SecurityConfig security,
    boolean usesStandbys,
    String site) {
  /** Three sites of three, so that a restart finds its five peers while a site is down. */
  public static final int MAX_CONTROLLER_COUNT = 9;

  public ControllerConfig(
      String id,
      Path dataDirectory,
      List<ControllerPeer> peers,
      String bindHost,
      String httpAddress,
      SecurityConfig security) {
    this(
        id,
        dataDirectory,
        peers,
        bindHost,
        httpAddress,
        security,
        /* usesStandbys= */ true,
        /* site= */ "");
  }

  public ControllerConfig {
    peers = List.copyOf(peers);
    if (peers.size() % 2 == 0 || peers.size() > MAX_CONTROLLER_COUNT) {
      throw new IllegalArgumentException(
          "controller count must be 1, 3, 5, 7 or 9, got " + peers.size());
    }
    var usedNames = new HashSet<String>();
    for (ControllerPeer peer : peers) {
      for (String name : List.of(peer.id(), peer.pollAddress(), peer.raftAddress())) {
        if (!usedNames.add(name)) {
          throw new IllegalArgumentException("the controller list repeats '" + name + "'");
        }
      }
    }
    List<String> ids = peers.stream().map(ControllerPeer::id).toList();
    if (!ids.contains(id)) {
      throw new IllegalArgumentException(
          "controller id '%s' is not in the controller list %s".formatted(id, ids));
    }
    ControllerPeer self = peers.get(ids.indexOf(id));
    createListenAddress(bindHost, self.pollAddress()).checkExposure(security);
    createListenAddress(bindHost, self.raftAddress()).checkExposure(security);
    if (!httpAddress.isEmpty()) {
      createHttpListenAddress(httpAddress, self).checkExposure(security);
    }
  }

  public Optional<ControllerPeer> findPeer(String peerId) {
    return peers.stream().filter(peer -> peer.id().equals(peerId)).findFirst();
  }

  public ListenAddress getPollListenAddress() {
    return createListenAddress(bindHost, findPeer(id).orElseThrow().pollAddress());
  }

  public ListenAddress getRaftListenAddress() {
    return createListenAddress(bindHost, findPeer(id).orElseThrow().raftAddress());
  }

  public Optional<ListenAddress> findHttpListenAddress() {
    return httpAddress.isEmpty()
        ? Optional.empty()
        : Optional.of(createHttpListenAddress(httpAddress, findPeer(id).orElseThrow()));
  }

  private static ListenAddress createListenAddress(String bindHost, String advertisedAddress) {
    HostPort advertised = HostPort.parseAddress(advertisedAddress);
    return new ListenAddress(
        bindHost.isEmpty() ? advertised : new HostPort(bindHost, advertised.port()), advertised);
  }

  private static ListenAddress createHttpListenAddress(String httpAddress, ControllerPeer self) {
    HostPort bind = HostPort.parseAddress(httpAddress);
    String advertisedHost = HostPort.parseAddress(self.pollAddress()).host();
    return new ListenAddress(bind, new HostPort(advertisedHost, bind.port()));
  }
}
