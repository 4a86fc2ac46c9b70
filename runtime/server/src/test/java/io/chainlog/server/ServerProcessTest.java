package io.chainlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ServerProcessTest {
  /** Fails at the end of its input, while a write to standard error is blocked. */
  static final class FailingServer {
    private FailingServer() {}

    public static void main(String[] arguments) {
      Thread.ofPlatform().start(() -> System.err.print("a".repeat(4 << 20)));
      ServerProcess.runUntilSignal(
          () -> {},
          () -> {
            int input = System.in.read();
            if (arguments[0].equals("server")) {
              throw new IOException("failure after input=" + input);
            }
            Thread.ofPlatform()
                .start(
                    () -> {
                      throw new IllegalStateException("failure of a thread");
                    });
            new CountDownLatch(1).await();
          });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"server", "thread"})
  void exitsAfterAFailureWhileStandardErrorIsBlocked(String failureSource) throws Exception {
    Process process = startProcess(FailingServer.class, failureSource);
    try {
      assertThat(process.getErrorStream().readNBytes(4096)).hasSize(4096);
      process.getOutputStream().close();
      assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
      assertThat(process.exitValue()).isEqualTo(1);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Does not finish its start while its input is open. */
  static final class StartingServer {
    private StartingServer() {}

    public static void main(String[] arguments) throws IOException {
      ServerProcess.startUnlessSignalled(
          () -> {
            System.out.println(arguments[0]);
            return System.in.read();
          });
    }
  }

  @Test
  void exitsWithStatus0AfterASignalDuringTheStart() throws Exception {
    Process process = startProcess(StartingServer.class, "starting");
    try {
      assertThat(process.inputReader().readLine()).isEqualTo("starting");
      process.toHandle().destroy();
      assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  private static Process startProcess(Class<?> mainClass, String argument) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            argument)
        .start();
  }
}
