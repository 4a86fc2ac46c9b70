package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CurrentVotesTest {
  @TempDir Path root;

  /** Returns a restarted follower that has applied no command of the present term. */
  private static String restartLeader(TestGroup group) throws Exception {
    String restartedId = group.waitForLeader();
    group.stopReplica(restartedId);
    group.waitForLeader();
    group.startReplica(restartedId);
    TestGroup.waitUntil(() -> group.getReplica(restartedId).replica.getStatus().caughtUp());
    return restartedId;
  }

  /** Returns a follower that has started before the first command, and missed that one's term. */
  private static String startWithNonCurrentFollower(TestGroup group) throws Exception {
    group.startAll();
    String followerId = group.findFollowers().getFirst();
    List<TestReplica> replicas =
        group.peers.stream().map(peer -> group.getReplica(peer.id())).toList();
    TestGroup.waitUntil(
        () -> replicas.stream().allMatch(each -> each.replica.getStatus().caughtUp()));
    TestReplica follower = group.getReplica(followerId);
    follower.isolated = true;
    TestGroup.waitUntil(
        () -> {
          group.commitCommands(1);
          return replicas.stream()
              .allMatch(each -> each.isolated || each.replica.getVoter().isCurrent());
        });
    RaftReplica leader = group.getReplica(group.waitForLeader()).replica;
    long term = leader.getStatus().term();
    leader.getVoter().stepDown();
    TestGroup.waitUntil(() -> leader.getVoter().getLastEntry().term() > term);
    follower.isolated = false;
    TestGroup.waitUntil(() -> follower.replica.getVoter().getLastEntry().term() > term);
    assertThat(follower.replica.getVoter().isCurrent()).isFalse();
    return followerId;
  }

  @Test
  void countsCurrentVoterThatAnswersAfterRestartedOne() throws Exception {
    try (var group = new TestGroup(root, 5)) {
      String nonCurrentId = startWithNonCurrentFollower(group);
      String slowId =
          group.findFollowers().stream()
              .filter(id -> !id.equals(nonCurrentId))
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
      startWithNonCurrentFollower(group);
      TestReplica silent = group.getReplica(group.waitForLeader());
      silent.isolated = true;
      silent.requestDelay = Duration.ofSeconds(3);

      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent()).isFalse();
      silent.requestDelay = Duration.ZERO;
    }
  }

  @Test
  void countsRestartedVoterThatHasHeardFromTheLeader() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      restartLeader(group);

      group.stopReplica(group.waitForLeader());

      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent()).isTrue();
    }
  }

  @Test
  void countsNoVotersThatHaveRestartedTogether() throws Exception {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      String followerId = group.findFollowers().getFirst();
      String leaderId = group.waitForLeader();
      group.stopReplica(followerId);
      group.stopReplica(leaderId);

      group.startAll();

      assertThat(group.getReplica(group.waitForLeader()).replica.isMajorityCurrent()).isFalse();
    }
  }
}
