package io.chainlog.controllerserver.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.controllerserver.FreePorts;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that Ratis by itself does not recover from. */
class LivenessTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void resumesAfterRepeatedPowerLossOfMajority(int size) throws IOException {
    try (var group = new TestGroup(root, size)) {
      group.startProxies();
      group.startAll();
      group.assertNothingLost();
      for (int round = 0; round < 2; round++) {
        List<String> failedIds = group.findFollowers().subList(0, size / 2 + 1);
        for (String id : failedIds) {
          group.blackholeConnectionsTo(id);
          group.stopReplica(id);
          if (!id.equals(failedIds.getLast())) {
            group.commitCommands(3);
          }
        }
        group.startAll();
        group.assertNothingLost();
      }
    }
  }

  /** Another restarting follower's fence term raises the term in the same way. */
  @Test
  void catchesUpFollowerThatRestartsWithHigherTermThanLeader() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      String follower = group.findFollowers().getFirst();
      group.stopReplica(follower);
      group.commitCommands(3);
      long term = group.getReplica(group.waitForLeader()).replica.getStatus().term();
      Files.writeString(
          group.getLogDirectory(follower).resolve("raft-meta"),
          "term=%d\nvotedFor=\n".formatted(term + 1));

      group.startAll();

      TestGroup.waitUntil(() -> group.getReplica(follower).replica.getStatus().caughtUp());
      group.assertNothingLost();
    }
  }

  @Test
  void replacesConnectionOnWhichAnotherMemberAnswers() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startProxies();
      group.getProxy("c2").setTarget(group.getPeer("c1").raftAddress());
      group.startAll();
      TestGroup.waitUntil(
          () -> group.getReplica("c0").replica.getStatus().waitReason().endsWith("from [c2]"));

      group.getProxy("c2").setTarget(group.getPeer("c2").raftAddress());

      group.assertNothingLost();
    }
  }

  @Test
  void replacesConnectionThatIsHalfOpenBeforeItsHandshake() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startProxies();
      group.startAll();
      group.assertNothingLost();
      String follower = group.findFollowers().getFirst();
      RaftReplica leader = group.getReplica(group.waitForLeader()).replica;
      group.stopReplica(follower);
      TestGroup.waitUntil(() -> leader.findSilentFollowerIds().contains(follower));
      BlackholeProxy proxy = group.getProxy(follower);
      proxy.setBlackholesNewConnections(true);
      // Of two connections, at most one is the other follower's.
      TestGroup.waitUntil(() -> proxy.getBlackholedSocketCount() >= 2);
      proxy.setBlackholesNewConnections(false);

      group.startAll();

      group.assertNothingLost();
    }
  }

  /** The second case needs a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {20, TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5})
  void refillsFollowerOverSlowLink(int commandCount) throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startProxies();
      group.startAll();
      group.assertNothingLost();
      String follower = group.findFollowers().getFirst();
      group.stopReplica(follower);
      group.wipeDirectory(follower);
      group.commitCommands(commandCount, 3_000_000 / commandCount);
      group.getProxy(follower).setBytesPerSecond(300_000);

      group.startAll();

      group.assertNothingLost();
    }
  }

  @Test
  void refillsFollowerFromSnapshotThatDelaysStatusQueries() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startProxies();
      group.startAll();
      group.assertNothingLost();
      String follower = group.findFollowers().getFirst();
      group.stopReplica(follower);
      group.wipeDirectory(follower);
      int commandCount = TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5;
      group.commitCommands(commandCount, 300_000 / commandCount);
      group.getProxy(follower).setBytesPerSecond(30_000);

      group.startAll();

      group.assertNothingLost();
    }
  }

  @Test
  void electsNewMemberWithVoteOfFollowerThatMissedItsAddition() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      String leaderId = group.waitForLeader();
      TestReplica lagging = group.getReplica(group.findFollowers().getFirst());
      String removedId = group.findFollowers().getLast();
      group.peers.replaceAll(
          peer -> peer.id().equals(removedId) ? FreePorts.createPeer("new") : peer);
      group.startReplica("new");
      TestGroup.waitUntil(() -> group.getReplica("new").replica.getStatus().waitReason().isEmpty());
      lagging.isolated = true;
      RaftReplica leader = group.getReplica(leaderId).replica;
      leader.changeMembers(leader.getMembers(), group.peers, Duration.ofSeconds(30)).get();
      group.stopReplica(removedId);
      group.commitCommands(1);
      group.stopReplica(leaderId);

      lagging.isolated = false;

      group.assertNothingLost();
    }
  }

  @Test
  void electsFollowerThatCampaignsAgainstAWorkingLeader() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      TestReplica follower = group.getReplica(group.findFollowers().getFirst());

      follower.replica.startElection();

      TestGroup.waitUntil(follower::isLeader);
      group.assertNothingLost();
    }
  }

  @Test
  void refillsFollowerBehindHalfOpenConnection() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startProxies();
      group.startAll();
      group.assertNothingLost();
      String follower = group.findFollowers().getFirst();
      group.blackholeConnectionsTo(follower);
      group.stopReplica(follower);
      group.wipeDirectory(follower);
      group.startAll();
      group.assertNothingLost();
    }
  }

  @Test
  void resumesAfterAllConnectionsBecomeHalfOpen() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startProxies();
      group.startAll();
      group.assertNothingLost();
      group.peers.forEach(peer -> group.blackholeConnectionsTo(peer.id()));
      group.assertNothingLost();
    }
  }

  @Test
  void stepsDownWithoutMajorityWhileCommandsArrive() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      TestReplica leader = group.getReplica(group.waitForLeader());
      for (String id : group.findFollowers()) {
        group.stopReplica(id);
      }
      TestGroup.createWait()
          .pollInterval(Duration.ofMillis(100))
          .until(
              () -> {
                leader.replica.submitCommand("no-op".getBytes(UTF_8));
                return !leader.isLeader();
              });
      TestGroup.waitUntil(() -> leader.replica.getLeaderId().isEmpty());
      assertThat(leader.replica.getStatus().describeWait()).isEqualTo("no leader is known");
    }
  }

  @Test
  void resumesAfterLeaderFailsToSend() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      TestReplica leader = group.getReplica(group.waitForLeader());
      leader.appendFailureCount.set(4);
      group.assertNothingLost();
      assertThat(leader.appendFailureCount.get()).isLessThan(4);
    }
  }

  @Test
  void replacesLeaderWhoseStateMachineHangs() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      String stalledId = group.waitForLeader();

      group.getReplica(stalledId).progress = new CompletableFuture<>();
      TestGroup.waitUntil(() -> !group.waitForLeader().equals(stalledId));
      group.assertNothingLost();
      group.stopReplica(group.waitForLeader());

      assertThat(group.waitForLeader()).isNotEqualTo(stalledId);
    }
  }

  @Test
  void replacesMemberAfterAttemptWithWrongAddress() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      String removedId = group.findFollowers().getFirst();
      group.stopReplica(removedId);
      group.peers.removeIf(peer -> peer.id().equals(removedId));
      List<ControllerPeer> candidates =
          FreePorts.createPeers(2).stream()
              .map(peer -> new ControllerPeer("c3", peer.pollAddress(), peer.raftAddress()))
              .toList();
      group.peers.add(candidates.getLast());
      group.startAll();
      RaftReplica leader = group.getReplica(group.waitForLeader()).replica;

      assertThatThrownBy(leader.probeController(candidates.getFirst(), Duration.ofSeconds(20))::get)
          .isInstanceOf(ExecutionException.class);
      leader.probeController(candidates.getLast(), Duration.ofSeconds(20)).get();
      leader.changeMembers(leader.getMembers(), group.peers, Duration.ofSeconds(30)).get();

      group.assertNothingLost();
    }
  }

  /** The test holds the lock under which the voter syncs its vote, as two syncs of 2.5 s would. */
  @Test
  @ExpectedFailure(bug = "slow-controller-disks", message = "the term of the next leader")
  void completesElectionWhoseSyncsExceedRequestTimeout() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      List<LocalVoter> voters =
          group.findFollowers().stream()
              .map(id -> group.getReplica(id).replica.getVoter())
              .toList();
      LongSupplier highestTerm =
          () ->
              voters.stream()
                  .mapToLong(voter -> voter.getDivision().getInfo().getCurrentTerm())
                  .max()
                  .orElseThrow();
      long electionTerm = highestTerm.getAsLong() + 1;

      synchronized (voters.getFirst().getFiles().getTermFile()) {
        synchronized (voters.getLast().getFiles().getTermFile()) {
          group.stopReplica(group.waitForLeader());
          TestGroup.createWait()
              .during(Duration.ofSeconds(5))
              .until(() -> highestTerm.getAsLong() >= electionTerm);
        }
      }

      assertThat(group.getReplica(group.waitForLeader()).replica.getStatus().term())
          .as("the term of the next leader")
          .isEqualTo(electionTerm);
    }
  }
}
