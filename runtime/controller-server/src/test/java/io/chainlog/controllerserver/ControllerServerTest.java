package io.chainlog.controllerserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.VersionRange;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ControllerServerTest {
  private static final NodeDescriptor NODE =
      new NodeDescriptor(new NodeIdentity("n1", 1, 2), "127.0.0.1:1", "127.0.0.1:2", "", "", "");

  @TempDir Path root;
  private final List<ControllerPeer> peers = FreePorts.createPeers(3);
  private final Map<String, ControllerServer> servers = new TreeMap<>();

  @AfterEach
  void stopServers() {
    servers.values().forEach(ControllerServer::close);
  }

  @Test
  void keepsRegistrationAcrossHandoverAndColdStart() throws IOException {
    startAll();
    ControllerStatus leader = findLeader();
    long clusterId = registerNode(leader.address());
    servers.remove(leader.id()).close();
    assertThat(findLeader().id()).isNotEqualTo(leader.id());

    stopServers();
    startAll();
    assertThat(getStatus().clusterId()).isEqualTo(clusterId);
    assertThat(getStatus().nodes()).extracting(NodeStatus::id).containsExactly("n1");
  }

  @Test
  void redirectsToLeaderAndSurvivesMalformedInput() throws IOException {
    startAll();
    ControllerStatus leader = findLeader();
    try (var client = new ControlClient(leader.address())) {
      client.sendMessage(new ControlMessage.AdminRequest(5, "{\"type\":\"Nothing\"}"));
      assertThat(((ControlMessage.AdminResponse) client.receiveMessage()).json())
          .contains("INVALID_ARGUMENT");
      client.sendFrame(new byte[100]);
      assertThatThrownBy(client::receiveMessage).isInstanceOf(IOException.class);
    }
    await()
        .untilAsserted(
            () -> {
              String address = findLeader().address();
              ControllerPeer follower =
                  peers.get(peers.get(0).pollAddress().equals(address) ? 1 : 0);
              try (var client = new ControlClient(follower.pollAddress())) {
                client.sendMessage(new ControlMessage.AdminRequest(6, "{\"type\":\"ListTopics\"}"));
                assertThat(client.receiveMessage())
                    .isEqualTo(new ControlMessage.AdminRedirect(6, address));
              }
            });
  }

  @Test
  void replacesRunningLeader() throws Exception {
    startAll();
    ControllerStatus old = findLeader();
    registerNode(old.address());
    ControllerPeer added = FreePorts.createPeer("new");
    assertThat(askLeader(createReplacement("absent", added, false)).toString())
        .contains("NOT_FOUND");
    assertThat(askLeader(createReplacement(old.id(), added, true)).toString())
        .contains("applied=false");
    assertThat(getStatus().controllers()).extracting(ControllerStatus::id).contains(old.id());

    peers.add(added);
    startServer("new", peers.stream().filter(peer -> !peer.id().equals(old.id())).toList());
    assertThat(askLeader(createReplacement(old.id(), added, false)).toString())
        .contains("applied=true");
    assertThatThrownBy(servers.get(old.id())::awaitTermination).hasMessageContaining("replaced");
    assertThat(getStatus().controllers())
        .extracting(ControllerStatus::id)
        .hasSize(3)
        .contains("new")
        .doesNotContain(old.id());
    assertThat(getStatus().nodes()).hasSize(1);
    assertThat(askLeader(createReplacement("new", FreePorts.createPeer(old.id()), true)).toString())
        .contains("choose an unused id");
  }

  @Test
  void refusesInvalidSettings() {
    assertThatThrownBy(() -> createConfig("c0", peers.subList(0, 2)))
        .hasMessageContaining("1, 3, 5, 7 or 9, got 2");
    assertThatThrownBy(() -> createConfig("c9", peers)).hasMessageContaining("'c9'");
    assertThatThrownBy(() -> createConfig("c0", List.of(peers.get(0), peers.get(1), peers.get(1))))
        .hasMessageContaining("repeats 'c1'");
    assertThatThrownBy(() -> ControllerPeer.parsePeer("c0=0.0.0.0:1:2"))
        .hasMessageContaining("wildcard");
    assertThatThrownBy(
            () ->
                new ControllerConfig(
                    "c0", root, peers, "0.0.0.0", "", SecurityConfig.LOOPBACK_ONLY))
        .hasMessageContaining("--insecure");
    assertThat(ControllerPeer.parsePeer("c0=[::1]:1:2"))
        .isEqualTo(new ControllerPeer("c0", "[::1]:1", "[::1]:2"));
  }

  private static AdminRequest createReplacement(
      String oldId, ControllerPeer added, boolean preview) {
    return new AdminRequest.ReplaceController(
        oldId, added.id(), added.raftAddress(), added.pollAddress(), preview);
  }

  private static long registerNode(String address) throws IOException {
    try (var client = new ControlClient(address)) {
      client.sendMessage(
          new ControlMessage.PollRequest(
              new Poll(
                  0,
                  NODE,
                  1,
                  0,
                  false,
                  false,
                  true,
                  true,
                  1L << 40,
                  0,
                  NodeDelay.UNKNOWN,
                  List.of(),
                  List.of(),
                  System.currentTimeMillis(),
                  TableStamp.NONE,
                  null,
                  false,
                  0,
                  false,
                  "",
                  VersionRange.THIS_RELEASE,
                  List.of(),
                  NodeUtilization.UNKNOWN,
                  PeerNoise.NONE,
                  /* diskBacklogMs= */ 0,
                  /* awaitsTime= */ false)));
      while (true) {
        var reply = (ControlMessage.PollResponse) client.receiveMessage();
        var accepted = (PollReply.Accepted) reply.reply();
        if (accepted.update() != null) {
          return accepted.clusterId();
        }
      }
    }
  }

  private void startAll() throws IOException {
    for (ControllerPeer peer : peers) {
      startServer(peer.id(), peers);
    }
  }

  private void startServer(String id, List<ControllerPeer> members) throws IOException {
    servers.put(id, ControllerServer.startServer(createConfig(id, members)));
  }

  private ControllerConfig createConfig(String id, List<ControllerPeer> members) {
    return new ControllerConfig(
        id, root.resolve(id), members, "", "", SecurityConfig.LOOPBACK_ONLY);
  }

  private AdminResponse askLeader(AdminRequest request) {
    return await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> ControlClient.askLeader(peers, request), Optional::isPresent)
        .orElseThrow();
  }

  private ClusterStatus getStatus() {
    return ((AdminResponse.Status) askLeader(new AdminRequest.GetStatus(0))).status();
  }

  private ControllerStatus findLeader() {
    return getStatus().controllers().stream()
        .filter(ControllerStatus::leader)
        .findAny()
        .orElseThrow();
  }
}
