package io.chainlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoggingConfiguratorTest {
  @Test
  void neverBlocksWhileNobodyReadsStandardError() throws IOException {
    PrintStream original = System.err;
    var context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    try (var unread = new PipedInputStream()) {
      System.setErr(new PrintStream(new PipedOutputStream(unread), true, StandardCharsets.UTF_8));
      new LoggingConfigurator().configure(context);

      var logging =
          CompletableFuture.runAsync(
              () ->
                  IntStream.range(0, 20_000)
                      .forEach(
                          index -> context.getLogger("io.chainlog.Test").error("line {}", index)));

      assertThat(logging).succeedsWithin(Duration.ofMinutes(1));
      assertThat(new String(unread.readNBytes(100), StandardCharsets.UTF_8))
          .contains("ERROR Test: line 0");
    } finally {
      context.stop();
      System.setErr(original);
    }
  }
}
