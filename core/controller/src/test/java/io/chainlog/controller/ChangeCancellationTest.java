package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ChangeId;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The final answer for an admin change with an unknown outcome. */
class ChangeCancellationTest {
  private static final AdminRequest LIMIT =
      new AdminRequest.SetRetention(ModelCluster.TOPIC, 500, 0, false);

  private final ModelCluster cluster = ModelCluster.startCluster(3, 1, 0);
  private final AdminResponse.Revision base =
      (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());

  /** It has no deadline, so only the cancellation can stop the change. */
  private final AdminCondition condition = new AdminCondition(7, base.revision(), 0);

  private final ChangeId changeId = new ChangeId(base.revision(), condition.requestId());
  private final AdminRequest cancellation = new AdminRequest.CancelChange(changeId);

  private boolean isLimitApplied() {
    return ClusterState.restoreState(cluster.core.copyState())
            .getTopics()
            .getFirst()
            .retentionBytes()
        > 0;
  }

  /** Repeats the cancellation as the command line does, and returns its first final answer. */
  private boolean waitForOutcome() {
    var responses = new ArrayList<AdminResponse>();
    for (int attempt = 0; attempt < 200; attempt++) {
      cluster.core.handleAdmin(new AdminCall(cancellation), responses::add);
      cluster.runFor(100);
      for (AdminResponse response : responses) {
        if (response instanceof AdminResponse.Result result) {
          return result.applied();
        }
      }
    }
    throw new AssertionError("no final answer: responses=" + responses);
  }

  @Test
  void reportsChangeThatCommitsAfterHistoryHasOmittedIt() {
    cluster.commitDelayMs = 10_000;
    cluster.core.handleAdmin(new AdminCall(LIMIT, condition, ""), _ -> {});
    cluster.runFor(100);
    var history = (AdminResponse.History) cluster.sendAdmin(new AdminRequest.GetHistory());
    assertThat(history.changes()).noneMatch(change -> change.requestId() == changeId.requestId());
    cluster.commitDelayMs = 5;

    assertThat(waitForOutcome()).isTrue();
    assertThat(isLimitApplied()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100, 3000})
  void answersWithFinalOutcomeWhileLeaderChanges(int leaderChangeDelayMs) {
    cluster.commitDelayMs = 2000;
    cluster.core.handleAdmin(new AdminCall(LIMIT, condition, ""), _ -> {});
    cluster.runFor(leaderChangeDelayMs);
    cluster.commitDelayMs = 5;
    cluster.replaceLeader(cluster.core.createSnapshot());

    boolean isApplied = waitForOutcome();
    cluster.sendAdmin(LIMIT, condition);
    cluster.runFor(10_000);

    assertThat(isLimitApplied()).isEqualTo(isApplied);
    assertThat(waitForOutcome()).isEqualTo(isApplied);
  }

  @Test
  void refusesRequestThatArrivesAtLaterLeaderAfterItsCancellation() {
    assertThat(waitForOutcome()).isFalse();
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(200);

    cluster.assertRefusal(cluster.sendAdmin(LIMIT, condition), "has cancelled it");
    assertThat(isLimitApplied()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesNoAnswerAndAppliesNothingOnceHistoryHasDroppedRevision(boolean isApplied) {
    cluster.sendAdmin(
        isApplied ? LIMIT : cancellation, isApplied ? condition : AdminCondition.NONE);
    for (int rate = 1; rate <= 1000; rate++) {
      cluster.sendAdmin(new AdminRequest.SetCopyLimit(rate));
    }

    cluster.assertRefusal(cluster.sendAdmin(cancellation), "no longer known");
    cluster.assertRefusal(cluster.sendAdmin(LIMIT, condition), "is based on revision");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesNoAnswerAfterControllersHaveLostChange(boolean hasBackup) {
    byte[] snapshot =
        hasBackup
            ? cluster.core.createSnapshot()
            : StateCodec.encodeSnapshot(new ClusterState().createSnapshot());
    cluster.sendAdmin(LIMIT, condition);
    cluster.runFor(1000);
    cluster.replaceLeader(snapshot);
    cluster.runFor(5000);

    assertThat(cluster.sendAdmin(cancellation)).isInstanceOf(AdminResponse.Failure.class);
    cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false));
    cluster.waitUntilWhole(10_000);
    cluster.assertRefusal(cluster.sendAdmin(cancellation), "no longer known");
  }

  @Test
  void refusesMistypedChangeId() {
    String text = new ChangeId(12, 0x1f_ffff_abcd_ef01L).formatId();

    assertThat(ChangeId.parseId(text)).isEqualTo(new ChangeId(12, 0x1f_ffff_abcd_ef01L));
    for (String mistyped : List.of(text.replace("abcd", "abdc"), text.substring(1), "12", "")) {
      assertThatThrownBy(() -> ChangeId.parseId(mistyped))
          .hasMessageContaining("wrong format or checksum");
    }
  }
}
