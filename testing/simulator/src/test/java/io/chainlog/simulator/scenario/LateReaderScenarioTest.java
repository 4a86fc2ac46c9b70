package io.chainlog.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.WireClient;
import io.chainlog.storage.StorageOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Readers that have left the cache, while links to peers or to other readers are backlogged. */
class LateReaderScenarioTest extends Scenario {
  private static final int PAYLOAD_BYTES = 240_000;

  /** A burst exceeds what a socket accepts. */
  private static final int BURST_ENTRY_COUNT = 7;

  private static final long BURST_INTERVAL_MS = 210;

  private static final long LOG_BYTES_PER_SECOND = 12_000_000;
  private static final long SLOW_BYTES_PER_SECOND = 50_000;
  private static final long READER_BYTES_PER_SECOND = 60_000_000;

  private static final class OffsetRecorder implements SubscriptionListener {
    long nextOffset;
    ChainlogException error;

    @Override
    public void handleEntry(LogEntry entry) {
      nextOffset += entry.getOffset() == nextOffset ? 1 : 0;
    }

    @Override
    public void handleError(ChainlogException error) {
      this.error = error;
    }
  }

  @RepeatedTest(3)
  void catchesUpWhileTheLinksToARemovedMemberAreBacklogged() {
    startChain(3);
    network.setInboundBandwidth(nodeC.getName(), SLOW_BYTES_PER_SECOND);
    appendBursts(4);
    waitForMembers(nodeA, nodeB);
    appendBursts(4);

    network.setInboundBandwidth("reader", READER_BYTES_PER_SECOND);
    var recorder = new OffsetRecorder();
    new ClientMachine(cluster, "reader", ClientOptions.UNLIMITED_TIMEOUT)
        .createClient("reader")
        .subscribe(new LogName(Operator.TOPIC, 0), StartPosition.atOffset(0), recorder);

    appendBursts(10);

    assertThat(nodeB.getProcess().getChainBacklogNanos(nodeC.getName()::equals)).isPositive();
    assertThat(recorder.error).isNull();
    assertThat(recorder.nextOffset).isEqualTo(log.getCommitOffset());
  }

  @RepeatedTest(3)
  void catchesUpWhileTheLinkToAMemberIsBackloggedHalfOfTheTime() {
    BusyLogReaders load = startBusyLog();
    runFor(2000);

    assertCatchUpBehindStalls(load);
  }

  @RepeatedTest(3)
  void catchesUpBehindTheSameBacklogsAfterAnAbsenceOfOverTenSeconds() {
    BusyLogReaders load = startBusyLog();
    runFor(2000);
    load.suspendLoad(11_000);
    runFor(11_500);

    assertCatchUpBehindStalls(load);
  }

  @RepeatedTest(3)
  void replaysLeaveATailingReaderItsBandwidth() {
    BusyLogReaders load = startBusyLog();
    runFor(3000);
    load.suspendLoad(11_000);
    runFor(11_500);
    network.setBandwidth(nodeC.getName(), 2 * LOG_BYTES_PER_SECOND);
    List<Response> reader = subscribeToLog(nodeC, "reader", getReplica(nodeC).getCommitOffset());
    List<List<Response>> replays =
        IntStream.range(0, 4)
            .mapToObj(index -> subscribeToLog(nodeC, "replay-" + index, 0))
            .toList();

    runFor(3000);

    assertThat(computeLagMs(reader)).isLessThan(300);
    assertThat(replays).allSatisfy(replay -> assertThat(findEndOffset(replay)).isGreaterThan(100));
  }

  @RepeatedTest(3)
  void lateReadersLeaveTheBandwidthToAChainWhoseWindowFitsIntoTheSocket() {
    BusyLogReaders load = startBusyLog();
    runFor(3000);
    network.setBandwidth(nodeB.getName(), 2 * LOG_BYTES_PER_SECOND);
    IntStream.range(0, 4).forEach(index -> subscribeToLog(nodeB, "reader-" + index, 0));
    runFor(2000);
    load.resetLatencies();

    runFor(1000);

    assertThat(load.getMaxAppendMs()).isLessThan(300);
  }

  /** Round trips take 6 to 12 ms, and no stall of these tests is long enough for a removal. */
  private BusyLogReaders startBusyLog() {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 1, 3, 2, 3_000_000, 1_000_000));
    cluster.setStorageOptions(
        new StorageOptions(16 << 20, 2_000, 1 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    cluster.setMinimumFailureTimeoutNanos(EventLoop.convertMillis(250));
    startCluster();
    return new BusyLogReaders(cluster, LOG_BYTES_PER_SECOND);
  }

  private void assertCatchUpBehindStalls(BusyLogReaders load) {
    stallInputRepeatedly(nodeC);
    List<Response> reader = subscribeToLog(nodeB, "reader", 0);
    network.setInboundBandwidth("reader", READER_BYTES_PER_SECOND);

    runFor(3000);

    assertThat(getMembers()).containsExactly(nodeA, nodeB, nodeC);
    assertThat(load.getMaxAppendMs()).isLessThan(300);
    assertThat(computeLagMs(reader)).isLessThan(200);
  }

  private void stallInputRepeatedly(SimulatedNode node) {
    long stallNanos = EventLoop.convertMillis(100);
    network.setInboundBandwidth(node.getName(), 1_000_000);
    loop.schedule(stallNanos, () -> network.setInboundBandwidth(node.getName(), 0));
    loop.schedule(2 * stallNanos, () -> stallInputRepeatedly(node));
  }

  private List<Response> subscribeToLog(SimulatedNode node, String machine, long fromOffset) {
    return new WireClient(cluster, machine)
        .sendRequest(node, id -> new Request.Subscribe(id, LOG_ID, fromOffset, Integer.MAX_VALUE));
  }

  /** Returns the time in which the load appends what {@code responses} lack. */
  private long computeLagMs(List<Response> responses) {
    long entryCount = log.getCommitOffset() - findEndOffset(responses);
    return entryCount * BusyLogReaders.PAYLOAD_BYTES * 1000 / LOG_BYTES_PER_SECOND;
  }

  private static long findEndOffset(List<Response> responses) {
    return responses.stream()
        .flatMap(response -> ((Response.Entries) response).batches().stream())
        .mapToLong(RecordBatch::getEndOffset)
        .max()
        .orElse(0);
  }

  private void appendBursts(int burstCount) {
    for (int burst = 0; burst < burstCount; burst++) {
      for (int index = 0; index < BURST_ENTRY_COUNT; index++) {
        sendEntry(
            nodeA,
            EntryFormat.encodeEntry(
                CLIENT_ID.getBytes(UTF_8), createRequestId(), new byte[PAYLOAD_BYTES]));
      }
      runFor(BURST_INTERVAL_MS);
    }
  }
}
