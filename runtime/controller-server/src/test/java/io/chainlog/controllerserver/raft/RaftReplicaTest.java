package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.controllerserver.FreePorts;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftReplicaTest {
  @TempDir Path root;

  @Test
  void purgesLogWhileFollowerIsDown() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      group.stopReplica(group.findFollowers().getFirst());
      group.commitCommands(1000);
      try (Stream<Path> files = Files.walk(group.getDirectory(group.waitForLeader()))) {
        assertThat(files.map(file -> file.getFileName().toString()))
            .noneMatch(name -> name.startsWith("log_0-") || name.equals("log_inprogress_0"));
      }
      group.startAll();
      group.assertNothingLost();
    }
  }

  @Test
  void replacesIsolatedLeader() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      TestReplica deposed = group.getReplica(group.waitForLeader());
      deposed.isolated = true;
      deposed.replica.submitCommand(new byte[] {'x'});
      group.commitCommands(5);
      deposed.isolated = false;
      group.assertNothingLost();
    }
  }

  @Test
  void replacesDeadControllerByOneThatCanVote() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.commitCommands(500);
      group.assertNothingLost();
      String dead = group.findFollowers().getFirst();
      group.stopReplica(dead);
      group.peers.replaceAll(peer -> peer.id().equals(dead) ? FreePorts.createPeer("new") : peer);
      group.startReplica("new");
      RaftReplica leader = group.getReplica(group.waitForLeader()).replica;
      leader.changeMembers(leader.getMembers(), group.peers, Duration.ofSeconds(30)).get();
      group.assertNothingLost();
      group.stopReplica(group.waitForLeader());
      group.assertNothingLost();
      group.stopAll();
      group.startAll();
      group.assertNothingLost();
    }
  }

  @Test
  void keepsCommandsWhenAllAddressesChange() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.commitCommands(50);
      group.stopAll();
      group.peers.replaceAll(peer -> FreePorts.createPeer(peer.id()));
      group.startAll();
      group.assertNothingLost();
      assertThat(group.getReplica("c0").replica.getMembers()).isEqualTo(group.peers);
    }
  }

  @Test
  void refusesLeaderOfAnotherClusterAtReusedAddress() throws IOException {
    try (var first = new TestGroup(root.resolve("first"), 3);
        var second = new TestGroup(root.resolve("second"), 3)) {
      first.startAll();
      first.commitCommands(200);
      String follower = first.findFollowers().getFirst();
      first.stopReplica(follower);
      ControllerPeer reused =
          first.peers.stream().filter(peer -> peer.id().equals(follower)).findAny().orElseThrow();
      second.peers.replaceAll(peer -> peer.id().equals(follower) ? reused : peer);
      // The second cluster is formed at other addresses, and then moves to the reused one.
      List<ControllerPeer> finalPeers = List.copyOf(second.peers);
      second.peers.replaceAll(peer -> FreePorts.createPeer(peer.id()));
      second.startAll();
      second.assertNothingLost();
      second.stopAll();
      second.peers.clear();
      second.peers.addAll(finalPeers);
      second.startAll();
      first.commitCommands(200);
      second.assertNothingLost();
      first.assertNothingLost();
    }
  }

  @Test
  void requiresCertificateOfClusterAndReloadsIt() throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(root.resolve("authority"));
    var otherAuthority = ClusterAuthority.createOrOpenAuthority(root.resolve("other"));
    List<String> hosts = List.of("127.0.0.1");
    authority.writeMemberDirectory(root.resolve("member"), hosts, Duration.ofDays(1));
    otherAuthority.writeMemberDirectory(root.resolve("foreign"), hosts, Duration.ofDays(1));
    try (var group = new TestGroup(root, 3)) {
      group.security = new SecurityConfig(root.resolve("member"), false);
      group.startAll();
      group.assertNothingLost();
      String follower = group.findFollowers().getFirst();
      group.stopReplica(follower);
      group.security = new SecurityConfig(root.resolve("foreign"), false);
      group.startReplica(follower);
      TestGroup.waitUntil(
          () -> group.getReplica(follower).replica.getStatus().waitReason().contains("no reply"));
      group.commitCommands(20);
      assertThat(group.getReplica(follower).commands).isEmpty();

      Files.delete(root.resolve("foreign/ca.crt"));
      authority.writeMemberDirectory(root.resolve("foreign"), hosts, Duration.ofDays(1));
      // A running process accepts a new authority only beside one that it already trusts.
      Files.write(
          root.resolve("foreign/ca.crt"),
          Files.readAllBytes(root.resolve("other/ca.crt")),
          StandardOpenOption.APPEND);
      group.assertNothingLost();
    }
  }

  @Test
  void reportsPortInUseAndKeepsDirectory() throws IOException {
    try (var first = new TestGroup(root.resolve("first"), 1);
        var second = new TestGroup(root.resolve("second"), 1)) {
      first.startAll();
      second.peers.set(0, first.peers.getFirst());
      assertThatThrownBy(second::startAll)
          .hasMessageContainingAll(first.peers.getFirst().raftAddress(), "in use");
      first.stopAll();
      second.startAll();
      second.assertNothingLost();
    }
  }

  @Test
  void refusesMemberChangeThatWouldUndoCompletedOne() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      RaftReplica leader = group.getReplica(group.waitForLeader()).replica;
      List<ControllerPeer> formerMembers = leader.getMembers();
      String removedId = group.findFollowers().getFirst();
      group.stopReplica(removedId);
      group.peers.replaceAll(
          peer -> peer.id().equals(removedId) ? FreePorts.createPeer("new") : peer);
      group.startReplica("new");
      leader.changeMembers(formerMembers, group.peers, Duration.ofSeconds(30)).get();

      List<ControllerPeer> staleMembers =
          formerMembers.stream().filter(group.peers::contains).toList();
      assertThatThrownBy(
              leader.changeMembers(formerMembers, staleMembers, Duration.ofSeconds(30))::get)
          .hasMessageContaining("SetConfigurationException");

      assertThat(leader.getMembers()).containsExactlyInAnyOrderElementsOf(group.peers);
    }
  }

  /** A follower forgets a member list of a later index when it gets the entries before that. */
  @Test
  void sendsSnapshotWithItsOwnMemberList() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5);
      String formerLeaderId = group.waitForLeader();
      group.stopReplica(formerLeaderId);
      RaftReplica leader = group.getReplica(group.waitForLeader()).replica;
      SnapshotInfo snapshot =
          TestGroup.createWait()
              .until(leader.getVoter().getStateMachine()::getLatestSnapshot, Objects::nonNull);

      var appender = leader.getFilter().findAppender(RaftPeerId.valueOf(formerLeaderId));

      assertThat(appender.newInstallSnapshotRequests("request", snapshot))
          .singleElement()
          .extracting(InstallSnapshotRequestProto::getLastRaftConfigurationLogEntryProto)
          .matches(
              entry -> entry.hasConfigurationEntry() && entry.getIndex() <= snapshot.getIndex());
    }
  }

  @Test
  void reportsCurrentMajorityAfterFailoverButNotAfterColdStart() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      group.stopReplica(group.waitForLeader());
      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent()).isTrue();

      group.stopAll();
      group.startAll();
      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent()).isFalse();
    }
  }
}
