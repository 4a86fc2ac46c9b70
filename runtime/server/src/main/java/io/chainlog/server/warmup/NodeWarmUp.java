package io.chainlog.server.warmup;

import static io.chainlog.server.warmup.WarmUp.TIMEOUT_SECONDS;
import static io.chainlog.server.warmup.WarmUp.waitUntil;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.node.warmup.ScriptedController;
import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Takes a private cluster through head changes and rejoins under load. Otherwise a spare, or a tail
 * that becomes head, would load and interpret that code while appends wait for it. See {@code
 * journal/failover.md}.
 */
final class NodeWarmUp implements SubscriptionListener {
  static final int CYCLE_COUNT = 8;
  static final int CLIENT_COUNT = 48;
  static final int APPENDS_PER_CLIENT = 8;

  private static final String SPARE_ID = "spare";
  private static final int LOG_COUNT = 8;
  private static final int PAYLOAD_BYTES = 200;
  private static final TopicDescriptor TOPIC =
      new TopicDescriptor("warm-up", 1, IntStream.range(0, LOG_COUNT).boxed().toList(), 3, 2, 0, 0);

  private final List<String> nodeIds = new ArrayList<>(List.of("a", "b", "c"));
  private final List<ChainlogClient> clients = new ArrayList<>();
  private final AtomicLong deliveredCount = new AtomicLong();
  private final WarmUpCluster cluster;
  private long appendedCount;

  private NodeWarmUp(WarmUpCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the number of entries that the subscriptions delivered. */
  static long runWarmUp(boolean secure, boolean livenessConnections)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    Path directory =
        WarmUpDirectories.createDirectory(Path.of(System.getProperty("java.io.tmpdir")));
    try (var cluster = new WarmUpCluster(directory, secure, livenessConnections, TOPIC)) {
      return new NodeWarmUp(cluster).runCycles();
    } finally {
      FileTrees.deleteTree(directory);
    }
  }

  @Override
  public void handleEntry(LogEntry entry) {
    deliveredCount.incrementAndGet();
  }

  @Override
  public void handleError(ChainlogException error) {}

  private long runCycles()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    ScriptedController controller = cluster.getController();
    for (String nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
    ClientOptions gatewayOptions = cluster.createClientOptions(cluster.startGateway());
    waitUntil(
        "the servers poll",
        () ->
            controller.getPolls().size() == nodeIds.size() && !controller.listGateways().isEmpty());
    controller.publishChain(nodeIds, List.of());
    ClientRuntime runtime = ClientRuntime.start(cluster.createClientOptions());
    try {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        // A head must have compiled both kinds of connection, or its first gateway deoptimizes it.
        String clientId = "client-" + index;
        clients.add(
            index % 3 == 0
                ? runtime.createIsolatedClient(clientId, /* loopIndex= */ 0, gatewayOptions)
                : runtime.createClient(clientId));
      }
      ChainlogClient reader = runtime.createClient("reader");
      for (int index = 0; index < LOG_COUNT; index++) {
        var _ = reader.subscribe(getLogName(index), StartPosition.atOffset(0), this);
      }
      for (int cycle = 1; cycle < CYCLE_COUNT; cycle++) {
        replaceHead(controller);
      }
      replaceNode(controller);
      waitUntil("all entries are delivered", () -> deliveredCount.get() == appendedCount);
    } finally {
      runtime.closeImmediately();
    }
    return deliveredCount.get();
  }

  /** Removes the head, and adds it again as the tail. Three rounds of appends run meanwhile. */
  private void replaceHead(ScriptedController controller)
      throws InterruptedException, ExecutionException, TimeoutException {
    Collections.rotate(nodeIds, -1);
    String removedId = nodeIds.getLast();
    List<String> remainingIds = List.copyOf(nodeIds.subList(0, nodeIds.size() - 1));
    appendEntries(() -> controller.publishChain(remainingIds, List.of()));
    appendEntries(() -> controller.publishChain(remainingIds, List.of(removedId)));
    waitUntil(
        "nodeId=" + removedId + " has caught up",
        () -> isReadyToJoin(Objects.requireNonNull(controller.getPolls().get(removedId))));
    appendEntries(() -> controller.publishChain(nodeIds, List.of()));
  }

  /** Stops the head, and replaces it with an empty node, which copies every log. */
  private void replaceNode(ScriptedController controller)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    String stoppedId = nodeIds.set(0, SPARE_ID);
    cluster.startNode(SPARE_ID);
    controller.rejectNode(stoppedId, "the warm-up simulates a crash");
    waitUntil(
        "nodeId=" + stoppedId + " is suspected and the spare polls",
        () ->
            controller.getPolls().containsKey(SPARE_ID)
                && controller.getPolls().values().stream()
                    .flatMap(poll -> poll.suspicions().stream())
                    .anyMatch(suspicion -> suspicion.suspect().nodeId().equals(stoppedId)));
    replaceHead(controller);
  }

  private void appendEntries(Runnable reconfiguration)
      throws InterruptedException, ExecutionException, TimeoutException {
    var results = new ArrayList<CompletableFuture<?>>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      ChainlogClient client = clients.get(index);
      LogName log = getLogName(index);
      client.dropConnections();
      CompletableFuture<?> result = CompletableFuture.completedFuture(true);
      for (int count = 0; count < APPENDS_PER_CLIENT; count += 2) {
        long requestId = appendedCount;
        appendedCount += 2;
        result = result.thenCompose(_ -> appendPair(client, log, requestId));
      }
      // A new head finds a resent append in its cache, or else on its disk.
      long resentId = index % 2 == 0 ? appendedCount - 2 : (long) index * APPENDS_PER_CLIENT;
      result = result.thenCompose(_ -> appendPair(client, log, resentId));
      results.add(index < LOG_COUNT ? result.thenCompose(_ -> queryLog(client, log)) : result);
    }
    reconfiguration.run();
    CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** The second append names the first as its predecessor. */
  private static CompletableFuture<?> appendPair(
      ChainlogClient client, LogName log, long firstRequestId) {
    return CompletableFuture.allOf(
        client.append(log, firstRequestId, new byte[PAYLOAD_BYTES]),
        client.append(log, firstRequestId + 1, new byte[PAYLOAD_BYTES]));
  }

  private static CompletableFuture<?> queryLog(ChainlogClient client, LogName log) {
    return CompletableFuture.allOf(
        client.getLatestOffset(log),
        client.read(log, 0, APPENDS_PER_CLIENT),
        client.findRequest(log, client.getClientId(), 0));
  }

  private static boolean isReadyToJoin(Poll poll) {
    return poll.replicas().size() == LOG_COUNT
        && poll.replicas().stream()
            .allMatch(
                report ->
                    report.status() == ReplicaReport.Status.READY_TO_JOIN && report.complete());
  }

  private static LogName getLogName(int index) {
    return new LogName(TOPIC.name(), index % LOG_COUNT);
  }
}
