package io.chainlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopicDescriptorTest {
  private int readCount;

  @Test
  void findsTheIndexOfAConsecutiveLogIdWithoutASearch() {
    TopicDescriptor topic =
        createTopic(
            new AbstractList<>() {
              @Override
              public Integer get(int index) {
                readCount++;
                return 500 + index;
              }

              @Override
              public int size() {
                return 1024;
              }
            });

    assertThat(topic.findLogIndex(1523)).isEqualTo(1023);
    assertThat(readCount).isLessThanOrEqualTo(2);
  }

  @Test
  void findsTheIndexOfAnyOtherLogId() {
    TopicDescriptor topic = createTopic(List.of(2, 4, 1));

    assertThat(IntStream.range(0, 6).map(topic::findLogIndex)).containsExactly(-1, 2, 0, -1, 1, -1);
    assertThat(createTopic(List.of()).findLogIndex(0)).isEqualTo(-1);
  }

  private static TopicDescriptor createTopic(List<Integer> logIds) {
    return new TopicDescriptor("events", 1, logIds, 3, 2, 0, 0);
  }
}
