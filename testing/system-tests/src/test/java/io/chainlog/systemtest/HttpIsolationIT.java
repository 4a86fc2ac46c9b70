package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.systemtest.support.Clusters;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HTTP appends while another log of their topic is unavailable. */
final class HttpIsolationIT {
  private static final byte[] PAYLOAD = new byte[1_000_000];

  @TempDir Path directory;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int clientCount;

  @Test
  void appendsByKeyWhileAnotherLogHoldsItsShareOfMemory() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 2, 2)
                .setChainLength(1)
                .setControllerCount(1)
                .build())) {
      List<LocalProcess> heads =
          cluster.waitUntilWhole(Clusters.TIMEOUT).logs().stream()
              .map(log -> cluster.getProcess(log.members().getFirst().node()))
              .toList();
      assertThat(heads).doesNotHaveDuplicates();
      LocalProcess node = heads.getFirst();
      assertThat(appendByKey(node, 0).get()).isEqualTo(200);
      heads.getLast().killProcess();

      var stalled = IntStream.range(0, 12).mapToObj(_ -> appendByKey(node, 1)).toList();
      Clusters.createWait("a refusal")
          .until(() -> stalled.stream().anyMatch(CompletableFuture::isDone));

      assertThat(appendByKey(node, 0).get()).isEqualTo(200);
    } finally {
      client.shutdownNow();
    }
  }

  /** Returns the status of an append whose key belongs to {@code logIndex}. */
  private CompletableFuture<Integer> appendByKey(LocalProcess node, int logIndex) {
    String key =
        IntStream.range(0, 100)
            .mapToObj(index -> "parcel-" + index)
            .filter(
                name ->
                    KeyHashType.DEFAULT.selectLogIndex(name.getBytes(StandardCharsets.UTF_8), 2)
                        == logIndex)
            .findFirst()
            .orElseThrow();
    URI uri =
        URI.create(
            "http://%s/v1/topics/default/append?client_id=truck-%d&request_id=0&key=%s"
                .formatted(node.getHttpAddress(), clientCount++, key));
    return client
        .sendAsync(
            HttpRequest.newBuilder(uri)
                .POST(HttpRequest.BodyPublishers.ofByteArray(PAYLOAD))
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }
}
