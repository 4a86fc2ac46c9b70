package io.chainlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.NewEntry;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicaComparisonTest {
  @ParameterizedTest
  @CsvSource({"1,oslo,true", "2,oslo,false", "1,rome,false"})
  void comparesKeysAndHeaders(byte key, String site, boolean expected) {
    var copies = List.of(createCopy((byte) 1, "oslo"), createCopy(key, site));
    assertThat(ReplicaComparison.areIdentical(copies, 0)).isEqualTo(expected);
  }

  @Test
  @Timeout(180)
  void continuesAfterConcurrentTrim(@TempDir Path directory) throws Exception {
    var options =
        LocalClusterOptions.createBuilder(directory)
            .setNodeCount(3)
            .setLogCount(1)
            .setControllerCount(1);
    var log = new LogName("default", 0);
    var timeout = Duration.ofSeconds(90);
    try (var cluster = LocalCluster.startCluster(options.build());
        var client =
            ChainlogClient.connect(
                cluster.createClientOptions().setRequestTimeout(timeout).build(), "writer")) {
      for (int requestId = 0; requestId < 3; requestId++) {
        client.appendAndWait(log, requestId, new byte[1]).getOffsetOrThrow();
      }
      LogRange range = client.getOffsetRange(log).join();
      while (cluster.fetchStatus().logs().getFirst().commitOffset() < 3) {
        Thread.sleep(50);
      }
      var admin = cluster.getAdminClient();
      admin.sendChange(new AdminRequest.TrimLog("default", 0, 2, false), admin.fetchRevision());
      while (client.getOffsetRange(log).join().startOffset() < 2) {
        Thread.sleep(50);
      }

      var comparison = ReplicaComparison.compareRange(client, log, range);

      assertThat(comparison).isEqualTo(new ReplicaComparison(comparison.members(), 2, 3, 1, true));
    }
  }

  private static List<LogEntry> createCopy(byte key, String site) {
    byte[] entry =
        NewEntry.of(new LogName("parcels", 0), new byte[1])
            .withRequestId(1)
            .withKey(new byte[] {key})
            .withHeaders(List.of(Header.ofText("site", site)))
            .encodeEntry(new byte[] {'t'});
    byte[] bytes =
        ByteBuffer.allocate(RecordBatch.HEADER_BYTES + entry.length)
            .put(RecordBatch.HEADER_BYTES, entry)
            .array();
    return List.of(
        new LogEntry(RecordBatch.sealBatch(bytes, 1, 1, 0, 0), RecordBatch.HEADER_BYTES, 0));
  }
}
