package io.chainlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceDownlinkTest {
  private static final int LOG_COUNT = 256;
  private static final int LINK_BYTES_PER_MS = 125_000;

  /** A reader on a link of 1 Gbit/s, which subscribes to each log with the correlation id logId. */
  private static final class Reader implements ClientConnection {
    final ArrayDeque<Response.Entries> unsentResponses = new ArrayDeque<>();
    final long[] nextOffsets = new long[LOG_COUNT];
    final AppendLoad load = new AppendLoad();
    long unsentBytes;
    long maxUnsentBytes;
    long linkCreditBytes;

    @Override
    public void sendResponse(Response response) {
      var entries = (Response.Entries) response;
      unsentResponses.add(entries);
      unsentBytes += RecordBatch.countBytes(entries.batches());
      maxUnsentBytes = Math.max(maxUnsentBytes, unsentBytes);
    }

    /** Receives for a millisecond, and returns the credit for each batch. */
    void receiveResponses(GatewayCore core) {
      linkCreditBytes = unsentResponses.isEmpty() ? 0 : linkCreditBytes + LINK_BYTES_PER_MS;
      while (linkCreditBytes > 0 && !unsentResponses.isEmpty()) {
        Response.Entries entries = unsentResponses.remove();
        int logId = entries.correlationId();
        RecordBatch batch = entries.batches().getFirst();
        assertThat(batch.getFirstOffset()).isEqualTo(nextOffsets[logId]++);
        linkCreditBytes -= batch.getByteCount();
        unsentBytes -= batch.getByteCount();
        core.handleRequest(this, new Request.GrantCredit(logId, logId, batch.getByteCount()));
      }
    }

    @Override
    public boolean isWritable() {
      return unsentBytes < 1 << 20;
    }

    @Override
    public AppendLoad getAppendLoad() {
      return load;
    }

    @Override
    public void sendAcknowledgement(int correlationId, long requestId, long offset) {
      throw new AssertionError("a reader has no append");
    }

    @Override
    public DroppedAppends getDroppedAppends() {
      throw new AssertionError("a reader has no append");
    }

    @Override
    public DeclaredEpochs getDeclaredEpochs() {
      throw new AssertionError("a gateway takes no declarations");
    }
  }

  @ParameterizedTest
  @CsvSource({"500000, 6, 128000", "2000000, 3, 128000", "20000, 150, 128000", "2000, 900, 500000"})
  void boundsTheUnsentEntriesOfAReaderOfManyLogs(int batchBytes, int batchCount, int creditBytes) {
    var cluster = new ScriptedCluster(3, LOG_COUNT);
    for (int offset = 0; offset < batchCount; offset++) {
      cluster.batches.add(RecordBatch.sealBatch(new byte[batchBytes], 1, 1, offset, 0));
    }
    var reader = new Reader();
    for (int logId = 0; logId < LOG_COUNT; logId++) {
      cluster.core.handleRequest(reader, new Request.Subscribe(logId, logId, 0, creditBytes));
    }

    long linkTimeMs = (long) LOG_COUNT * batchCount * batchBytes / LINK_BYTES_PER_MS;
    for (int elapsedMs = 0; elapsedMs < linkTimeMs * 3 / 2; elapsedMs++) {
      cluster.runFor(1);
      reader.receiveResponses(cluster.core);
    }

    assertThat(reader.maxUnsentBytes).isLessThan((3 << 20) + 2L * batchBytes);
    assertThat(Arrays.stream(reader.nextOffsets).boxed()).containsOnly((long) batchCount);
    assertThat(cluster.sentBatchCount).isLessThan(LOG_COUNT * batchCount * 3 / 2);
  }
}
