package io.chainlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.TopicDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class OmittedTopicsTest {
  private static final String URL = "s3://bucket";
  private static final TopicDescriptor ADOPTED = createTopic(7, 3);

  private final MemoryObjectStore store = new MemoryObjectStore();

  @Test
  void namesNoTopicThatTheBackupHasWithItsArchive() {
    storeTopic(createTopic(6, 1), 500);

    assertThat(listWarnings(storeTopic(ADOPTED, 1000))).isEmpty();
  }

  @Test
  void namesATopicThatWasCreatedAgainAfterTheBackup() {
    TopicDescriptor adopted = storeTopic(ADOPTED, 1000);
    storeTopic(createTopic(5, 4), 2000);

    assertThat(listWarnings(adopted)).singleElement().asString().contains("--topic-id 5 ");
  }

  @Test
  void namesATopicThatGotItsArchiveAfterTheBackup() {
    storeTopic(ADOPTED, 2000);

    assertThat(listWarnings(ADOPTED)).singleElement().asString().contains("may not be recovered");
  }

  @Test
  void namesATopicThatWasTrimmedWithoutItsArchiveAfterTheBackup() {
    TopicDescriptor adopted = storeTopic(ADOPTED, 1000);
    storeTopic(ADOPTED, 2000);
    assertThat(listWarnings(adopted)).isEmpty();

    var archive = new ArchiveSettings(URL, 2, 3000, List.of(50L), List.of(), false);
    StoredTopic.storeTopic(store, ADOPTED.withArchive(archive), 3000);

    assertThat(listWarnings(adopted)).singleElement().asString().contains("may not be recovered");
  }

  private static TopicDescriptor createTopic(long topicId, int logId) {
    return new TopicDescriptor("invoices", topicId, List.of(logId), 3, 2, 0, 0);
  }

  private TopicDescriptor storeTopic(TopicDescriptor topic, long timeMs) {
    TopicDescriptor archived =
        topic.withArchive(new ArchiveSettings(URL, 1, timeMs, List.of(0L), List.of(), false));
    StoredTopic.storeTopic(store, archived, timeMs);
    return archived;
  }

  private List<String> listWarnings(TopicDescriptor adopted) {
    return OmittedTopics.listWarnings(store, URL, List.of(adopted));
  }
}
