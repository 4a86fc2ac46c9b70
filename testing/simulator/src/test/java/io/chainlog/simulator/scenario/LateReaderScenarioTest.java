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
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.workload.ClientMachine;
import org.junit.jupiter.api.RepeatedTest;

/** Readers that have left the cache, while links to one slow peer are backlogged. */
class LateReaderScenarioTest extends Scenario {
  private static final int PAYLOAD_BYTES = 240_000;

  /** A burst exceeds what a socket accepts. */
  private static final int BURST_ENTRY_COUNT = 7;

  private static final long BURST_INTERVAL_MS = 210;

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
