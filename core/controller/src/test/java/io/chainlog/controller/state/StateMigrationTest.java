package io.chainlog.controller.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.MalformedDataException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The resources are the JSON that release 1.0.0 wrote for every type of change. */
class StateMigrationTest {
  private static List<byte[]> readVersion1Records(String resource) throws IOException {
    try (var input = StateMigrationTest.class.getResourceAsStream("/" + resource)) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .map(line -> ("\1" + line).getBytes(UTF_8))
          .toList();
    }
  }

  private static ClusterState restoreSnapshot() throws IOException {
    return ClusterState.restoreState(
        StateCodec.decodeSnapshot(readVersion1Records("snapshot-1.0.0.json").getFirst()));
  }

  @Test
  void restoresSnapshotOfFirstRelease() throws IOException {
    ClusterState state = restoreSnapshot();

    assertThat(state.getNodes()).hasSize(4);
    assertThat(state.findTopic("events").retentionMs()).isEqualTo(864_000_000);
    assertThat(state.getLog(0).getMemberIds()).containsExactly("n1", "n2");
    assertThat(state.getLog(0).chain().trimOffset()).isEqualTo(40);
    assertThat(state.getLog(1).isFenced()).isTrue();
    assertThat(state.getCommitOffset(1)).isEqualTo(30);
    assertThat(state.getTopics())
        .extracting(TopicDescriptor::topicId)
        .doesNotHaveDuplicates()
        .allMatch(topicId -> topicId > 0 && topicId < 1L << 53);
  }

  @Test
  void replaysCommandsOfFirstReleaseToStateOfItsSnapshot() throws IOException {
    var state = new ClusterState();
    for (byte[] command : readVersion1Records("commands-1.0.0.jsonl")) {
      state.applyCommand(StateCodec.decodeCommand(command));
    }

    assertThat(state.createSnapshot())
        .usingRecursiveComparison()
        .ignoringFields("catalogVersion", "recordedTimeMs")
        .isEqualTo(restoreSnapshot().createSnapshot());
  }

  @Test
  void preservesMigratedStateInCurrentFormat() throws IOException {
    Snapshot snapshot = restoreSnapshot().createSnapshot();

    assertThat(StateCodec.decodeSnapshot(StateCodec.encodeSnapshot(snapshot))).isEqualTo(snapshot);
  }

  @Test
  void rejectsLaterFormatVersion() {
    byte[] bytes = StateCodec.encodeSnapshot(new ClusterState().createSnapshot());
    bytes[0] = ClusterVersion.LATEST + 1;

    assertThatThrownBy(() -> StateCodec.decodeSnapshot(bytes))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("format version");
  }
}
