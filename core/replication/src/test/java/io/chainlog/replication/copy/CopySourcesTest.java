package io.chainlog.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.engine.SharedFileStore;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.testkit.ManualScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class CopySourcesTest implements PeerMessenger {
  private static final NodeIdentity HOLDER = new NodeIdentity("holder", 1, 1);
  private static final NodeIdentity HEAD = new NodeIdentity("head", 2, 1);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<PeerMessage> sentMessages = new ArrayList<>();

  /** Neither replica knows the other's last epoch, and the holder's commit offset lags. */
  @Test
  void countsCommonEpochOfHolderWhoseLastEpochTheChainNeverReceived() throws IOException {
    LogStore holderLog = createLog();
    appendEpoch(holderLog, 1, 5);
    appendEpoch(holderLog, 2, 1);
    holderLog.commitTo(1);
    LogStore headLog = createLog();
    appendEpoch(headLog, 1, 4);
    appendEpoch(headLog, 3, 2);
    headLog.commitTo(6);

    new CopySource(
            holderLog,
            this,
            scheduler,
            new WorkScheduler(scheduler, () -> 0),
            new BulkPacer(scheduler))
        .handleRangeQuery(
            HEAD, new PeerMessage.RangeQuery(0, 3, 1, headLog.getPositionAt(6)), 3, null);
    CopySources.Source source =
        new CopySources(headLog, this, scheduler, new ChainTable())
            .recordReport(HOLDER, (PeerMessage.RangeReport) sentMessages.getFirst(), 0);

    assertThat(source.ranges()).containsExactly(new OffsetRange(0, 4));
  }

  private LogStore createLog() throws IOException {
    NodeStore store =
        SharedFileStore.openStore(
            "node",
            new MemoryDirectory(),
            (_, task, completion) -> {
              scheduler.schedule(0, task);
              scheduler.schedule(0, completion);
            },
            scheduler,
            StorageOptions.DEFAULT,
            new Random(1));
    return store.openLog(0);
  }

  private static void appendEpoch(LogStore log, long epoch, int entryCount) {
    log.appendBatch(RecordBatch.createMarker(epoch, log.getEndOffset()));
    for (int index = 0; index < entryCount; index++) {
      long offset = log.getEndOffset();
      byte[] entry = EntryFormat.encodeEntry(new byte[] {'c'}, offset, new byte[0]);
      byte[] bytes =
          ByteBuffer.allocate(RecordBatch.HEADER_BYTES + entry.length)
              .put(RecordBatch.HEADER_BYTES, entry)
              .array();
      log.appendBatch(RecordBatch.sealBatch(bytes, 1, epoch, offset, 0));
    }
  }

  @Override
  public NodeIdentity getIdentity() {
    return HOLDER;
  }

  @Override
  public void sendMessage(NodeIdentity target, PeerMessage message) {
    sentMessages.add(message);
  }

  @Override
  public boolean isPeerWritable(NodeIdentity target) {
    return true;
  }
}
