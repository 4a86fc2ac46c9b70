package io.chainlog.controller.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.planning.CoverageRule.Report;
import io.chainlog.controller.state.EpochRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The counterexamples that shaped the rule, and an exhaustive check of what it promises. */
class CoverageRuleTest {
  private static NodeIdentity createOriginal(String nodeId) {
    return new NodeIdentity(nodeId, nodeId.hashCode(), 1);
  }

  private static NodeIdentity createRestarted(String nodeId) {
    return new NodeIdentity(nodeId, nodeId.hashCode(), 2);
  }

  private static EpochRecord createEpoch(long epoch, String nodeIds) {
    return new EpochRecord(
        epoch, nodeIds.chars().mapToObj(id -> createOriginal(Character.toString(id))).toList());
  }

  private static Report createReport(NodeIdentity identity, long epoch, long offset) {
    return new Report(identity, new LogPosition(epoch, offset), 0, false);
  }

  private static CoverageRule.Result evaluateReports(List<EpochRecord> epochs, Report... reports) {
    return CoverageRule.evaluateReports(epochs, List.of(reports), _ -> false, 0);
  }

  @Test
  void restartedMemberAndNewMemberDoNotDecide() {
    var epochs = List.of(createEpoch(1, "AB"), createEpoch(2, "BD"));
    assertThat(
            evaluateReports(
                epochs,
                createReport(createRestarted("B"), 1, 0),
                createReport(createOriginal("D"), 0, 0)))
        .isEqualTo(new CoverageRule.Uncovered(1, List.of("A")));
  }

  @Test
  void memberListedAgainAfterRestartDoesNotCoverAlone() {
    var epochs =
        List.of(
            createEpoch(1, "AB"),
            new EpochRecord(2, List.of(createOriginal("A"), createRestarted("B"))));
    assertThat(CoverageRule.isMemberOfAllEpochs(epochs, createRestarted("B"))).isFalse();
    assertThat(CoverageRule.isMemberOfAllEpochs(epochs, createOriginal("A"))).isTrue();
  }

  @Test
  void laterMarkerOutranksLongerLog() {
    assertThat(
            evaluateReports(
                List.of(createEpoch(2, "AB")),
                createReport(createRestarted("A"), 1, 90),
                createReport(createRestarted("B"), 2, 80)))
        .isEqualTo(new CoverageRule.Covered(new LogPosition(2, 80)));
  }

  @Test
  void removedMemberCounts() {
    var epochs = List.of(createEpoch(1, "AB"), createEpoch(2, "AD"));
    assertThat(
            evaluateReports(
                epochs,
                createReport(createOriginal("B"), 1, 70),
                createReport(createOriginal("D"), 0, 0)))
        .isEqualTo(new CoverageRule.Covered(new LogPosition(1, 70)));
  }

  @Test
  void memberOfNeitherEndOfHistoryDoesNotCoverAlone() {
    var epochs = List.of(createEpoch(1, "AB"), createEpoch(2, "BC"), createEpoch(3, "CD"));
    assertThat(CoverageRule.isMemberOfAllEpochs(epochs, createOriginal("C"))).isFalse();
  }

  @Test
  void commitOffsetOfMemberBlocksShorterReference() {
    var ahead = new Report(createRestarted("A"), new LogPosition(1, 90), 90, false);
    assertThat(
            evaluateReports(
                List.of(createEpoch(2, "AB")), ahead, createReport(createRestarted("B"), 2, 80)))
        .isInstanceOf(CoverageRule.BelowCommitOffset.class);
  }

  @Test
  void reliesOnNoRestartedDisksWhileMemberIsMissing() {
    List<EpochRecord> epochs = List.of(createEpoch(1, "ABC"));
    Report first = createReport(createRestarted("A"), 1, 9);
    Report second = createReport(createRestarted("B"), 1, 9);

    assertThat(evaluateReports(epochs, first, second))
        .isEqualTo(new CoverageRule.Uncovered(1, List.of("C")));
    assertThat(evaluateReports(epochs, first, second, createReport(createRestarted("C"), 1, 20)))
        .isEqualTo(new CoverageRule.Covered(new LogPosition(1, 20)));
    assertThat(
            CoverageRule.evaluateReports(
                epochs, List.of(first, second), member -> member.nodeId().equals("C"), 0))
        .isEqualTo(new CoverageRule.Covered(new LogPosition(1, 9)));
  }

  @Test
  void waitsWhenEveryMemberHasDamagedSuffix() {
    List<EpochRecord> epochs =
        List.of(new EpochRecord(1, List.of(createOriginal("A"), createOriginal("B"))));
    List<Report> reports =
        Stream.of("A", "B")
            .map(nodeId -> new Report(createRestarted(nodeId), new LogPosition(1, 9), 0, true))
            .toList();

    assertThat(CoverageRule.evaluateReports(epochs, reports, _ -> false, 0))
        .isInstanceOf(CoverageRule.Uncovered.class);
  }

  private enum MemberCondition {
    RUNNING,
    RESTARTED,
    ROLLED_BACK,
    DAMAGED,
    WIPED,
    DOWN
  }

  /**
   * Epoch 1 has committed 10 entries. Epoch 2 has either committed 20 or nothing. Whenever every
   * epoch has an intact member, a result of covered must reach the last commit; and with all intact
   * members reporting, there must be such a result.
   */
  @Test
  void neverLosesCommittedEntryAndNeverWaitsForNothing() {
    int coveredCount = 0;
    for (String second : List.of("AB", "BC", "BD", "ABD", "CD", "ABCD")) {
      for (int code = 0; code < 2 * 6 * 6 * 6 * 6; code++) {
        var conditions = new TreeMap<String, MemberCondition>();
        int remainder = code / 2;
        for (String nodeId : List.of("A", "B", "C", "D")) {
          conditions.put(nodeId, MemberCondition.values()[remainder % 6]);
          remainder /= 6;
        }
        coveredCount += checkConditions(second, code % 2 == 0, conditions) ? 1 : 0;
      }
    }
    assertThat(coveredCount).isGreaterThan(3000);
  }

  private static boolean checkConditions(
      String second, boolean isSecondActive, Map<String, MemberCondition> conditions) {
    var epochs = List.of(createEpoch(1, "ABC"), createEpoch(2, second));
    boolean hasSurvivors =
        epochs.stream()
            .allMatch(
                epoch ->
                    epoch.members().stream()
                        .map(member -> conditions.get(member.nodeId()))
                        .anyMatch(
                            condition ->
                                condition == MemberCondition.RUNNING
                                    || condition == MemberCondition.RESTARTED
                                    || condition == MemberCondition.DOWN));
    if (!hasSurvivors) {
      return false;
    }
    var first = new LogPosition(1, 10);
    LogPosition committed = isSecondActive ? new LogPosition(2, 20) : first;
    var reports = new ArrayList<Report>();
    conditions.forEach(
        (nodeId, condition) -> {
          LogPosition position = "ABC".contains(nodeId) ? first : LogPosition.ZERO;
          position = isSecondActive && second.contains(nodeId) ? committed : position;
          switch (condition) {
            case RUNNING -> reports.add(new Report(createOriginal(nodeId), position, 0, false));
            case RESTARTED -> reports.add(new Report(createRestarted(nodeId), position, 0, false));
            case ROLLED_BACK, DAMAGED ->
                reports.add(
                    new Report(
                        createRestarted(nodeId),
                        LogPosition.ZERO,
                        0,
                        condition == MemberCondition.DAMAGED));
            case WIPED -> reports.add(createReport(new NodeIdentity(nodeId, -1, 2), 0, 0));
            case DOWN -> {}
          }
        });
    CoverageRule.Result result =
        CoverageRule.evaluateReports(
            epochs, reports, member -> conditions.get(member.nodeId()) == MemberCondition.WIPED, 0);
    if (result instanceof CoverageRule.Covered || !conditions.containsValue(MemberCondition.DOWN)) {
      assertThat(result)
          .as("%s, then %s", conditions, second)
          .isEqualTo(new CoverageRule.Covered(committed));
    }
    return result instanceof CoverageRule.Covered;
  }

  @Test
  void trustsJoinerFromItsLastSyncedMarker() {
    var epochs =
        List.of(
            new EpochRecord(1, List.of(createOriginal("A"), createOriginal("B"))),
            new EpochRecord(2, List.of(createOriginal("A"), createOriginal("D"))),
            new EpochRecord(
                3, List.of(createOriginal("A"), createOriginal("C"), createOriginal("D"))));

    assertThat(CoverageRule.hasAllCommits(epochs, createOriginal("D"), 2)).isTrue();
    assertThat(CoverageRule.hasAllCommits(epochs, createOriginal("D"), 1)).isFalse();
    assertThat(CoverageRule.hasAllCommits(epochs, createRestarted("D"), 3)).isFalse();
    // C synced marker 2 as a learner, for which no commit waited.
    assertThat(CoverageRule.hasAllCommits(epochs, createOriginal("C"), 2)).isFalse();
  }
}
