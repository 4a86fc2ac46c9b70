package io.chainlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.protocol.EntryExtension;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineAppenderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Test
  void refusesLinesWhoseLogWasSelectedInAFormerTopic(@TempDir Path directory) throws Exception {
    var options =
        LocalClusterOptions.createBuilder(directory)
            .setNodeCount(1)
            .setLogCount(1)
            .setControllerCount(1);
    try (var cluster = LocalCluster.startCluster(options.build());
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
              _ -> {});
      var lines = new LineReader(new ByteArrayInputStream("scan\n".getBytes(UTF_8)), 100, false);

      assertThatThrownBy(appender.startAppending(lines, false)::join)
          .hasMessageContaining("UNKNOWN_TOPIC");
    }
  }
}
