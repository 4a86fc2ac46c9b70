package io.chainlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.ExpiringClientIds;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Enumeration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineAppenderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Test
  void refusesLinesWhoseLogWasSelectedInAFormerTopic(@TempDir Path directory) throws Exception {
    try (var cluster = startCluster(directory);
        var client =
            ChainlogClient.connect(
                cluster.createClientOptions().setRequestTimeout(TIMEOUT).build(), "writer")) {
      TopicLayout layout = client.getTopicLayout("default").join();
      var formerLayout = new TopicLayout(layout.topicId() + 1, 2, layout.keyHash());
      var appender =
          new LineAppender(
              client,
              formerLayout,
              new LogName("default", 0),
              0,
              EntryExtension.EMPTY,
              TIMEOUT,
              (_, _) -> {});
      var lines = new LineReader(new ByteArrayInputStream("scan\n".getBytes(UTF_8)), 100, false);

      assertThatThrownBy(appender.startAppending(lines, false)::join)
          .hasMessageContaining("UNKNOWN_TOPIC");
    }
  }

  @Test
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no other lazy source.
  void appendsEachLineOnceAndInOrderWhileItsClientIdExpires(@TempDir Path directory)
      throws Exception {
    var log = new LogName("default", 0);
    try (var cluster = startCluster(directory);
        var client =
            ChainlogClient.connect(
                cluster.createClientOptions().setRequestTimeout(TIMEOUT).build(), "writer")) {
      TopicLayout layout = client.getTopicLayout("default").join();
      String expiringId = ExpiringClientIds.formatClientId("writer", Instant.now().plusSeconds(3));
      var replacedCount = new AtomicInteger();
      var lineCount = new AtomicInteger();
      var appender =
          new LineAppender(
              client.withClientId(expiringId),
              layout,
              log,
              0,
              EntryExtension.EMPTY,
              TIMEOUT,
              (clientId, _) -> replacedCount.addAndGet(clientId.equals(expiringId) ? 0 : 1));
      appender.setReplacementClientId("replacement");
      var lines =
          new SequenceInputStream(
              new Enumeration<InputStream>() {
                @Override
                public boolean hasMoreElements() {
                  return replacedCount.get() < 100;
                }

                @Override
                public InputStream nextElement() {
                  return new ByteArrayInputStream(
                      (lineCount.getAndIncrement() + "\n").getBytes(UTF_8));
                }
              });

      appender.startAppending(new LineReader(lines, 100, false), false).join();

      assertThat(client.getLatestOffset(log).join()).isEqualTo(lineCount.get());
      for (int offset = 0; offset < lineCount.get(); ) {
        for (LogEntry entry : client.read(log, offset, 100_000).join().entries()) {
          assertThat(new String(entry.getPayload(), UTF_8)).isEqualTo(Integer.toString(offset++));
        }
      }
      assertThatThrownBy(client.findRequest(log, expiringId, 0)::join)
          .hasMessageContaining("the client id expired");
    }
  }

  @Test
  void countsKeyBytesInItsWindow(@TempDir Path directory) throws Exception {
    var inputThread = new CompletableFuture<Thread>();
    var input =
        new ByteArrayInputStream("a\nb\nc\n".getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] bytes, int index, int length) {
            inputThread.complete(Thread.currentThread());
            return super.read(bytes, index, length);
          }
        };
    // A line leaves the window only after it is printed.
    var printerRelease = new CompletableFuture<Void>();
    var firstResult = new CompletableFuture<Void>();
    try (var cluster = startCluster(directory);
        var client =
            ChainlogClient.connect(
                cluster.createClientOptions().setRequestTimeout(TIMEOUT).build(), "writer")) {
      var appender =
          new LineAppender(
              client,
              client.getTopicLayout("default").join(),
              new LogName("default", 0),
              0,
              EntryExtension.EMPTY.withKey(new byte[60_000]),
              TIMEOUT,
              (_, _) -> {
                firstResult.complete(null);
                printerRelease.join();
              });
      var summary = appender.startAppending(new LineReader(input, 100, false), false);
      firstResult.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      Thread thread = inputThread.join();
      while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
        Thread.sleep(10);
      }
      boolean isInputBlocked = thread.isAlive();
      printerRelease.complete(null);

      assertThat(isInputBlocked).isTrue();
      assertThat(summary.join()).startsWith("3 acknowledged");
    }
  }

  private static LocalCluster startCluster(Path directory) {
    var options =
        LocalClusterOptions.createBuilder(directory)
            .setNodeCount(1)
            .setLogCount(1)
            .setControllerCount(1);
    return LocalCluster.startCluster(options.build());
  }
}
