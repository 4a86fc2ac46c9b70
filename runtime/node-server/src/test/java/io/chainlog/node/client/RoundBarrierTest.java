package io.chainlog.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RoundBarrierTest {
  private final RoundBarrier barrier = new RoundBarrier();
  private final List<String> notifications = new ArrayList<>();
  private final RoundBarrier.Participant first =
      barrier.addParticipant(() -> notifications.add("first"));
  private final RoundBarrier.Participant second =
      barrier.addParticipant(() -> notifications.add("second"));

  @Test
  void lastLoopOfARoundNotifiesForAll() {
    first.finishPoll(0, 10);
    second.finishPoll(1, 10);
    notifications.clear();

    assertThat(second.finishPoll(11, 20)).isFalse();
    assertThat(notifications).isEmpty();
    assertThat(first.finishPoll(12, 20)).isTrue();
    assertThat(notifications).containsExactly("first", "second");
  }

  @Test
  void doesNotWaitForAnUnpacedLoop() {
    first.finishPoll(0, 10);
    first.leaveRounds();

    assertThat(second.finishPoll(11, 20)).isTrue();
  }
}
