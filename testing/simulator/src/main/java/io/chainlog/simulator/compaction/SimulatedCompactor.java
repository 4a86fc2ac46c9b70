package io.chainlog.simulator.compaction;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.compaction.CompactionClient;
import io.chainlog.compaction.CompactionResources;
import io.chainlog.compaction.LogCompactor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.archive.Coroutine;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.ClientMachine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs the production compactor on log 0. It may pause or crash after any request. */
final class SimulatedCompactor implements CompactionClient {
  private static final long TIMEOUT_NANOS = EventLoop.convertMillis(3000);

  private final EventLoop loop;
  private final Operator operator;
  private final ReferenceLog snapshotLog;
  private final ClientCore client;
  private final LogCompactor compactor;
  private final Coroutine coroutine = new Coroutine();
  private double faultProbability;

  SimulatedCompactor(SimulatedCluster cluster, Operator operator, String name, long minKeyBytes) {
    this.loop = cluster.getLoop();
    this.operator = operator;
    snapshotLog =
        cluster.getChecker().getLog(cluster.getChains().get(cluster.getShape().logCount()).logId());
    client = new ClientMachine(cluster, name, ClientOptions.UNLIMITED_TIMEOUT).createClient(name);
    compactor =
        new LogCompactor(
            this,
            new CompactionResources(
                (int) loop.drawLogUniform(200, 5000),
                loop.drawLogUniform(minKeyBytes, 100_000),
                loop.getRandom()::nextLong));
  }

  void startProcess() {
    coroutine.startBody(this::compactUntilKilled);
  }

  void killProcess() {
    coroutine.killBody();
  }

  void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  private void compactUntilKilled() {
    while (true) {
      loop.schedule(EventLoop.convertMillis(loop.drawLogUniform(10, 300)), coroutine::resumeBody);
      coroutine.suspendBody();
      try {
        String json =
            awaitResult(sendAdminRequest(AdminJson.encodeJson(new AdminRequest.ListTopics())));
        if (AdminJson.decodeResponse(json) instanceof AdminResponse.Topics answer) {
          answer.topics().stream()
              .filter(topic -> topic.config().isCompacted())
              .forEach(this::runStep);
        }
      } catch (ChainlogException e) {
        loop.writeTrace(() -> "COMPACTOR " + e.getMessage());
      }
    }
  }

  private void runStep(TopicDescriptor topic) {
    LogCompactor.Step step = compactor.runStep(topic, 0, compactor.fetchRevision());
    loop.writeTrace(() -> "COMPACTOR " + step);
    if (step == LogCompactor.Step.RECOVERED_SNAPSHOT && !snapshotLog.hasDestroyedRanges()) {
      throw new AssertionError("a snapshot is damaged, although no fault destroyed a page");
    }
  }

  @Override
  public CompletableFuture<ReadResult> read(LogName log, long fromOffset, int maxEntries) {
    return client.getCompactedReader().readEntries(log, fromOffset, maxEntries);
  }

  @Override
  public CompletableFuture<LogRange> getOffsetRange(LogName log) {
    return client.getOffsetRange(log);
  }

  @Override
  public CompletableFuture<LogRoute> connectToHead(LogName log) {
    return client.connectToHead(log);
  }

  @Override
  public CompletableFuture<LogRange> getOffsetRangeFromMember(String address, LogName log) {
    return client.getOffsetRangeFromMember(address, log);
  }

  @Override
  public CompletableFuture<Long> findOffsetByTime(LogName log, long timestampMs) {
    return client.findOffsetByTime(log, timestampMs);
  }

  @Override
  public CompletableFuture<Long> findOffsetBySize(LogName log, long byteCount) {
    return client.findOffsetBySize(log, byteCount);
  }

  @Override
  public CompletableFuture<Long> appendGroup(LogName log, byte[] entries) {
    return client.appendGroup(
        log, Request.NO_REQUEST_ID, Request.AppendGroup.NO_LIMIT, entries, /* sender= */ null);
  }

  @Override
  public CompletableFuture<String> sendAdminRequest(String json) {
    var response = new CompletableFuture<String>();
    var call = new AdminCall(AdminJson.decodeRequest(json), AdminJson.decodeCondition(json), "");
    loop.schedule(
        loop.drawLogUniform(100_000, 20_000_000),
        () -> operator.sendCall(call, answer -> response.complete(AdminJson.encodeJson(answer))));
    return response;
  }

  /** A compactor has no state, so a failure of its step equals a crash and a restart. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  public <T> T awaitResult(CompletableFuture<T> future) {
    CompletableFuture<T> result = future.copy();
    long timeoutNanos = loop.drawChance(faultProbability / 4) ? 0 : TIMEOUT_NANOS;
    long pauseNanos =
        loop.drawChance(faultProbability)
            ? EventLoop.convertMillis(loop.drawLogUniform(10, 2000))
            : 0;
    loop.schedule(
        timeoutNanos,
        () ->
            result.completeExceptionally(new ChainlogException(ErrorCode.UNAVAILABLE, "timeout")));
    result.whenComplete((_, _) -> loop.schedule(pauseNanos, coroutine::resumeBody));
    coroutine.suspendBody();
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
