package io.chainlog.controllerserver.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.controllerserver.filter.RaftModel.DiskFault;
import io.chainlog.controllerserver.filter.RaftModel.Omission;
import io.chainlog.controllerserver.filter.RaftModel.Voter;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartupFilterTest {
  private static final long SEED_COUNT = Long.getLong("chainlog.filter.seeds", 3000);
  private static final Membership THREE_VOTERS = new Membership(List.of(List.of("a", "b", "c")));

  @ParameterizedTest
  @CsvSource({"3,ONE_ROLLED_BACK", "5,ONE_ROLLED_BACK", "5,TWO_WIPED"})
  void keepsRaftSafeAndLive(int size, DiskFault fault) {
    assertThat(findViolation(size, fault, Omission.NONE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "3,ONE_ROLLED_BACK,FILTER",
    "5,ONE_ROLLED_BACK,FILTER",
    "5,TWO_WIPED,DISTRUST_OF_EMPTY_PEERS"
  })
  void modelLosesCommitWithoutRule(int size, DiskFault fault, Omission omission) {
    assertThat(findViolation(size, fault, omission).orElseThrow())
        .containsAnyOf("lacks Commit", "two leaders");
  }

  @Test
  void fencesSilentLeaderThatHoldsLostAcknowledgement() {
    runLostAcknowledgement(Omission.NONE);
    assertThatThrownBy(() -> runLostAcknowledgement(Omission.FENCE_TERM))
        .hasMessageContaining("lacks Commit");
  }

  @Test
  void stopsSilentCandidateThatHoldsLostVote() {
    runLostVote(Omission.NONE);
    assertThatThrownBy(() -> runLostVote(Omission.VOTE_CONFIRMATION))
        .hasMessageContaining("lacks Commit");
  }

  @Test
  void lowersBoundWhenPeerLosesUnsyncedEntry() {
    var own = new EntryId(1, 5);
    var filter = new StartupFilter(7, own, false);
    PeerStatus self = createStatus("a", 7, own, THREE_VOTERS);
    PeerStatus third = createStatus("c", 7, own, THREE_VOTERS);
    PeerStatus ahead = createStatus("b", 7, new EntryId(1, 6), THREE_VOTERS);
    assertThat(filter.completeRound(self, List.of(ahead, third))).isEmpty();
    assertThat(filter.allowsVote(own, 2, false)).isFalse();

    PeerStatus restarted = createStatus("b", 7, own, THREE_VOTERS);
    assertThat(filter.completeRound(self, List.of(restarted, third))).isEmpty();
    assertThat(filter.allowsVote(own, 2, false)).isTrue();
  }

  @Test
  void hasCurrentBoundOnlyFromRoundWithCurrentMajority() {
    var old = new EntryId(1, 5);
    var latest = new EntryId(1, 9);
    var filter = new StartupFilter(7, old, false);
    PeerStatus self = createStatus("a", 7, old, THREE_VOTERS);
    var leader =
        new PeerStatus(
            "b", 7, 1, latest, true, false, false, THREE_VOTERS, true, ClusterVersion.LATEST);
    var lagging =
        new PeerStatus(
            "c", 7, 1, old, false, false, false, THREE_VOTERS, true, ClusterVersion.LATEST);
    assertThat(filter.completeRound(self, List.of(leader, lagging))).isEmpty();
    assertThat(filter.hasCurrentBound()).isTrue();

    PeerStatus rolledBack = createStatus("b", 7, old, THREE_VOTERS);
    assertThat(filter.completeRound(self, List.of(rolledBack, lagging))).isEmpty();

    assertThat(filter.hasCurrentBound()).isFalse();
  }

  @Test
  void usesMemberListOfLongestLog() {
    var own = new EntryId(1, 5);
    var filter = new StartupFilter(7, own, false);
    var replaced = new Membership(List.of(List.of("a", "b", "d")));
    List<PeerStatus> replies =
        List.of(
            createStatus("b", 7, new EntryId(1, 9), replaced),
            createStatus("c", 7, own, THREE_VOTERS));
    assertThat(filter.completeRound(createStatus("a", 7, own, THREE_VOTERS), replies))
        .contains("no reply from [d]");
  }

  @Test
  void ignoresPeerOfAnotherCluster() {
    var own = new EntryId(1, 5);
    var filter = new StartupFilter(7, own, false);
    List<PeerStatus> replies =
        List.of(createStatus("b", 7, own, THREE_VOTERS), createStatus("c", 8, own, THREE_VOTERS));
    assertThat(filter.completeRound(createStatus("a", 7, own, THREE_VOTERS), replies).orElseThrow())
        .contains("[c] hold the state of another cluster");
    assertThat(filter.allowsGroup(8)).isFalse();
  }

  private static void runLostAcknowledgement(Omission omission) {
    RaftModel model = startFiveVoters(omission);
    model.runInPartition(Voter::replicateEntry, 4, 0);
    restartWithoutLastWrite(model, 0, 1, 2, 3);
    model.runInPartition(_ -> {}, 4, 1);
    model.runInPartition(Voter::startElection, 2, 0, 3);
  }

  private static void runLostVote(Omission omission) {
    RaftModel model = startFiveVoters(omission);
    model.runInPartition(Voter::startElection, 1, 0);
    model.rollBackDisk(2);
    model.runInPartition(Voter::runQueryRound, 0, 2, 3, 4);
    model.runInPartition(_ -> {}, 1, 2);
    model.runInPartition(Voter::replicateEntry, 4, 0, 3);
  }

  private static void restartWithoutLastWrite(RaftModel model, Integer... partition) {
    model.rollBackDisk(1);
    model.runInPartition(Voter::runQueryRound, partition);
    model.runInPartition(Voter::runQueryRound, partition);
  }

  /** Returns five voters that have one entry from the leader 4. */
  private static RaftModel startFiveVoters(Omission omission) {
    var model = new RaftModel(0, 5, DiskFault.ONE_ROLLED_BACK, omission);
    for (int index = 0; index < 5; index++) {
      model.runInPartition(Voter::runQueryRound, index, 0, 1, 2, 3, 4);
    }
    model.runInPartition(Voter::startElection, 4, 0, 1, 2, 3);
    model.runInPartition(Voter::replicateEntry, 4, 0, 1, 2, 3);
    return model;
  }

  private static Optional<String> findViolation(int size, DiskFault fault, Omission omission) {
    return LongStream.range(0, SEED_COUNT)
        .mapToObj(seed -> runSeed(seed, size, fault, omission))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<String> runSeed(long seed, int size, DiskFault fault, Omission omission) {
    try {
      var model = new RaftModel(seed, size, fault, omission);
      model.runFaults(40);
      model.runWithoutFaults(-1);
      model.restartAll();
      model.runWithoutFaults(size == 5 ? (int) (seed % size) : -1);
      return Optional.empty();
    } catch (AssertionError violation) {
      return Optional.of("seed=" + seed + ": " + violation.getMessage());
    }
  }

  private static PeerStatus createStatus(
      String id, long groupId, EntryId lastEntry, Membership membership) {
    return new PeerStatus(
        id, groupId, 1, lastEntry, false, false, false, membership, false, ClusterVersion.LATEST);
  }
}
