package io.chainlog.server.warmup;

import io.chainlog.controllerserver.ControllerServer;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.raft.RaftReplica;
import io.chainlog.platform.FileTrees;
import io.chainlog.transport.PortReservations;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * Takes a private group of controllers on loopback through two elections. A follower has never run
 * the code of a candidate or a leader, and would load and link it while chains wait for a decision.
 * The group shares no identity, key or state with the real one. See {@code
 * journal/leader-failover.md}.
 */
final class ElectionWarmUp implements AutoCloseable {
  static final String ID_PREFIX = "chainlog-warm-up-";
  private static final int CONTROLLER_COUNT = 3;

  /** The controller's JVM compiles a method after about ten calls. */
  private static final int COMMITS_PER_TERM = 8;

  private final PortReservations ports = new PortReservations();
  private final List<ControllerServer> servers = new ArrayList<>();

  private ElectionWarmUp() {}

  /** Returns the term of the second leader. */
  static long runWarmUp(boolean secure) throws IOException, InterruptedException, TimeoutException {
    Path directory =
        WarmUpDirectories.createDirectory(Path.of(System.getProperty("java.io.tmpdir")));
    try (var group = new ElectionWarmUp()) {
      group.startControllers(directory, new WarmUpSecurity(directory, secure).getMemberConfig());
      ControllerServer firstLeader = group.waitForCommits();
      group.servers.remove(firstLeader);
      firstLeader.closeWithoutHandover();
      return group.waitForCommits().getRaftStatus().term();
    } finally {
      FileTrees.deleteTree(directory);
    }
  }

  @Override
  public void close() throws IOException {
    servers.forEach(ControllerServer::closeWithoutHandover);
    ports.close();
  }

  private void startControllers(Path directory, SecurityConfig security) throws IOException {
    var peers = new ArrayList<ControllerPeer>();
    for (int index = 0; index < CONTROLLER_COUNT; index++) {
      peers.add(
          new ControllerPeer(
              ID_PREFIX + index,
              ports.reserveAddress().advertised().toString(),
              ports.reserveAddress().advertised().toString()));
    }
    for (ControllerPeer peer : peers) {
      servers.add(
          ControllerServer.startServer(
              new ControllerConfig(
                  peer.id(),
                  directory.resolve(peer.id()),
                  peers,
                  /* bindHost= */ "",
                  /* httpAddress= */ "",
                  security)));
    }
  }

  /** Returns the leader once the group has committed {@link #COMMITS_PER_TERM} more entries. */
  private ControllerServer waitForCommits() throws InterruptedException, TimeoutException {
    long targetIndex = servers.getFirst().getRaftStatus().commitIndex() + COMMITS_PER_TERM;
    var leaders = new ArrayList<ControllerServer>();
    WarmUp.waitUntil(
        "a leader has committed index=" + targetIndex,
        () -> {
          for (ControllerServer server : servers) {
            RaftReplica.Status status = server.getRaftStatus();
            if (server.isLeader() && status.commitIndex() >= targetIndex) {
              leaders.add(server);
            }
          }
          return !leaders.isEmpty();
        });
    return leaders.getFirst();
  }
}
