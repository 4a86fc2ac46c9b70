package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadResult;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.TopicNames;
import io.chainlog.simulator.archive.ArchiveWorkload;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.compaction.CompactionWorkload;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.WireClient;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** A compacted topic is archived while archivers and compactors fail, and is then restored. */
final class CompactedRestoreScenarioTest extends ArchivedScenario {
  private static final LogName LOG = new LogName(Operator.TOPIC, 0);
  private static final TopicConfig CONFIG =
      TopicConfig.createChanges(
          Map.of(
              "cleanup.policy", "compact",
              "min.compaction.lag.ms", "0",
              "max.compaction.lag.ms", "500",
              "segment.bytes", "1000",
              "segment.ms", "300"));

  /** Each compaction waits for an upload, so it must cover more than a few keys. */
  private static final long KEY_BYTES = 10_000;

  private CompactionWorkload workload;

  @Override
  @BeforeEach
  void startArchivedChain() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.startProcesses();
    operator = new Operator(cluster);
    operator.setRepairsLogs(false);
    operator.setTopicConfig(CONFIG);
    client = new WireClient(cluster, CLIENT_ID);
    waitUntil("the chains are whole", operator::areChainsWhole);
    archive = new ArchiveWorkload(cluster);
    archive.expectCompactedTopic();
    archive.startArchiving(operator);
    waitUntil("the archive is complete", archive::isComplete);
  }

  private void runWorkload(long minKeyBytes, long minTrimOffset, boolean awaitsRepairs) {
    workload = new CompactionWorkload(cluster, operator, CONFIG, "", minKeyBytes);
    log = workload.getLog();
    workload.startCompactors();
    workload.startLoad();
    runFor(3_000);
    archive.stopFaults();
    // A restore of all entries refuses a damaged last object, as it must.
    if (awaitsRepairs) {
      waitUntil("the damaged objects are replaced", archive.createProgressCondition());
    }
    waitUntil(
        "compactions have passed " + minTrimOffset, () -> log.getTrimOffset() > minTrimOffset);
    runFor(loop.getRandom().nextInt(2_000));
    archive.stopArchiving();
    runFor(loop.getRandom().nextInt(1_000));
    workload.stopLoad();
    workload.close();
  }

  @RepeatedTest(SEED_COUNT)
  void restoresTheLatestArchivedEntryOfEachKey() {
    runWorkload(KEY_BYTES, 400, /* awaitsRepairs= */ true);
    restoreAndCheck(Long.MAX_VALUE);
  }

  /** A compaction then covers as few as two keys, and the next one follows at once. */
  @RepeatedTest(SEED_COUNT)
  void restoresBetweenPartialCompactions() {
    runWorkload(100, 400, /* awaitsRepairs= */ true);
    restoreAndCheck(Long.MAX_VALUE);
  }

  @RepeatedTest(SEED_COUNT)
  void compactsWhileTheStoreAndTheArchiversFail() {
    archive.stopDamagingObjects();
    workload = new CompactionWorkload(cluster, operator, CONFIG, "", KEY_BYTES);
    log = workload.getLog();
    workload.startCompactors();
    workload.startLoad();

    waitUntil("compactions have passed 400", () -> log.getTrimOffset() > 400);

    workload.stopLoad();
    workload.close();
  }

  @RepeatedTest(SEED_COUNT)
  void restoresTheKeysOfAnEarlierTime() {
    runWorkload(KEY_BYTES, 400, /* awaitsRepairs= */ false);
    restoreAndCheck(log.getEntry(loop.getRandom().nextInt(50, 400)).batch().getTimestampMs());
  }

  @RepeatedTest(3)
  void restoresAnEarlierTimeDespiteADamagedLastSnapshotObject() {
    runWorkload(KEY_BYTES, 400, /* awaitsRepairs= */ false);
    MemoryObjectStore store = cluster.getBucket().getStore();
    String directory = "topics/%s/".formatted(TopicNames.formatSnapshotTopic(Operator.TOPIC));
    String key =
        store.listKeys(directory, "", Integer.MAX_VALUE).stream()
            .filter(name -> name.contains("/entries/"))
            .min(Comparator.comparing(name -> name.substring(name.indexOf("/entries/"))))
            .orElseThrow();
    store.createObject(key, List.of(Arrays.copyOf(store.deleteObject(key), 10)));

    restoreAndCheck(log.getEntry(50).batch().getTimestampMs());
  }

  private void restoreAndCheck(long untilMs) {
    runFor(500);
    ReferenceLog snapshots = cluster.getChecker().getLog(cluster.getChains().getLast().logId());
    snapshots.recordLossOfReplicas(new OffsetRange(0, snapshots.getCommitOffset()));
    AdminRequest restore = destroyCluster(untilMs);
    long endOffset = log.getCommitOffset();
    assertThat(sendAdminRequest(restore)).isInstanceOf(AdminResponse.Result.class);
    waitUntil(
        "the chains are whole",
        () -> log.getCommitOffset() > endOffset && operator.areChainsWhole());
    ClientCore reader =
        new ClientMachine(cluster, "reader", ClientOptions.UNLIMITED_TIMEOUT)
            .createClient("reader");
    assertLatestEntries(reader, endOffset);

    assertThat(sendAdminRequest(archive.resumeArchive())).isInstanceOf(AdminResponse.Result.class);
    workload = new CompactionWorkload(cluster, operator, CONFIG, "restored-", KEY_BYTES);
    workload.startCompactors();
    for (int index = 0; index < 2; index++) {
      appendEntry(createRequestId());
    }
    waitUntil("a compaction has passed the gap", () -> log.getTrimOffset() > endOffset);
    assertLatestEntries(reader, endOffset);
    waitUntil("the archive is complete", archive::isComplete);
    workload.close();
  }

  /** Reads up to the lost end, which must be the first loss and precede every later entry. */
  private void assertLatestEntries(ClientCore reader, long endOffset) {
    var offsetsByKey = new HashMap<Object, Long>();
    for (long offset = 0; offset < endOffset; ) {
      CompletableFuture<ReadResult> result =
          reader.getCompactedReader().readEntries(LOG, offset, 100);
      waitUntil("the read has ended", result::isDone);
      for (LogEntry entry : result.join().entries()) {
        offsetsByKey.put(identifyKey(entry), entry.getOffset());
        offset = entry.getOffset() + 1;
      }
    }
    var expected = new HashMap<Object, Long>();
    log.getEntries().stream()
        .filter(entry -> entry.offset() < endOffset)
        .map(entry -> new LogEntry(entry.batch(), entry.entryIndex(), entry.offset()))
        .forEach(entry -> expected.put(identifyKey(entry), entry.getOffset()));
    assertThat(offsetsByKey).isEqualTo(expected);
  }

  /** An entry without a key is never replaced. */
  private static Object identifyKey(LogEntry entry) {
    return entry.getKey() == null ? entry.getOffset() : ByteBuffer.wrap(entry.getKey());
  }
}
