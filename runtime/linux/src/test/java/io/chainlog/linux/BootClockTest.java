package io.chainlog.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BootClockTest {
  private static final long SUSPEND_SECONDS = 100_000;

  /** A time namespace advances only {@code CLOCK_BOOTTIME}, as a suspend does. */
  private static final List<String> AFTER_SUSPEND =
      List.of("unshare", "--map-root-user", "--time", "--boottime=" + SUSPEND_SECONDS);

  static final class ClockPrinter {
    static void main() {
      System.out.print(BootClock.getNanos());
    }
  }

  @Test
  void countsTheDurationOfASuspend() throws Exception {
    assumeTrue(
        System.getenv("CI") != null || startAfterSuspend("true").waitFor() == 0,
        "this user cannot create a time namespace");
    long startNanos = BootClock.getNanos();

    Process printer =
        startAfterSuspend(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            ClockPrinter.class.getName());
    long printedNanos = Long.parseLong(new String(printer.getInputStream().readAllBytes(), UTF_8));

    assertThat(printedNanos - TimeUnit.SECONDS.toNanos(SUSPEND_SECONDS))
        .isBetween(startNanos, BootClock.getNanos());
  }

  private static Process startAfterSuspend(String... command) throws IOException {
    return new ProcessBuilder(Stream.concat(AFTER_SUSPEND.stream(), Stream.of(command)).toList())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
