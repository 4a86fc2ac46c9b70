package io.chainlog.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.MalformedDataException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class StateCodecFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    return Stream.of(
            StateCodec.encodeCommand(
                new Command(
                    1,
                    2,
                    3,
                    4,
                    List.of(
                        new Change.PutTopic(new TopicDescriptor("t", 1, List.of(3), 3, 2, 0, 0)),
                        new Change.ResetCommitOffset(3, 5)),
                    List.of(new Command.CommitOffset(3, 1, 9)),
                    Command.Scope.CLUSTER,
                    true,
                    false,
                    false),
                ClusterVersion.OLDEST),
            StateCodec.encodeSnapshot(new ClusterState().createSnapshot()))
        .map(bytes -> Arguments.of((Object) bytes));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyBytes(byte[] bytes) {
    if (bytes == null) {
      return;
    }
    try {
      assertThat(StateCodec.decodeCommand(bytes)).isNotNull();
    } catch (MalformedDataException _) {
      // The only permitted failure.
    }
    try {
      assertThat(StateCodec.decodeSnapshot(bytes)).isNotNull();
    } catch (MalformedDataException _) {
      // The only permitted failure.
    }
  }
}
