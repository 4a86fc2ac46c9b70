package io.chainlog.controllerserver;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.protocol.MalformedDataException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CommandCompressionTest {
  @Test
  void restoresALargeCommand() {
    byte[] command = createCommand(ClusterVersion.RELEASE_1_3);

    byte[] entry = CommandCompression.compressCommand(command);

    assertThat(entry).hasSizeLessThan(command.length / 10).startsWith(command[0]);
    assertThat(CommandCompression.decompressCommand(entry)).isEqualTo(command);
  }

  @Test
  void keepsACommandThatThePreviousReleaseMayRead() {
    byte[] command = createCommand(ClusterVersion.RELEASE_1_2);

    assertThat(CommandCompression.compressCommand(command)).isEqualTo(command);
    assertThat(CommandCompression.decompressCommand(command)).isEqualTo(command);
  }

  @Test
  void refusesATruncatedEntry() {
    byte[] entry = CommandCompression.compressCommand(createCommand(ClusterVersion.RELEASE_1_3));

    assertThatThrownBy(
            () -> CommandCompression.decompressCommand(Arrays.copyOf(entry, entry.length - 1)))
        .isInstanceOf(MalformedDataException.class);
  }

  private static byte[] createCommand(int clusterVersion) {
    return ((char) clusterVersion + "{\"changes\":[" + "{},".repeat(5000) + "{}]}")
        .getBytes(US_ASCII);
  }
}
