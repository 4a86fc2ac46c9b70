package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.TopicLayout;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that keeps running while an adoption changes what topic names denote. */
class TopicGenerationTest implements SubscriptionListener {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;
  private final ClientCore client = network.createClient(createOptions());
  private final List<Long> offsets = new ArrayList<>();
  private final CompletableFuture<ChainlogException> error = new CompletableFuture<>();

  @Override
  public void handleEntry(LogEntry entry) {
    offsets.add(entry.getOffset());
  }

  @Override
  public void handleError(ChainlogException failure) {
    error.complete(failure);
  }

  @BeforeEach
  void cacheRoutes() {
    network.awaitResult(appendText(client, 0, "before"));
    client.subscribe(LOG, StartPosition.atOffset(0), this);
    network.scheduler.runUntil(() -> offsets.size() == 1);
    cluster.received.clear();
  }

  private void adoptTopic(String name) {
    cluster.renameTopic(name, "adopted");
    cluster.getMembers().forEach(network::resetConnections);
  }

  @Test
  void sharesLookupsButNoneThatStartedBeforeTheCall() {
    int formerLogId = network.awaitResult(client.getRoutes(LOG.topic())).get(0).logId();
    cluster.received.clear();
    var first = client.getRoutes(LOG.topic());
    network.scheduler.runUntil(() -> cluster.countRequests(Request.GetTopic.class) == 1);
    cluster.deleteTopic(LOG.topic());
    cluster.createTopic(LOG.topic(), 4);

    var later = Stream.generate(() -> client.getRoutes(LOG.topic())).limit(1000).toList();
    network.awaitAll(later);

    assertThat(first.join().get(0).logId()).isEqualTo(formerLogId);
    assertThat(later).allMatch(routes -> routes.join().get(0).logId() != formerLogId);
    assertThat(cluster.countRequests(Request.GetTopic.class)).isEqualTo(2);
  }

  @Test
  void sendsNoRequestToLogsOfFormerName() {
    adoptTopic(LOG.topic());

    var append = appendText(client, 1, "after");
    var reads = List.of(client.read(LOG, 0, 1), client.readFromMember(HEAD, LOG, 0, 1));

    assertThat(network.awaitResult(append).errorCode()).isEqualTo(ErrorCode.UNKNOWN_TOPIC);
    for (var read : reads) {
      assertThatThrownBy(() -> network.awaitResult(read)).hasMessageContaining("no longer has");
    }
    assertThat(network.awaitResult(error).getErrorCode()).isEqualTo(ErrorCode.UNKNOWN_TOPIC);
    assertThat(cluster.countRequests(Request.Append.class)).isZero();
    assertThat(cluster.countRequests(Request.Subscribe.class)).isZero();
  }

  @Test
  void usesNewTopicThatReusesName() {
    adoptTopic(LOG.topic());
    cluster.createTopic(LOG.topic(), 2);
    network.awaitResult(error);

    assertThat(network.awaitResult(appendText(client, 1, "after")).offset()).isZero();
    assertThat(network.awaitResult(client.getOffsetRange(LOG)).latestOffset()).isEqualTo(1);
    assertThat(network.awaitResult(client.getLogCount(LOG.topic()))).isEqualTo(2);
  }

  @Test
  void continuesWithTopicThatKeepsItsLogs() {
    cluster.createTopic("other", 1);
    adoptTopic("other");

    assertThat(network.awaitResult(appendText(client, 1, "after")).offset()).isEqualTo(1);
    network.scheduler.runUntil(() -> offsets.size() == 2);
    assertThat(error).isNotDone();
  }

  @Test
  void refusesNodeOfEarlierGeneration() {
    adoptTopic(LOG.topic());
    network.awaitResult(error);
    cluster.script =
        request ->
            request instanceof Request.Hello
                ? new Response.Welcome(0, 7, "stale", FakeCluster.MAX_PAYLOAD_BYTES, 0)
                : null;
    client.dropConnections();

    assertThatThrownBy(() -> network.awaitResult(client.pingNode(HEAD)))
        .hasMessageContaining("expected topicGeneration=1");
  }

  @Test
  void endsSubscriptionOnlyOnceItsNodeHasATableOfAnEarlierGeneration() {
    cluster.createTopic("other", 1);
    adoptTopic("other");
    network.scheduler.advanceMillis(5000);

    for (boolean hasTable : List.of(false, true)) {
      assertThat(error).isNotDone();
      cluster.script =
          request -> {
            if (request instanceof Request.Hello) {
              return new Response.Welcome(0, 7, "restored", FakeCluster.MAX_PAYLOAD_BYTES, 0);
            }
            return hasTable
                ? null
                : new Response.Refused(request.correlationId(), ErrorCode.UNAVAILABLE, "", null);
          };
      cluster.getMembers().forEach(network::resetConnections);
      network.scheduler.advanceMillis(30_000);
    }

    assertThat(error)
        .isCompletedWithValueMatching(
            failure -> failure.getErrorCode() == ErrorCode.HISTORY_CHANGED);
  }

  @Test
  void appendsToAdoptedLogUnderItsNewName() {
    ClientCore writer = network.createClient(createOptions());
    network.awaitResult(appendText(writer, 1, "before"));
    adoptTopic(LOG.topic());

    var result = new CompletableFuture<AppendResult>();
    writer.append(new LogName("adopted", 0), 2, new byte[1], result::complete);

    assertThat(network.awaitResult(result).getOffsetOrThrow()).isEqualTo(2);
  }

  @Test
  void appendsInOrderToAnAddedLogOfARecreatedTopic() {
    ClientCore writer = network.createClient(createOptions());
    int logCount = network.awaitResult(writer.getLogCount(LOG.topic()));
    network.cluster.deleteTopic(LOG.topic());
    network.cluster.createTopic(LOG.topic(), logCount + 1);

    var results = new ArrayList<CompletableFuture<AppendResult>>();
    for (int logIndex : List.of(logCount, logCount + 1, logCount)) {
      var result = new CompletableFuture<AppendResult>();
      writer.append(
          new LogName(LOG.topic(), logIndex), results.size(), new byte[1], result::complete);
      results.add(result);
    }

    assertThat(network.awaitResult(results.get(0)).getOffsetOrThrow()).isZero();
    assertThat(network.awaitResult(results.get(1)).errorCode()).isEqualTo(ErrorCode.UNKNOWN_LOG);
    assertThat(network.awaitResult(results.get(2)).getOffsetOrThrow()).isEqualTo(1);
  }

  @Test
  void resolvesARecreatedTopicAfterOneRefusal() {
    ClientCore writer = network.createClient(createOptions());
    network.awaitResult(appendText(writer, 101, "old"));
    network.cluster.deleteTopic(LOG.topic());
    network.cluster.createTopic(LOG.topic(), 1);

    assertThat(network.awaitResult(appendText(writer, 102, "new")).errorCode())
        .isEqualTo(ErrorCode.UNKNOWN_TOPIC);
    network.awaitResult(appendText(writer, 102, "new"));

    assertThat(network.getLog().getPayloads()).containsExactly("new");
  }

  @Test
  void failsAppendsOfAFormerLogBeforeOneReachesItsSuccessor() {
    var context = client.getReadPool().getContext();
    RouteCache routes = new RouteResolver(context).createCache(context);
    var writer = new ClientCore(client.getReadPool(), client.getReadPool(), routes, "writer");
    var results = new ArrayList<CompletableFuture<AppendResult>>();
    for (int logId = 0; logId < 2; logId++) {
      routes.applyTopic(
          LOG.topic(),
          List.of(new LogRoute(logId, 1, network.cluster.getMembers())),
          new TopicLayout(logId + 1, 1, KeyHashType.CRC32C),
          0);
      results.add(appendText(writer, logId, "scan"));
    }
    network.awaitAll(results);
    assertThat(results).noneMatch(result -> result.join().isAcknowledged());
  }

  @Test
  void failsAppendOfAKeyWhoseIndexDiffersInTheNewTopic() {
    StreamFailure seen = StreamFailure.createSentinel();
    var cause = new ChainlogException(ErrorCode.UNKNOWN_TOPIC, "deleted");
    seen.addFailure("writer", LOG, cause, result -> {}, null);

    assertThat(
            seen.findUnseenFailure(
                "writer", new LogName(LOG.topic(), 3), new TopicLayout(2, 4, KeyHashType.CRC32C)))
        .isSameAs(cause);
  }
}
