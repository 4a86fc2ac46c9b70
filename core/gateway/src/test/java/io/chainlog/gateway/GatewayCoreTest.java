package io.chainlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayCoreTest {
  private static final class CountingDevice implements ClientConnection {
    final DroppedAppends drops = new DroppedAppends();
    final AppendLoad load = new AppendLoad();
    final List<Response> failures = new ArrayList<>(0);
    int acknowledgedCount;

    @Override
    public void sendResponse(Response response) {
      failures.add(response);
    }

    @Override
    public void sendAcknowledgement(int correlationId, long requestId, long offset) {
      acknowledgedCount++;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public DroppedAppends getDroppedAppends() {
      return drops;
    }

    @Override
    public AppendLoad getAppendLoad() {
      return load;
    }

    @Override
    public DeclaredEpochs getDeclaredEpochs() {
      throw new AssertionError("a gateway takes no declarations");
    }
  }

  private final CountingDevice device = new CountingDevice();
  private ScriptedCluster cluster = new ScriptedCluster(3, 6);
  private int appendCount;

  @Test
  void writesAtOnceToAnIdleLinkAndCoalescesBehindAnUnansweredAppend() {
    ScriptedCluster.ScriptedLink link = cluster.getHeadLink(0);
    submitAppend(device, "first", 0, 10);
    cluster.core.flushOutput();
    assertThat(link.appends).hasSize(1);

    long flushCount = cluster.core.getCounts().flushCount();
    for (int index = 0; index < 5; index++) {
      submitAppend(device, "later" + index, 0, 10);
      cluster.core.flushOutput();
    }
    assertThat(link.appends).hasSize(1);
    cluster.runFor(2);
    assertThat(link.appends).hasSize(6);
    assertThat(cluster.core.getCounts().flushCount()).isEqualTo(flushCount + 1);
  }

  @Test
  void coalescesForHalfOfTheTimeToAnAnswer() {
    ScriptedCluster.ScriptedLink link = cluster.getHeadLink(0);
    for (int round = 0; round < 40; round++) {
      submitAppend(device, "client", 0, 10);
      cluster.core.flushOutput();
      cluster.runFor(14);
      link.acknowledgeAppends();
    }
    submitAppend(device, "first", 0, 10);
    cluster.core.flushOutput();
    submitAppend(device, "later", 0, 10);

    cluster.runFor(6);
    assertThat(link.appends).hasSize(1);
    cluster.runFor(1);
    assertThat(link.appends).hasSize(2);

    for (int index = 0; index < 8; index++) {
      submitAppend(device, "dense" + index, 0, 10);
    }
    cluster.runFor(2);
    assertThat(link.appends).hasSize(10);
  }

  @Test
  void coalescesOnSparseLinksOnlyAboveTheCoalescingRate() {
    cluster = new ScriptedCluster(150, 1024);
    var random = new Random(1);

    assertThat(runSparseLoad(random, 4)).as("writes at 4,000 appends/s").isGreaterThan(3800);
    assertThat(cluster.core.getCounts().writeIntervalNanos()).isZero();

    runSparseLoad(random, 8);
    assertThat(runSparseLoad(random, 8)).as("writes at 8,000 appends/s").isBetween(3700L, 4300L);

    runSparseLoad(random, 20);
    assertThat(cluster.core.getCounts().writeIntervalNanos())
        .isLessThanOrEqualTo(WritePacer.MAX_INTERVAL_NANOS);

    runSparseLoad(random, 1);
    assertThat(cluster.core.getCounts().writeIntervalNanos()).isZero();
  }

  @Test
  void probesManyIdleLinksLessOften() {
    cluster = new ScriptedCluster(150, 1024);
    cluster.links.forEach(link -> link.probeCount = 0);
    cluster.runFor(4000);

    assertThat(cluster.links).allMatch(link -> link.probeCount >= 1 && link.probeCount <= 2);
  }

  @Test
  void timesEachStageOfAnAppend() {
    submitAppend(device, "first", 0, 10);
    cluster.scheduler.advanceMillis(1);
    cluster.core.flushOutput();
    cluster.runFor(7);
    cluster.getHeadLink(0).acknowledgeAppends();
    cluster.runFor(3);
    cluster.core.handleResponsesWritten();

    GatewayLatencies latencies = cluster.core.getCounts().latencies();
    assertThat(latencies.queue().getSumSeconds()).isEqualTo(0.001);
    assertThat(latencies.node().getSumSeconds()).isEqualTo(0.007);
    assertThat(latencies.response().getSumSeconds()).isEqualTo(0.003);
  }

  @Test
  void sendsNoProbesForTheUsualTimeToAnAnswer() {
    ScriptedCluster.ScriptedLink link = cluster.getHeadLink(0);
    for (int round = 0; round < 40; round++) {
      link.probeCount = round == 30 ? 0 : link.probeCount;
      submitAppend(device, "client", 0, 10);
      cluster.runFor(80);
      link.acknowledgeAppends();
    }

    assertThat(link.probeCount).as("idle probes in 800 ms").isBetween(1, 2);
  }

  @Test
  void servesALogWhileAnotherOfTheSameHeadHasNoCredit() {
    for (int index = 0; index < 1000; index++) {
      submitAppend(device, "client" + index, 0, 1024);
    }
    submitAppend(device, "client", 3, 1024);
    cluster.runFor(5);

    List<Request.Append> forwarded = cluster.getHeadLink(0).appends;
    assertThat(forwarded).hasSizeBetween(90, 130);
    assertThat(forwarded.getLast().logId()).isEqualTo(3);
    assertThat(device.failures).isEmpty();
  }

  @Test
  void keepsMemoryForOtherLogsWhileOneIsStuck() {
    submitAppend(device, "oldest", 0, 10);
    cluster.runFor(1100);
    for (int index = 0; device.failures.isEmpty(); index++) {
      submitAppend(device, "client" + index, 0, 7000);
    }
    device.failures.clear();

    submitAppend(device, "client", 1, 7000);
    cluster.runFor(5);

    assertThat(device.failures).isEmpty();
    assertThat(cluster.getHeadLink(1).appends).hasSize(1);
  }

  @Test
  void repeatsNothingInTheNextTopicGeneration() {
    submitAppend(device, "client", 0, 10);
    cluster.runFor(5);
    cluster.startGeneration();

    assertThat(device.failures).singleElement().isInstanceOf(Response.OutcomeUnknown.class);
    assertThat(cluster.getHeadLink(0).appends).isEmpty();
    assertThat(cluster.core.getCounts().heldBytes()).isZero();
  }

  @Test
  void keepsStateOnlyForAppendsInFlight() {
    int idsPerDevice = 25;
    cluster = new ScriptedCluster(150, 1024);
    List<CountingDevice> devices = Stream.generate(CountingDevice::new).limit(20_000).toList();
    var random = new Random(1);
    for (int index = 0; index < devices.size() * idsPerDevice; index++) {
      submitAppend(
          devices.get(index % devices.size()), "client" + index, random.nextInt(1024), 1024);
      if (index % 1000 == 999) {
        cluster.runFor(2);
        cluster.links.forEach(ScriptedCluster.ScriptedLink::acknowledgeAppends);
      }
    }

    assertThat(devices).allMatch(each -> each.acknowledgedCount == idsPerDevice);
    assertThat(cluster.core.getCounts().heldBytes()).isZero();
    assertThat(cluster.links).hasSize(150).allMatch(link -> link.maxStreamIndex < 50);
  }

  /** Runs for a second, with one append in each read, and returns the writes to links. */
  private long runSparseLoad(Random random, int appendsPerMs) {
    long flushCount = cluster.core.getCounts().flushCount();
    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      for (int index = 0; index < appendsPerMs; index++) {
        submitAppend(new CountingDevice(), "client", random.nextInt(150), 1024);
      }
      cluster.runFor(1);
      cluster.links.forEach(ScriptedCluster.ScriptedLink::acknowledgeAppends);
    }
    return cluster.core.getCounts().flushCount() - flushCount;
  }

  private void submitAppend(ClientConnection sender, String clientId, int logId, int payloadBytes) {
    byte[] entry =
        EntryFormat.encodeEntry(
            clientId.getBytes(StandardCharsets.UTF_8), ++appendCount, new byte[payloadBytes]);
    cluster.core.handleRequest(
        sender, new Request.Append(appendCount, logId, Request.NO_REQUEST_ID, entry));
  }

  @Test
  void holdsNoLookupWithAnOversizedClientId() {
    cluster.core.handleRequest(device, new Request.FindRequest(1, 0, "x".repeat(16 << 10), 1));

    assertThat(device.failures)
        .extracting(response -> ((Response.Refused) response).code())
        .containsExactly(ErrorCode.INVALID_ARGUMENT);
  }
}
