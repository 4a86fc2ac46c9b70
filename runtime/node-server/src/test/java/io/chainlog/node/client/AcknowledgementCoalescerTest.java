package io.chainlog.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcknowledgementCoalescerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Integer> sentIds = new ArrayList<>();
  private final AcknowledgementCoalescer coalescer =
      new AcknowledgementCoalescer(
          channel.eventLoop(), answer -> sentIds.add(answer.correlationId()));

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @Test
  void answersTheAppendsOfOneReadTogether() {
    readAppends(1, 3);
    acknowledgeAppend(2);
    acknowledgeAppend(1);
    assertThat(sentIds).isEmpty();

    acknowledgeAppend(3);
    assertThat(sentIds).containsExactly(2, 1, 3);
  }

  @Test
  void delaysNeitherASingleAppendNorALargeRead() {
    readAppends(1, 1);
    readAppends(2, 2 + AcknowledgementCoalescer.MAX_GROUP_APPEND_COUNT);
    acknowledgeAppend(1);
    acknowledgeAppend(2);

    assertThat(sentIds).containsExactly(1, 2);
  }

  @Test
  void keepsTheOrderOfAnswersAcrossReads() {
    readAppends(1, 2);
    readAppends(3, 3);
    acknowledgeAppend(1);
    acknowledgeAppend(3);

    assertThat(sentIds).containsExactly(1, 3);
  }

  @Test
  void waitsForAnUnansweredAppendOnlyUntilTheTimeout() {
    readAppends(1, 2);
    acknowledgeAppend(1);
    channel.advanceTimeBy(AcknowledgementCoalescer.MAX_DELAY_NANOS, TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
    assertThat(sentIds).containsExactly(1);

    acknowledgeAppend(2);
    assertThat(sentIds).containsExactly(1, 2);
  }

  private void readAppends(int firstId, int lastId) {
    IntStream.rangeClosed(firstId, lastId).forEach(coalescer::recordAppend);
    coalescer.finishRead();
  }

  private void acknowledgeAppend(int correlationId) {
    coalescer.sendAcknowledgement(correlationId, 0, 0);
  }
}
