package io.chainlog.gateway;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ForwardedStreams;
import io.chainlog.testkit.ManualScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;

/** A {@link GatewayCore} whose nodes answer everything at once, except appends. */
final class ScriptedCluster {
  private static final int CHAIN_LENGTH = 3;

  final ManualScheduler scheduler = new ManualScheduler();
  final GatewayCore core;
  final List<ScriptedLink> links = new ArrayList<>();

  /** The content of every log, with one entry in each batch. */
  final List<RecordBatch> batches = new ArrayList<>();

  int sentBatchCount;

  private final int nodeCount;
  private final int logCount;
  private long topicGeneration;

  /** The head of each log is the node with its id modulo {@code nodeCount}. */
  ScriptedCluster(int nodeCount, int logCount) {
    this.nodeCount = nodeCount;
    this.logCount = logCount;
    core =
        new GatewayCore(
            new GatewayEnvironment(
                "gateway",
                (successAction, _) -> successAction.run(),
                scheduler,
                new Random(1),
                this::openLink,
                256 << 20,
                GatewayEnvironment.DEFAULT_COALESCING_RATE));
    core.start();
    startGeneration();
  }

  /** Applies a table of the next topic generation, and lets the links connect. */
  void startGeneration() {
    topicGeneration++;
    List<NodeDescriptor> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new NodeDescriptor(
                        createIdentity(index), "client:" + index, "peer:" + index, "", "", ""))
            .toList();
    List<Integer> logIds = IntStream.range(0, logCount).boxed().toList();
    core.applyTable(
        new TableUpdate(
            0,
            topicGeneration,
            nodes,
            List.of(new TopicDescriptor("parcels", 1, logIds, CHAIN_LENGTH, 2, 0, 0)),
            logIds.stream().map(this::createChain).toList(),
            List.of(),
            0,
            topicGeneration,
            List.of(),
            null));
    runFor(100);
  }

  void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      scheduler.advanceMillis(1);
      core.flushOutput();
    }
  }

  /** Returns the open link to the head of {@code logId}. */
  ScriptedLink getHeadLink(int logId) {
    return links.stream()
        .filter(link -> !link.isClosed && link.address.equals("peer:" + logId % nodeCount))
        .findFirst()
        .orElseThrow();
  }

  private NodeIdentity createIdentity(int index) {
    return new NodeIdentity("node" + index % nodeCount, 1, 1);
  }

  private ChainConfiguration createChain(int logId) {
    List<ChainMember> members =
        IntStream.range(logId, logId + CHAIN_LENGTH)
            .mapToObj(index -> new ChainMember(createIdentity(index), ChainMember.State.SERVING))
            .toList();
    return new ChainConfiguration(
        logId,
        1,
        ChainConfiguration.Mode.RUNNING,
        members,
        List.of(),
        List.of(),
        false,
        0,
        RepairOrders.NONE);
  }

  private Link openLink(String address, LinkListener listener) {
    var link = new ScriptedLink(address, listener);
    links.add(link);
    link.answerLater(new Response.Welcome(0, 1, address, 1 << 20, topicGeneration));
    return link;
  }

  private static final class ScriptedSubscription {
    int nextOffset;
    long creditBytes;

    ScriptedSubscription(long fromOffset) {
      nextOffset = (int) fromOffset;
    }
  }

  final class ScriptedLink implements Link {
    final String address;
    final LinkListener listener;

    /** The appends that were written and not acknowledged. */
    final List<Request.Append> appends = new ArrayList<>();

    int maxStreamIndex;
    int probeCount;
    boolean isClosed;

    private final List<Request> buffered = new ArrayList<>();
    private final Map<Integer, ScriptedSubscription> subscriptions = new HashMap<>();

    ScriptedLink(String address, LinkListener listener) {
      this.address = address;
      this.listener = listener;
    }

    @Override
    public void sendRequest(Request request) {
      buffered.add(request);
      probeCount += request instanceof Request.GetCredit ? 1 : 0;
    }

    @Override
    public void flush() {
      for (Request request : buffered) {
        switch (request) {
          case Request.Append append -> appends.add(append);
          case Request.SelectStream selection ->
              maxStreamIndex = Math.max(maxStreamIndex, selection.streamIndex());
          case Request.GetCredit query ->
              answerLater(
                  new Response.QueryResult(
                      query.correlationId(), ForwardedStreams.MIN_CREDIT_BYTES));
          case Request.Subscribe subscribe -> {
            subscriptions.put(
                subscribe.correlationId(), new ScriptedSubscription(subscribe.fromOffset()));
            sendBatches(subscribe.correlationId(), subscribe.creditBytes());
          }
          case Request.GrantCredit grant -> sendBatches(grant.correlationId(), grant.creditBytes());
          case Request.Unsubscribe end -> subscriptions.remove(end.correlationId());
          default -> {}
        }
      }
      buffered.clear();
    }

    @Override
    public void close() {
      isClosed = true;
    }

    void acknowledgeAppends() {
      for (Request.Append append : appends) {
        listener.handleResponse(
            new Response.Acknowledged(
                append.correlationId(), EntryFormat.getRequestId(append.entry(), 0), 0));
      }
      appends.clear();
    }

    /** As a node does, it sends a whole batch for any positive credit. */
    private void sendBatches(int correlationId, int creditBytes) {
      ScriptedSubscription subscription = Objects.requireNonNull(subscriptions.get(correlationId));
      subscription.creditBytes += creditBytes;
      while (subscription.creditBytes > 0 && subscription.nextOffset < batches.size()) {
        RecordBatch batch = batches.get(subscription.nextOffset++);
        subscription.creditBytes -= batch.getByteCount();
        sentBatchCount++;
        answerLater(new Response.Entries(correlationId, List.of(batch), -1));
      }
    }

    private void answerLater(Response response) {
      scheduler.schedule(0, () -> listener.handleResponse(response));
    }
  }
}
