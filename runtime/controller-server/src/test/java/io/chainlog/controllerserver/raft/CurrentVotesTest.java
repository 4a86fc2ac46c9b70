package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.testkit.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CurrentVotesTest {
  @TempDir Path root;

  /** Returns a restarted follower. It applies no command of the new term, so it is not current. */
  private static String restartLeader(TestGroup group) throws Exception {
    group.startAll();
    group.assertNothingLost();
    String restartedId = group.waitForLeader();
    group.stopReplica(restartedId);
    group.waitForLeader();
    group.startReplica(restartedId);
    TestGroup.waitUntil(() -> group.getReplica(restartedId).replica.getStatus().caughtUp());
    assertThat(group.getReplica(restartedId).replica.hasFollowedLeader()).isFalse();
    return restartedId;
  }

  @Test
  void countsCurrentVoterThatAnswersAfterRestartedOne() throws Exception {
    try (var group = new TestGroup(root, 5)) {
      String restartedId = restartLeader(group);
      String slowId =
          group.findFollowers().stream()
              .filter(id -> !id.equals(restartedId))
              .findFirst()
              .orElseThrow();
      String leaderId = group.waitForLeader();
      group.getReplica(slowId).requestDelay = Duration.ofMillis(150);
      group.stopReplica(leaderId);

      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent()).isTrue();
    }
  }

  @Test
  void electsLeaderWithRestartedVoterIfCurrentOneNeverAnswers() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      restartLeader(group);
      TestReplica silent = group.getReplica(group.waitForLeader());
      silent.isolated = true;
      silent.requestDelay = Duration.ofSeconds(3);

      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent()).isFalse();
      silent.requestDelay = Duration.ZERO;
    }
  }

  @Test
  @ExpectedFailure(bug = "t7-1", message = "a current majority of three")
  void countsRestartedVoterThatHasHeardFromTheLeader() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      restartLeader(group);
      group.stopReplica(group.waitForLeader());

      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent())
          .as("a current majority of three")
          .isTrue();
    }
  }
}
