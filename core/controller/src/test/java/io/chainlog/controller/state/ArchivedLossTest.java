package io.chainlog.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.ReplicaReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A survivor of epoch 2 has resumed at the archive's end, whose epochs reach 5. */
class ArchivedLossTest {
  private static final NodeIdentity SURVIVOR = new NodeIdentity("survivor", 1, 1);
  private static final NodeIdentity LEARNER = new NodeIdentity("learner", 2, 1);
  private static final LogPosition RESUME_POSITION = new LogPosition(2, 33);

  private final ChainMember member = new ChainMember(SURVIVOR, ChainMember.State.SYNCING);

  @Test
  void keepsALaterReplicaThatIsInAnEpochOfTheArchive() {
    LogRecord log = resumeChain(acceptLostEnd().extendFromArchive(33));

    assertThat(log.hasDiscarded(LEARNER, createReport(5, 20))).isFalse();
    assertThat(log.hasDiscarded(LEARNER, createReport(5, 33))).isFalse();
    assertThat(log.hasDiscarded(LEARNER, createReport(5, 34))).isTrue();
  }

  @Test
  void discardsAReplicaOfALaterEpochWithoutAnArchive() {
    assertThat(resumeChain(acceptLostEnd()).hasDiscarded(LEARNER, createReport(5, 20))).isTrue();
  }

  private LogEditor acceptLostEnd() {
    return LogRecord.createLog("events", 0, 0, 6, List.of(SURVIVOR))
        .editLog()
        .resetToReplica(0, member, RESUME_POSITION, RESUME_POSITION, 1000);
  }

  private LogRecord resumeChain(LogEditor editor) {
    return editor.buildLog().editLog().startEpoch(List.of(member), 0).buildLog();
  }

  private static ReplicaReport createReport(long epoch, long offset) {
    var position = new LogPosition(epoch, offset);
    return new ReplicaReport(
        0,
        epoch,
        ReplicaReport.Status.IDLE,
        position,
        0,
        offset,
        List.of(),
        true,
        true,
        false,
        false,
        0,
        0,
        0,
        0,
        CopyProgress.NONE,
        ChainActivity.BUSY,
        List.of(),
        false,
        position,
        false,
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(),
        0,
        0);
  }
}
