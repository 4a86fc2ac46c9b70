package io.chainlog.client.queue;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.chainlog.client.testing.LoopbackServer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A file size limit in a child process tears a write, as a full disk does. */
@Timeout(120)
final class FailedWriteTest {
  @Test
  void keepsNoBytesOfARefusedEvent(@TempDir Path directory) throws Exception {
    // The unit of the limit is 512 or 1,024 bytes, depending on the shell.
    Process writer =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -f 800 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailedWriteTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    try {
      var output = new String(writer.getInputStream().readAllBytes(), UTF_8);
      assertThat(writer.waitFor()).as(output).isZero();
    } finally {
      writer.destroyForcibly();
    }

    assertThat(directory.resolve("undeliverable")).doesNotExist();
  }

  public static void main(String[] arguments) throws Exception {
    try (var server = new LoopbackServer()) {
      for (int round = 0; round < 3; round++) {
        try (DiskQueue queue =
            DiskQueue.open(
                Path.of(arguments[0]),
                1 << 20,
                server.createOptions().build(),
                "t",
                result -> {})) {
          queue.enqueueEvent(LOG, new byte[1]);
          assertThat(queue.waitUntilSent(Duration.ofSeconds(30))).isTrue();
          assertThatIOException().isThrownBy(() -> queue.enqueueEvent(LOG, new byte[900_000]));
        }
      }
      assertThat(server.<Integer>inspectCluster(fake -> fake.getLog(LOG.topic(), 0).entries.size()))
          .isEqualTo(3);
    }
  }
}
