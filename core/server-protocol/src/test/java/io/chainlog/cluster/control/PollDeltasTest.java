package io.chainlog.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.wire.RandomMessages;
import io.chainlog.protocol.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PollDeltasTest {
  private final Random random = new Random(1);
  private final PollDeltas sender = new PollDeltas();
  private final PollDeltas receiver = new PollDeltas();
  private final ReplicaReport idleReport = createReport(7);

  @Test
  void omitsUnchangedReports() {
    transferPoll(idleReport, createReport(3));
    ReplicaReport changedReport = createReport(3);

    assertThat(transferPoll(idleReport, changedReport).poll().replicas())
        .containsExactly(changedReport);
    assertThat(transferPoll(idleReport, changedReport).poll().replicas()).isEmpty();
  }

  @Test
  void sendsAllReportsAfterAReplicaIsReplacedOrDeleted() {
    transferPoll(idleReport, createReport(3));

    assertThat(transferPoll(idleReport, createReport(4)).delta()).isFalse();
    assertThat(transferPoll(idleReport).delta()).isFalse();
  }

  @Test
  void rejectsDeltaWithoutItsBase() {
    transferPoll(createReport(3));
    ControlMessage.PollRequest delta = transferPoll(createReport(3));

    assertThatThrownBy(() -> new PollDeltas().restorePoll(delta))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("logId=3");
  }

  private ControlMessage.PollRequest transferPoll(ReplicaReport... reports) {
    Poll poll =
        RandomMessages.createRecord(Poll.class, random, Map.of("replicas", List.of(reports)));
    ControlMessage.PollRequest request = sender.createRequest(poll);
    assertThat(receiver.restorePoll(request)).isEqualTo(poll);
    return request;
  }

  private ReplicaReport createReport(int logId) {
    return RandomMessages.createRecord(ReplicaReport.class, random, Map.of("logId", logId));
  }
}
