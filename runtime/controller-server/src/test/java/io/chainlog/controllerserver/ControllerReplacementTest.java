package io.chainlog.controllerserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.raft.RaftReplica;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ControllerReplacementTest {
  @TempDir Path root;
  private final List<ControllerPeer> peers = FreePorts.createPeers(3);
  private final Map<String, ControllerServer> servers = new TreeMap<>();

  @BeforeEach
  void startServers() throws IOException {
    for (ControllerPeer peer : peers) {
      startServer(peer.id());
    }
  }

  @AfterEach
  void stopServers() {
    servers.values().forEach(ControllerServer::close);
  }

  @Test
  void neitherAppliesNorRecordsReplacementWhoseControllerStartsAfterDeadline() throws Exception {
    ControllerStatus leader =
        listControllers().stream().filter(ControllerStatus::leader).findAny().orElseThrow();
    String oldId = leader.id().equals("c0") ? "c1" : "c0";
    ControllerPeer added = FreePorts.createPeer("new");
    long deadlineMs = System.currentTimeMillis() + 2000;
    try (var client = new ControlClient(leader.address())) {
      client.sendMessage(
          new ControlMessage.AdminRequest(
              1,
              AdminJson.encodeRequest(
                  createReplacement(oldId, added), new AdminCondition(1, 0, deadlineMs))));
      await().until(() -> System.currentTimeMillis() > deadlineMs);
      peers.replaceAll(peer -> peer.id().equals(oldId) ? added : peer);
      startServer(added.id());

      assertThat(client.receiveMessage().toString()).doesNotContain("\"applied\":true");
    }

    assertThat(listControllers()).extracting(ControllerStatus::id).contains(oldId);
    assertThat(askLeader(new AdminRequest.GetHistory()))
        .isEqualTo(new AdminResponse.History(List.of()));
  }

  @Test
  void growsFromThreeToFiveControllersAndWorksOnWithoutTwoOriginalOnes() throws Exception {
    // With a leader in place, the new controllers advance each other past its term.
    assertThat(listControllers()).hasSize(3);
    List<ControllerPeer> added =
        List.of(FreePorts.createPeer("new0"), FreePorts.createPeer("new1"));
    peers.addAll(added);
    for (ControllerPeer peer : added) {
      startServer(peer.id());
    }
    for (ControllerPeer peer : List.of(added.getFirst(), added.getFirst(), added.getLast())) {
      assertThat(askLeader(createReplacement("", peer))).isInstanceOf(AdminResponse.Result.class);
    }
    servers.remove("c0").close();
    servers.remove("c1").close();

    assertThat(askLeader(new AdminRequest.SetCopyLimit(1)))
        .isInstanceOf(AdminResponse.Result.class);
    assertThat(listControllers())
        .extracting(ControllerStatus::id)
        .containsExactlyInAnyOrder("c0", "c1", "c2", "new0", "new1");
  }

  @Test
  void refusesFormerIdAtOtherAddressAfterRestartOfLeader() throws Exception {
    String oldId =
        listControllers().stream().filter(member -> !member.leader()).findAny().orElseThrow().id();
    ControllerPeer added = FreePorts.createPeer("new");
    peers.replaceAll(peer -> peer.id().equals(oldId) ? added : peer);
    startServer(added.id());
    assertThat(askLeader(createReplacement(oldId, added))).isInstanceOf(AdminResponse.Result.class);
    stopServers();
    startServers();
    ControllerPeer reused = FreePorts.createPeer(oldId);

    AdminResponse response =
        askLeader(
            new AdminRequest.ReplaceController(
                "new", oldId, reused.raftAddress(), reused.pollAddress(), true));

    assertThat(response.toString()).contains("choose an unused id");
  }

  @Test
  void replacesControllerAfterAttemptWithWrongAddress() throws Exception {
    String oldId =
        listControllers().stream().filter(member -> !member.leader()).findAny().orElseThrow().id();
    ControllerPeer added = FreePorts.createPeer("new");
    peers.replaceAll(peer -> peer.id().equals(oldId) ? added : peer);
    startServer(added.id());

    AdminResponse failure = askLeader(createReplacement(oldId, FreePorts.createPeer("new")));
    AdminResponse success = askLeader(createReplacement(oldId, added));

    assertThat(failure.toString()).contains("FAILED_PRECONDITION", "'new' does not answer at");
    assertThat(success).isInstanceOf(AdminResponse.Result.class);
    assertThat(listControllers())
        .extracting(ControllerStatus::id)
        .containsExactlyInAnyOrderElementsOf(peers.stream().map(ControllerPeer::id).toList());
  }

  /** After a change of the leader, its successor gets the repeated request. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void succeedsOnlyAfterNewControllerHasCopiedItsAddition(boolean changesLeader) throws Exception {
    ControllerStatus leader =
        listControllers().stream().filter(ControllerStatus::leader).findAny().orElseThrow();
    String oldId = leader.id().equals("c0") ? "c1" : "c0";
    ControllerPeer added = FreePorts.createPeer("new");
    peers.replaceAll(peer -> peer.id().equals(oldId) ? added : peer);
    RaftReplica leaderReplica = servers.get(leader.id()).getReplica();
    var isBlocking = new AtomicBoolean(true);
    startServer(
        added.id(),
        new ControllerInstrumentation() {
          @Override
          public void interceptRaftRequest() throws IOException {
            if (isBlocking.get() && leaderReplica.getMembers().contains(added)) {
              throw new IOException("injected failure");
            }
          }
        });

    var response =
        CompletableFuture.supplyAsync(
            () ->
                await()
                    .atMost(Duration.ofSeconds(60))
                    .until(
                        () -> askLeader(createReplacement(oldId, added)),
                        answer -> !changesLeader || answer instanceof AdminResponse.Result),
            Thread::startVirtualThread);
    await().atMost(Duration.ofSeconds(30)).until(() -> leaderReplica.getMembers().contains(added));
    if (changesLeader) {
      // Ratis refuses a transfer until the change of the members has committed.
      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreExceptions()
          .untilAsserted(() -> leaderReplica.transferLeadership().get());
    }

    assertThatThrownBy(() -> response.get(2, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
    isBlocking.set(false);
    assertThat(response.get()).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void discardsVersionOfStoppedFollowerBeforeFinalization() {
    await().until(() -> listControllers().stream().allMatch(member -> member.latestVersion() > 0));
    String followerId =
        listControllers().stream().filter(member -> !member.leader()).findAny().orElseThrow().id();
    servers.remove(followerId).close();

    askLeader(new AdminRequest.FinalizeUpgrade(/* preview= */ true));

    assertThat(listControllers())
        .filteredOn(member -> member.id().equals(followerId))
        .extracting(ControllerStatus::latestVersion)
        .containsExactly(0);
  }

  private static AdminRequest createReplacement(String oldId, ControllerPeer added) {
    return new AdminRequest.ReplaceController(
        oldId, added.id(), added.raftAddress(), added.pollAddress(), false);
  }

  private void startServer(String id) throws IOException {
    startServer(id, ControllerInstrumentation.NONE);
  }

  private void startServer(String id, ControllerInstrumentation instrumentation)
      throws IOException {
    var config =
        new ControllerConfig(
            id, root.resolve(id), List.copyOf(peers), "", "", SecurityConfig.LOOPBACK_ONLY);
    servers.put(id, ControllerServer.startServer(config, instrumentation));
  }

  private AdminResponse askLeader(AdminRequest request) {
    return await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> ControlClient.askLeader(peers, request), Optional::isPresent)
        .orElseThrow();
  }

  private List<ControllerStatus> listControllers() {
    return ((AdminResponse.Status) askLeader(new AdminRequest.GetStatus(0))).status().controllers();
  }
}
