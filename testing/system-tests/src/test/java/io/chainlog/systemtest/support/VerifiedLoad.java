package io.chainlog.systemtest.support;

import static io.chainlog.launcher.ClientFutures.awaitResult;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Appends to the first log from several pipelined clients at a fixed rate while a subscription
 * follows it, and then checks that nothing was lost, duplicated or reordered. The log starts empty.
 */
public final class VerifiedLoad implements AutoCloseable {
  public static final LogName LOG = new LogName(LocalCluster.DEFAULT_TOPIC, 0);

  private static final int CLIENT_COUNT = 8;
  private static final int ROUND_INTERVAL_MS = 8;

  private record Event(long offset, String clientId, long requestId, String payload) {
    Event(LogEntry entry) {
      this(
          entry.getOffset(),
          entry.getClientId(),
          entry.getRequestId(),
          new String(entry.getPayload(), UTF_8));
    }
  }

  private final LocalCluster cluster;
  private final ClientRuntime runtime;
  private final List<ChainlogClient> clients;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicInteger roundCount = new AtomicInteger();
  private final Queue<Event> acknowledged = new ConcurrentLinkedQueue<>();
  private final Queue<Event> delivered = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();

  public VerifiedLoad(LocalCluster cluster) {
    this(cluster, ROUND_INTERVAL_MS);
  }

  /** Uses the gateways if the cluster has any. */
  @SuppressWarnings("FutureReturnValueIgnored") // A round that throws fails every later wait.
  public VerifiedLoad(LocalCluster cluster, int roundIntervalMs) {
    this.cluster = cluster;
    runtime =
        ClientRuntime.start(
            (cluster.getGateways().isEmpty()
                    ? cluster.createClientOptions()
                    : cluster.createGatewayClientOptions())
                .setThreadCount(1)
                .setAppendTimeout(Clusters.TIMEOUT)
                .build());
    clients =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> runtime.createClient("scanner-" + index))
            .toList();
    runtime.createClient("reader").subscribe(LOG, StartPosition.atOffset(0), new Recorder());
    timer.scheduleAtFixedRate(this::appendRound, 0, roundIntervalMs, TimeUnit.MILLISECONDS);
  }

  /** Waits until everything submitted before this call, and some more, is acknowledged. */
  public void waitForProgress() {
    waitForAcknowledgements((roundCount.get() + 20) * CLIENT_COUNT);
  }

  public int getAcknowledgedCount() {
    return acknowledged.size();
  }

  /** Stops appending, and compares the acknowledgements with the subscription and each member. */
  public void verifyHistory() {
    waitForProgress();
    timer.close();
    int expectedCount = roundCount.get() * CLIENT_COUNT;
    waitForAcknowledgements(expectedCount);
    List<Event> expected =
        acknowledged.stream().sorted(Comparator.comparingLong(Event::offset)).toList();
    for (ChainlogClient client : clients) {
      assertThat(
              expected.stream()
                  .filter(event -> event.clientId().equals(client.getClientId()))
                  .map(Event::requestId)
                  .toList())
          .as("request ids of %s by offset", client.getClientId())
          .hasSize(roundCount.get())
          .isSorted();
    }
    Clusters.createWait("delivery")
        .until(() -> !failures.isEmpty() || delivered.size() >= expectedCount);
    assertThat(failures).isEmpty();
    assertThat(List.copyOf(delivered)).as("the subscription").isEqualTo(expected);
    verifyMembers(expected);
    for (Event event : List.of(expected.getFirst(), expected.getLast())) {
      var retry =
          runtime
              .createClient(event.clientId())
              .append(LOG, event.requestId(), event.payload().getBytes(UTF_8));
      assertThat(awaitResult(retry).getOffsetOrThrow())
          .as("retry of %s", event)
          .isEqualTo(event.offset());
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    runtime.closeImmediately();
  }

  private void waitForAcknowledgements(int count) {
    Clusters.createWait(count + " acknowledgements")
        .until(() -> !failures.isEmpty() || acknowledged.size() >= count);
    assertThat(failures).isEmpty();
  }

  private void appendRound() {
    int requestId = roundCount.getAndIncrement();
    for (ChainlogClient client : clients) {
      String clientId = client.getClientId();
      String payload = (clientId + "/" + requestId + " ").repeat(1 + requestId % 40);
      client.append(
          LOG,
          requestId,
          payload.getBytes(UTF_8),
          result -> recordResult(clientId, payload, result));
    }
  }

  private void recordResult(String clientId, String payload, AppendResult result) {
    if (result.isAcknowledged()) {
      acknowledged.add(new Event(result.offset(), clientId, result.requestId(), payload));
    } else {
      failures.add(clientId + ": " + result);
    }
  }

  /** A failed read is tolerated only from a node whose replica has moved since the status. */
  private void verifyMembers(List<Event> expected) {
    for (var member : Clusters.fetchWholeChain(cluster)) {
      try {
        assertThat(readMember(member.getAddress())).as("the log on %s", member).isEqualTo(expected);
      } catch (ChainlogException exception) {
        if (Clusters.fetchWholeChain(cluster).contains(member)) {
          throw exception;
        }
        verifyMembers(expected);
        return;
      }
    }
  }

  private List<Event> readMember(String address) {
    List<Event> events = new ArrayList<>();
    while (true) {
      var read =
          awaitResult(clients.getFirst().readFromMember(address, LOG, events.size(), 10_000));
      if (read.entries().isEmpty()) {
        return events;
      }
      read.entries().forEach(entry -> events.add(new Event(entry)));
    }
  }

  private final class Recorder implements SubscriptionListener {
    @Override
    public void handleEntry(LogEntry entry) {
      delivered.add(new Event(entry));
    }

    @Override
    public void handleError(ChainlogException error) {
      failures.add("subscription: " + error);
    }
  }
}
