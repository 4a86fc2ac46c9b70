package io.chainlog.client.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueueLockTest {
  @TempDir private Path root;

  /** The other process of the test. */
  public static void main(String[] arguments) throws IOException {
    QueueDirectory.openDirectory(Path.of(arguments[0]), "truck").close();
    System.out.print("opened");
  }

  @Test
  void staysInUseAfterItsProcessHasCopiedIt() throws IOException {
    Path directory = root.resolve("queue");
    Path backup = Files.createDirectory(root.resolve("backup"));
    QueueDirectory queue = QueueDirectory.openDirectory(directory, "truck");
    try (queue;
        DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Files.copy(file, backup.resolve(file.getFileName()));
      }

      assertThat(openInOtherProcess(directory)).contains("in use by another process");
      assertThat(openInOtherProcess(backup)).endsWith("opened");
    }
    assertThat(openInOtherProcess(directory)).endsWith("opened");
  }

  private static String openInOtherProcess(Path directory) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                QueueLockTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.onExit().join();
    return output;
  }
}
