package io.chainlog.replication.destruction;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.destruction.DataDestroyer.Alignment;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.destruction.DestructionReason;
import io.chainlog.storage.engine.SharedFileStore;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.testkit.ManualScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The replica has five entries of epoch 1, three of them committed, and epoch 2 is current. */
final class DataDestroyerTest implements NodeStore.Listener {
  private static final NodeIdentity SELF = new NodeIdentity("self", 1, 1);
  private static final NodeIdentity HEAD = new NodeIdentity("head", 2, 1);
  private static final NodeIdentity FORMER_MEMBER = new NodeIdentity("former", 3, 1);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NodeStore store;
  private final LogStore log;
  private final DataDestroyer destroyer;
  private ChainConfiguration chain = createChain(2, List.of(SELF));

  DataDestroyerTest() throws IOException {
    store =
        SharedFileStore.openStore(
            SELF.nodeId(),
            new MemoryDirectory(),
            (_, task, completion) -> {
              scheduler.schedule(0, task);
              scheduler.schedule(0, completion);
            },
            scheduler,
            StorageOptions.DEFAULT,
            new Random(1));
    store.setListener(this);
    log = createLog(5);
    log.commitTo(3);
    destroyer = new DataDestroyer(SELF, store, _ -> chain);
  }

  @Test
  void truncatesAndCountsSuffixThatDiffersFromCurrentHead() {
    assertThat(alignLog(2, HEAD)).isEqualTo(Alignment.ALIGNED);

    assertThat(log.getEndOffset()).isEqualTo(4);
    assertThat(store.getDestructionRecorder().getEntryCount(DestructionReason.CONFLICTING_HISTORY))
        .isOne();
  }

  @Test
  void truncatesNothingOnStaleEvidence() {
    assertThat(alignLog(2, FORMER_MEMBER)).isEqualTo(Alignment.STALE_SOURCE);
    chain = createChain(2, List.of());
    assertThat(alignLog(2, HEAD)).isEqualTo(Alignment.STALE_SOURCE);
    chain = createChain(3, List.of(SELF));
    assertThat(alignLog(2, HEAD)).isEqualTo(Alignment.STALE_SOURCE);

    assertThat(log.getEndOffset()).isEqualTo(5);
  }

  @Test
  void truncatesNoCommittedEntry() {
    log.commitTo(5);

    assertThat(alignLog(2, HEAD)).isEqualTo(Alignment.DIVERGED);
    assertThat(log.getEndOffset()).isEqualTo(5);
  }

  @Test
  void trimsOnlyAfterComparisonWithCurrentHistoryAndCountsOnce() {
    trimLog();
    assertThat(log.getStartOffset()).isZero();

    alignLog(2, HEAD);
    destroyer.trimLog(log);
    trimLog();
    assertThat(log.getStartOffset()).isEqualTo(2);
    assertThat(store.getDestructionRecorder().getEntryCount(DestructionReason.TRIM)).isEqualTo(2);
  }

  @Test
  void importsStartOffsetAboveTrimOffsetOnlyFromCurrentMember() {
    assertThat(destroyer.importSourceTrim(log, HEAD, 3)).isFalse();
    alignLog(2, HEAD);
    assertThat(destroyer.importSourceTrim(log, FORMER_MEMBER, 3)).isFalse();
    scheduler.advanceMillis(0);
    assertThat(log.getStartOffset()).isZero();

    assertThat(destroyer.importSourceTrim(log, HEAD, 3)).isTrue();
    scheduler.advanceMillis(0);
    assertThat(log.getStartOffset()).isEqualTo(3);
  }

  private Alignment alignLog(long epoch, NodeIdentity source) {
    return destroyer.truncateConflictingSuffix(log, epoch, source, new LogPosition(1, 4));
  }

  private void trimLog() {
    destroyer.trimLog(log);
    scheduler.advanceMillis(0);
  }

  private LogStore createLog(int entryCount) {
    LogStore created = store.openLog(0);
    created.appendBatch(RecordBatch.createMarker(1, 0));
    for (int offset = 0; offset < entryCount; offset++) {
      byte[] entry = EntryFormat.encodeEntry(new byte[] {'c'}, offset, new byte[0]);
      byte[] bytes =
          ByteBuffer.allocate(RecordBatch.HEADER_BYTES + entry.length)
              .put(RecordBatch.HEADER_BYTES, entry)
              .array();
      created.appendBatch(RecordBatch.sealBatch(bytes, 1, 1, offset, 0));
    }
    return created;
  }

  private static ChainConfiguration createChain(long epoch, List<NodeIdentity> learners) {
    return new ChainConfiguration(
        0,
        epoch,
        ChainConfiguration.Mode.RUNNING,
        List.of(new ChainMember(HEAD, ChainMember.State.SERVING)),
        learners,
        List.of(),
        /* requiresLeaseWait= */ false,
        /* trimOffset= */ 2,
        RepairOrders.NONE);
  }

  @Override
  public void handleSync() {}

  @Override
  public void handleFailure(Throwable cause) {
    throw new AssertionError(cause);
  }
}
