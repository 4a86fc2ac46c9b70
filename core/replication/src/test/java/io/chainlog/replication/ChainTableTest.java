package io.chainlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChainTableTest {
  private final ChainTable table = new ChainTable();

  private void applyTopics(TopicDescriptor... topics) {
    table.applyUpdate(
        new TableUpdate(
            0,
            table.getVersion() + 1,
            List.of(),
            List.of(topics),
            List.of(),
            List.of(),
            0,
            0,
            0,
            null));
  }

  private static TopicDescriptor createTopic(String name, Integer... logIds) {
    return new TopicDescriptor(name, 1, List.of(logIds), 3, 2, 0, 0);
  }

  @Test
  void forgetsFormerNameOfAdoptedLogs() {
    applyTopics(createTopic("early", 0, 1), createTopic("late", 2, 3));
    applyTopics(createTopic("early", 0, 1), createTopic("adopted-2", 2, 3));

    assertThat(table.getTopics())
        .extracting(TopicDescriptor::name)
        .containsExactly("adopted-2", "early");
  }

  @Test
  void keepsNewTopicThatReusesFormerName() {
    applyTopics(createTopic("late", 0));
    applyTopics(createTopic("late", 1), createTopic("adopted-0", 0));

    assertThat(table.findTopic("late").logIds()).containsExactly(1);
  }
}
