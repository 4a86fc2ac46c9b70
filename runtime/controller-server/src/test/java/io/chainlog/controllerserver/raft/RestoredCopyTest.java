package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A controller of a restored copy, which has the original's ids and a log of a higher term. */
class RestoredCopyTest {
  private static boolean isMajorityCurrent(TestGroup group) {
    return group.getReplica(group.waitForLeader()).replica.isMajorityCurrent();
  }

  private static void replaceDirectoryByCopy(TestGroup group, String id) throws IOException {
    Path directory = group.getDirectory(id);
    TestGroup.copyDirectory(directory, directory.resolveSibling(id + "-saved"));
    group.rollBackDirectory(id);
  }

  @Test
  void reportsNoCurrentMajorityOnCopiesUntilLeaderHasCommitted(@TempDir Path root)
      throws IOException {
    try (var original = new TestGroup(root.resolve("original"), 3)) {
      original.startAll();
      original.assertNothingLost();
    }
    TestGroup.copyDirectory(root.resolve("original"), root.resolve("copy"));

    for (int start = 0; start < 2; start++) {
      try (var copy = new TestGroup(root.resolve("copy"), 3)) {
        copy.startAll();
        assertThat(isMajorityCurrent(copy)).isFalse();
      }
    }
    try (var copy = new TestGroup(root.resolve("copy"), 3)) {
      copy.startAll();
      copy.commitCommands(1);
      for (ControllerPeer peer : copy.peers) {
        TestGroup.waitUntil(copy.getReplica(peer.id()).replica::hasFollowedLeader);
      }
      copy.stopReplica(copy.waitForLeader());
      assertThat(isMajorityCurrent(copy)).isTrue();
    }
  }

  /** The third controller is no copy: it is empty, or has been down since the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoPeerOfCopiesAsCurrent(boolean isEmpty, @TempDir Path root) throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      group.stopAll();
      String peerId = group.peers.getFirst().id();
      for (ControllerPeer copied : group.peers.subList(1, 3)) {
        replaceDirectoryByCopy(group, copied.id());
      }
      if (isEmpty) {
        group.wipeDirectory(peerId);
      }

      for (int start = 0; start < 2; start++) {
        group.stopAll();
        group.startAll();
        TestGroup.waitUntil(() -> group.getReplica(peerId).replica.getStatus().caughtUp());
        assertThat(group.getReplica(peerId).replica.hasFollowedLeader()).isFalse();
        assertThat(isMajorityCurrent(group)).isFalse();
      }

      group.assertNothingLost();
      assertThat(group.getReplica(peerId).replica.hasFollowedLeader()).isTrue();
    }
  }

  @Test
  void keepsCurrentMajorityThroughRollingMoveOfDirectories(@TempDir Path root) throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      for (String id : group.findFollowers()) {
        group.stopReplica(id);
        replaceDirectoryByCopy(group, id);
        group.startReplica(id);
        group.assertNothingLost();
      }
      group.stopReplica(group.waitForLeader());

      assertThat(isMajorityCurrent(group)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCopyWithAddressesOfOriginals(boolean isOriginalRunning, @TempDir Path root)
      throws IOException {
    try (var original = new TestGroup(root.resolve("original"), 3)) {
      original.startAll();
      original.commitCommands(3);
      original.assertNothingLost();
      original.stopAll();
      TestGroup.copyDirectory(root.resolve("original"), root.resolve("copy"));
      original.startAll();
      original.assertNothingLost();

      var copy = new TestGroup(root.resolve("copy"), 3);
      for (int election = 0; election < 4; election++) {
        try (copy) {
          copy.startAll();
          copy.commitCommands(1);
        }
      }
      var peers = new ArrayList<>(original.peers);
      ControllerPeer intruder = copy.peers.getFirst();
      peers.set(0, intruder);
      if (!isOriginalRunning) {
        original.stopReplica(intruder.id());
      }
      var config =
          new ControllerConfig(
              intruder.id(), copy.getDirectory(intruder.id()), peers, "", "", copy.security);
      try (var replica = new TestReplica(config, TestGroup.SNAPSHOT_INTERVAL_ENTRIES)) {
        replica.replica.joinGroup();
        TestGroup.createWait()
            .during(Duration.ofSeconds(3))
            .failFast(() -> replica.replica.getStatus().caughtUp())
            .until(() -> true);
        original.assertNothingLost();
        assertThat(replica.replica.getStatus().waitReason()).contains("no reply from");
      }
    }
  }

  @Test
  void refusesDirectoryOfCopyThatHasCommittedOtherEntries(@TempDir Path root) throws IOException {
    try (var original = new TestGroup(root.resolve("original"), 3)) {
      original.startAll();
      original.assertNothingLost();
      original.stopAll();
      TestGroup.copyDirectory(root.resolve("original"), root.resolve("copy"));
      original.startAll();
      original.commitCommands(3);
      original.assertNothingLost();
      original.stopAll();
      var copy = new TestGroup(root.resolve("copy"), 3);
      String copiedId;
      try (copy) {
        copy.startAll();
        copy.commitCommands(10);
        copiedId = copy.waitForLeader();
      }
      original.wipeDirectory(copiedId);
      Files.move(copy.getDirectory(copiedId), original.getDirectory(copiedId));

      original.startAll();

      for (ControllerPeer peer : original.peers) {
        TestGroup.createWait()
            .failFast(() -> original.findLeader().isPresent())
            .until(
                () ->
                    original
                        .getReplica(peer.id())
                        .replica
                        .getStatus()
                        .waitReason()
                        .contains("committed other entries"));
      }
      original.stopReplica(copiedId);
      original.wipeDirectory(copiedId);
      original.startAll();
      original.assertNothingLost();
    }
  }
}
