package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Clusters;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with the launcher's smallest heap, under concurrent requests for more than that heap. */
final class SmallHeapIT {
  private static final int CLIENT_COUNT = 128;
  private static final int REPLAYED_ENTRY_COUNT = 7;
  private static final byte[] PAYLOAD = new byte[1 << 20];
  private static final LogName FIRST_LOG = new LogName("default", 0);

  private LocalCluster cluster;
  private ClientRuntime runtime;
  private List<ChainlogClient> clients;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    var options =
        Clusters.createOptions(directory, 1, CLIENT_COUNT)
            .setControllerCount(1)
            .putNodeSetting("skip-warm-up", "true")
            .putNodeSetting("client-threads", "2");
    List.of(
            "-XX:-UseG1GC",
            "-XX:-UseShenandoahGC",
            "-XX:+UseSerialGC",
            "-Xms48m",
            "-Xmx96m",
            "-Xmn20m",
            "-XX:MaxDirectMemorySize=256m")
        .forEach(options::addNodeJvmOption);
    cluster = LocalCluster.startCluster(options.build());
    runtime =
        ClientRuntime.start(
            cluster
                .createClientOptions()
                .setBufferBytes(2 * CLIENT_COUNT * PAYLOAD.length)
                .setRequestTimeout(Clusters.TIMEOUT)
                .build());
    clients =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> runtime.createClient("client-" + index))
            .toList();
  }

  @AfterEach
  void stopCluster() {
    runtime.closeImmediately();
    cluster.close();
  }

  @Test
  void storesConcurrentLargeAppendsToManyLogs() {
    List<AppendResult> results =
        runOnAllClients(
            index -> clients.get(index).append(new LogName("default", index), 0, PAYLOAD));

    assertThat(results).extracting(AppendResult::offset).containsOnly(0L);
  }

  @Test
  void answersConcurrentRetriesOfLargeAppends() throws InterruptedException {
    fillFirstLog();

    List<Long> offsetErrors =
        runOnAllClients(
            index ->
                clients
                    .get(index)
                    .append(FIRST_LOG, 0, PAYLOAD)
                    .thenApply(result -> result.offset() - index));

    assertThat(offsetErrors).containsOnly(0L);
  }

  @Test
  void answersConcurrentReadsOfLargeEntries() throws InterruptedException {
    fillFirstLog();

    List<Integer> entryCounts =
        runOnAllClients(
            index ->
                clients
                    .get(index)
                    .read(FIRST_LOG, index, 1)
                    .thenApply(result -> result.entries().size()));

    assertThat(entryCounts).containsOnly(1);
  }

  @Test
  void servesConcurrentReplaysOfLargeEntries() throws InterruptedException {
    fillFirstLog();

    assertThat(runOnAllClients(index -> replayFirstEntries(clients.get(index))))
        .containsOnly(REPLAYED_ENTRY_COUNT - 1L);
  }

  @Test
  void servesHttpFollowersWhileEarlierOnesStopReading() throws InterruptedException, IOException {
    fillFirstLog();
    URI uri =
        URI.create(
            "http://%s/v1/topics/default/logs/0/follow?from=0"
                .formatted(cluster.getNodes().getFirst().getHttpAddress()));
    var streams = new ArrayList<InputStream>();
    try {
      for (int index = 0; index < 40; index++) {
        streams.add(uri.toURL().openStream());
        assertThat(streams.getLast().readNBytes(PAYLOAD.length)).hasSize(PAYLOAD.length);
      }
    } finally {
      for (InputStream stream : streams) {
        stream.close();
      }
    }
  }

  @Test
  void refusesHttpBatchesWhileEarlierResponsesAreUnread() throws IOException {
    String body =
        IntStream.range(0, 10_000)
            .mapToObj("{\"request_id\":%d,\"payload\":\"\"}\n"::formatted)
            .collect(Collectors.joining());
    URI address = URI.create("http://" + cluster.getNodes().getFirst().getHttpAddress());
    var sockets = new ArrayList<Socket>();
    var statusLines = new ArrayList<String>();
    try {
      for (int index = 0; index < 150; index++) {
        var socket = new Socket(address.getHost(), address.getPort());
        sockets.add(socket);
        socket
            .getOutputStream()
            .write(
                "POST /v1/topics/default/append-batch?log=0&client_id=%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted("c".repeat(100) + index, body.length(), body)
                    .getBytes(UTF_8));
        statusLines.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    assertThat(statusLines).contains("HTTP/1.1 200").isSubsetOf("HTTP/1.1 200", "HTTP/1.1 503");
  }

  private void fillFirstLog() throws InterruptedException {
    for (ChainlogClient client : clients) {
      var _ = client.appendAndWait(FIRST_LOG, 0, PAYLOAD);
    }
  }

  /** Returns the offset of the last replayed entry. */
  private static CompletableFuture<Long> replayFirstEntries(ChainlogClient client) {
    var lastOffset = new CompletableFuture<Long>();
    var listener =
        new SubscriptionListener() {
          private int entryCount;

          @Override
          public void handleEntry(LogEntry entry) {
            if (++entryCount == REPLAYED_ENTRY_COUNT) {
              lastOffset.complete(entry.getOffset());
            }
          }

          @Override
          public void handleError(ChainlogException error) {
            lastOffset.completeExceptionally(error);
          }
        };
    var subscription = client.subscribe(FIRST_LOG, StartPosition.atOffset(0), listener);
    return lastOffset.whenComplete((_, _) -> subscription.close());
  }

  private <T> List<T> runOnAllClients(IntFunction<CompletableFuture<T>> request) {
    List<CompletableFuture<T>> results =
        IntStream.range(0, CLIENT_COUNT).mapToObj(request).toList();
    LocalProcess node = cluster.getNodes().getFirst();
    Clusters.createWait("all results")
        .failFast("the node has exited", () -> !node.isRunning())
        .until(() -> results.stream().allMatch(CompletableFuture::isDone));
    return results.stream().map(CompletableFuture::join).toList();
  }
}
