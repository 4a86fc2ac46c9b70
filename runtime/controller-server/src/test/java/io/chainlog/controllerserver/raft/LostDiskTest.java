package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.controllerserver.ControllerRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P8 on real replicas: wiped, rolled-back and cold-started controllers lose no command. */
class LostDiskTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void keepsCommandsAcrossColdStart(int size) throws IOException {
    try (var group = new TestGroup(root, size)) {
      group.startAll();
      group.commitCommands(100);
      group.stopAll();
      group.startAll();
      group.assertNothingLost();
    }
  }

  @Test
  void electsLeaderAfterColdStartOfFourOfFive() throws IOException {
    try (var group = new TestGroup(root, 5)) {
      group.startAll();
      group.commitCommands(10);
      String leader = group.waitForLeader();
      List<String> followers = group.findFollowers();
      group.stopAll();
      for (String id : followers) {
        group.startReplica(id);
      }
      group.assertNothingLost();
      group.startReplica(leader);
      group.assertNothingLost();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,true,5", "3,false,5", "3,true,300", "5,false,300"})
  void refillsFollowerFromSameLeader(int size, boolean wiped, int commandCount) throws IOException {
    try (var group = new TestGroup(root, size)) {
      group.startAll();
      group.assertNothingLost();
      String follower = group.findFollowers().getFirst();
      group.saveDirectory(follower);
      group.commitCommands(commandCount);
      group.assertNothingLost();
      group.stopReplica(follower);
      damageDirectory(group, follower, wiped);
      group.startReplica(follower);
      group.assertNothingLost();
      group.stopReplica(group.waitForLeader());
      group.assertNothingLost();
    }
  }

  /** Without the filter the damaged and the lagging replicas elect a leader and lose commands. */
  @ParameterizedTest
  @CsvSource({"3,true", "3,false", "5,true", "5,false"})
  void waitsForOnlyCompleteLogs(int size, boolean wiped) throws IOException {
    try (var group = new TestGroup(root, size)) {
      group.startAll();
      group.assertNothingLost();
      String damaged = group.findFollowers().getFirst();
      group.saveDirectory(damaged);
      group.assertNothingLost();
      List<String> lagging =
          group.findFollowers().stream().filter(id -> !id.equals(damaged)).limit(size / 2).toList();
      for (String id : lagging) {
        group.stopReplica(id);
      }
      group.commitCommands(20);
      group.stopAll();
      damageDirectory(group, damaged, wiped);
      group.startReplica(damaged);
      for (String id : lagging) {
        group.startReplica(id);
      }
      group.assertNoLeader();
      assertThat(group.getReplica(damaged).replica.getStatus().waitReason()).contains("no reply");
      group.startAll();
      group.assertNothingLost();
    }
  }

  @Test
  void restartsOneOfFiveWhileAnotherIsDown() throws IOException {
    try (var group = new TestGroup(root, 5)) {
      group.startAll();
      group.assertNothingLost();
      group.stopReplica(group.findFollowers().getFirst());
      String restarted = group.waitForLeader();
      group.stopReplica(restarted);
      group.wipeDirectory(restarted);
      group.startReplica(restarted);
      group.assertNothingLost();
      group.stopReplica(group.waitForLeader());
      group.assertNothingLost();
    }
  }

  @Test
  void resumesAfterLostMajorityOnlyWithRestore() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.commitCommands(50);
      group.assertNothingLost();
      group.saveDirectory("c2");
      group.stopAll();
      group.wipeDirectory("c1");
      group.wipeDirectory("c2");
      ControllerRecovery.restoreMajority(group.getDirectory("c0"), true);
      group.startAll();
      group.assertNoLeader();
      assertThat(group.getReplica("c1").replica.getStatus().waitReason())
          .contains("(c0)", "chainlog controller restore");

      group.stopReplica("c0");
      ControllerRecovery.restoreMajority(group.getDirectory("c0"), false);
      group.startReplica("c0");
      group.assertNothingLost();

      group.stopReplica("c2");
      group.rollBackDirectory("c2");
      group.startReplica("c2");
      TestGroup.waitUntil(
          () -> group.getReplica("c2").replica.getStatus().waitReason().contains("restore"));
      assertThat(group.getReplica("c2").replica.getStatus().caughtUp()).isFalse();
    }
  }

  /** The second start finds what a crash leaves between a new term and its first commit. */
  @Test
  void keepsRestoreValidUntilCommandOfLaterTerm() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      group.stopAll();
      ControllerRecovery.restoreMajority(group.getDirectory("c0"), false);
      restartWithEmptyFollowers(group);
      group.waitForLeader();
      TestGroup.waitUntil(() -> group.getReplica("c0").commands.size() > 0);

      restartWithEmptyFollowers(group);
      group.assertNothingLost();

      restartWithEmptyFollowers(group);
      TestGroup.waitUntil(
          () -> group.getReplica("c0").replica.getStatus().waitReason().contains("restore"));
    }
  }

  private static void restartWithEmptyFollowers(TestGroup group) throws IOException {
    group.stopAll();
    group.wipeDirectory("c1");
    group.wipeDirectory("c2");
    group.startAll();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void keepsOwnerOfIdentityFileInRestoreByRoot() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(1);
      group.stopAll();
      Path identityFile = group.getDirectory("c0").resolve("identity");
      Files.setAttribute(identityFile, "unix:uid", 65534);

      ControllerRecovery.restoreMajority(group.getDirectory("c0"), false);

      assertThat(Files.getAttribute(identityFile, "unix:uid")).isEqualTo(65534);
    }
  }

  private static void damageDirectory(TestGroup group, String id, boolean wiped)
      throws IOException {
    if (wiped) {
      group.wipeDirectory(id);
    } else {
      group.rollBackDirectory(id);
    }
  }
}
