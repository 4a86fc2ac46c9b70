package io.chainlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.protocol.ExpiringClientIds;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.TestBatches.Entry;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@link RequestIndex} of a store whose client cache has room for about 60 clients. */
final class ClientIndexTest {
  private static final StorageOptions OPTIONS =
      new StorageOptions(256 << 10, 100, 1, 2000, 8 << 10, 1, 1);
  private static final LookupResult ABSENT = new LookupResult.Absent();
  private static final LookupResult EXPIRED = new LookupResult.Expired();

  private final StoreFixture fixture = new StoreFixture(1, OPTIONS);
  private final StoreFixture joiner = new StoreFixture(2, OPTIONS);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void expiresExactlyTheTrimmedIdsOfEveryKind(long seed) {
    var random = new Random(seed);
    var committed = new LinkedHashSet<Entry>();
    for (int count = 0; count < 6000; count++) {
      Entry entry = drawEntry(random, count);
      boolean isNew =
          isNewRequest(entry.clientId(), entry.requestId())
              || findRequest(fixture, entry.clientId(), entry.requestId()).equals(ABSENT);
      assertThat(isNew).as("%s is new", entry).isEqualTo(committed.add(entry));
      if (isNew) {
        commitEntries(List.of(entry));
      }
    }
    trimAll(fixture);
    fixture.runFor(3000);
    fixture.losePowerAndRestart();
    joinLog();
    importIds(/* exact= */ false);
    importIds(/* exact= */ true);
    trimAll(joiner);

    for (StoreFixture store : List.of(fixture, joiner)) {
      for (Entry entry : committed) {
        var neighbour = new Entry(entry.clientId(), entry.requestId() ^ 1, 0);
        assertThat(findRequest(store, entry.clientId(), entry.requestId())).isEqualTo(EXPIRED);
        assertThat(findRequest(store, entry.clientId(), neighbour.requestId()))
            .isEqualTo(committed.contains(neighbour) ? EXPIRED : ABSENT);
      }
    }
  }

  @Test
  void findsEveryClientAfterItLeftTheCache() {
    int clientCount = 20_000;
    String prefix = "c".repeat(240);
    for (int first = 0; first < clientCount; first += 500) {
      var entries = new ArrayList<Entry>();
      for (int client = first; client < first + 500; client++) {
        entries.add(new Entry(prefix + client, client, 0));
      }
      commitEntries(entries);
      fixture.runFor(100);
    }
    trimAll(fixture);

    assertThat(isNewRequest(prefix + 0, 1)).as("the first client is cached").isFalse();
    assertThat(fixture.listFiles(".ids")).hasSizeLessThan(20);
    for (int client = 0; client < clientCount; client += 7) {
      assertThat(fixture.findHighestRequestId(getLog(fixture), prefix + client)).hasValue(client);
      assertThat(findRequest(fixture, prefix + client, client)).isEqualTo(EXPIRED);
    }
    assertThat(fixture.findHighestRequestId(getLog(fixture), prefix)).hasValue(-1);
  }

  @Test
  void decidesNewClientsFromMemoryAfterOthersHaveLeftTheCache() {
    int clientCount = 1000;
    for (int client = 0; client < clientCount; client++) {
      commitEntries(List.of(new Entry("old" + client, 5, 0)));
      fixture.runFor(10);
    }

    assertThat(isNewRequest("old0", 6)).as("the first client is cached").isFalse();
    assertThat(IntStream.range(0, clientCount))
        .noneMatch(client -> isNewRequest("old" + client, 5));
    assertThat(IntStream.range(0, clientCount).filter(client -> isNewRequest("new" + client, 5)))
        .hasSizeGreaterThan(clientCount * 95 / 100);
  }

  /** A follower commits without lookups, so only its syncs can slow the chain. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delaysSyncsUntilALateCheckpointFreesMemory(boolean usesNewClients) {
    fixture.appendUpTo(getLog(fixture), 0);
    fixture.runFor(3000);
    fixture.checkpointDurationMs = 10_000;

    for (int first = 0; first < 20_000; first += 500) {
      var entries = new ArrayList<Entry>();
      for (int index = first; index < first + 500; index++) {
        entries.add(new Entry(usesNewClients ? "c" + index : "c", 2L * index, 0));
      }
      commitEntries(entries);
      fixture.syncLog(getLog(fixture));
    }

    assertThat(fixture.scheduler.getWallClockMillis()).isGreaterThan(fixture.checkpointDurationMs);
  }

  @Test
  void decidesSeveralRisingSeriesBelowTheHighestIdFromMemory() {
    commitId(Long.MAX_VALUE);
    commitId((1L << 40) + 3000);
    fixture.runFor(3000);
    fixture.restartProcess();
    List<Long> firstIds = List.of(1L << 40, 1L << 50, 1L << 45);
    for (long firstId : firstIds) {
      assertThat(findRequest(fixture, "c", firstId)).isEqualTo(ABSENT);
      commitId(firstId);
    }

    for (long step = 3; step < 3000; step += 3) {
      for (long firstId : firstIds) {
        assertThat(isNewRequest("c", firstId + step)).isTrue();
        assertThat(getLog(fixture).isLatestRequest(new byte[] {'c'}, 0, 1, firstId + step - 3))
            .isTrue();
        commitId(firstId + step);
      }
      fixture.runFor(1);
    }
    assertThat(isNewRequest("c", (1L << 40) + 3000)).isFalse();
  }

  @Test
  void loadsCacheRowsOnCommitWithoutAnyLookup() {
    commitId(1000);
    fixture.runFor(3000);
    fixture.restartProcess();
    assertThat(isNewRequest("c", 1001)).isFalse();

    for (long requestId = 0; requestId < 20; requestId++) {
      commitId(requestId);
      fixture.runFor(100);
    }

    assertThat(isNewRequest("c", 20)).isTrue();
    assertThat(isNewRequest("c", 1000)).isFalse();
    assertThat(isNewRequest("c", 1001)).isTrue();
  }

  @Test
  void findsNoIdOfADeletedReplica() {
    commitId(5);
    fixture.runFor(3000);
    fixture.store.deleteLog(1);
    fixture.runFor(3000);
    fixture.restartProcess();

    assertThat(findRequest(fixture, "c", 5)).isEqualTo(ABSENT);
  }

  @Test
  void decidesMoreIdsAfterEachImport() {
    commitId(2);
    commitId(4);
    joinLog();
    assertThat(getLog(joiner).hasHighestRequestIds()).isFalse();
    assertThat(findRequest(joiner, "c", 5)).isInstanceOf(LookupResult.Undetermined.class);

    importIds(/* exact= */ false);
    assertThat(getLog(joiner).hasHighestRequestIds()).isTrue();
    assertThat(findRequest(joiner, "c", 5)).isEqualTo(ABSENT);
    assertThat(findRequest(joiner, "c", 3)).isInstanceOf(LookupResult.Undetermined.class);

    importIds(/* exact= */ true);
    assertThat(findRequest(joiner, "c", 3)).isEqualTo(ABSENT);
    assertThat(findRequest(joiner, "c", 2)).isInstanceOf(LookupResult.Undetermined.class);
  }

  @Test
  void rejectsPageOfAnotherHistory() {
    commitId(2);
    joinLog();
    fixture.store.deleteLog(1);
    getLog(fixture).appendBatch(RecordBatch.createMarker(2, 0));
    commitId(1);
    RequestIndex.ClientImport clientImport = getLog(joiner).startClientImport(/* exact= */ false);
    ClientPage page =
        fixture.awaitResult(
            done -> getLog(fixture).exportClientPage(clientImport.getNextRequest(), done));

    assertThat(page.ranges()).isNotEmpty();
    assertThat(joiner.<Boolean>awaitResult(done -> clientImport.importPage(page, done))).isFalse();
  }

  @Test
  void reportsIdsOfAbandonedRangeAsUndecidable() {
    commitId(2);
    commitId(4);
    joinLog();
    importIds(/* exact= */ false);
    trimAll(joiner);
    getLog(joiner).appendBatch(TestBatches.createBatch(1, 2, List.of(new Entry("c", 9, 0))));
    getLog(joiner).commitTo(3);

    getLog(joiner).abandonRequestIds(0, 2);
    joiner.runUntil(getLog(joiner)::hasDeduplicationState);
    joiner.losePowerAndRestart();

    assertThat(findRequest(joiner, "c", 2)).isEqualTo(new LookupResult.Undecidable());
    assertThat(findRequest(joiner, "c", 3)).isEqualTo(new LookupResult.Undecidable());
    assertThat(findRequest(joiner, "c", 5)).isEqualTo(ABSENT);
  }

  @Test
  @ExpectedFailure(bug = "retry-after-total-loss", message = "an id of which no copy is left")
  void recognizesRetryAfterEveryCopyOfItsIdIsLost() {
    commitId(2);
    joinLog();
    trimAll(joiner);

    getLog(joiner).abandonRequestIds(0, 1);
    joiner.runUntil(getLog(joiner)::hasDeduplicationState);

    assertThat(findRequest(joiner, "c", 2))
        .as("an id of which no copy is left")
        .isNotEqualTo(ABSENT);
  }

  @Test
  @ExpectedFailure(bug = "unbounded-checkpoints-and-ids", message = "the index of an empty log")
  void releasesTheSpaceOfTrimmedClients() throws IOException {
    for (int index = 0; index < 2000; index++) {
      commitEntries(List.of(new Entry("client-" + index, 0, 0)));
      fixture.runFor(10);
    }
    trimAll(fixture);
    fixture.runFor(60_000);

    long indexBytes = 0;
    for (String name : fixture.listFiles(".ids")) {
      indexBytes += fixture.disk.getFileSize(name);
    }
    assertThat(indexBytes).as("the index of an empty log").isLessThan(32 << 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.RELEASE_1_1, ClusterVersion.RELEASE_1_2})
  void forgetsClientIdsADayAfterTheirExpiry(int clusterVersion) {
    fixture.store.raiseClusterVersion(clusterVersion);
    Instant now = Instant.parse("2027-03-01T00:00:00Z");
    String expired = ExpiringClientIds.formatClientId("a", now.minus(Duration.ofHours(25)));
    String recent = ExpiringClientIds.formatClientId("b", now.minus(Duration.ofHours(23)));
    commitEntries(List.of(new Entry(expired, 5, 0), new Entry(recent, 5, 0), new Entry("c", 5, 0)));
    trimAll(fixture);
    getLog(fixture).raiseLastTimestamp(now.toEpochMilli());

    for (int index = 0; index < 2000; index++) {
      commitEntries(List.of(new Entry("client-" + index, 0, 0)));
      fixture.runFor(10);
    }
    fixture.runFor(60_000);
    fixture.restartProcess();

    assertThat(findRequest(fixture, expired, 5))
        .isEqualTo(clusterVersion == ClusterVersion.RELEASE_1_2 ? ABSENT : EXPIRED);
    assertThat(findRequest(fixture, recent, 5)).isEqualTo(EXPIRED);
    assertThat(findRequest(fixture, "c", 5)).isEqualTo(EXPIRED);
  }

  @Test
  void keepsHeldEntriesAfterTheOnlyCopyOfTrimmedIdsIsLost() {
    fixture.appendUpTo(getLog(fixture), 30);
    getLog(fixture).commitTo(30);
    getLog(fixture).trimTo(10);
    fixture.runFor(3000);
    fixture.listFiles(".ids").forEach(fixture.disk::deleteFile);
    fixture.listFiles(".ids.mirror").forEach(fixture.disk::deleteFile);
    fixture.restartProcess();
    fixture.runFor(3000);
    assertThat(fixture.readFrom(getLog(fixture), 10)).hasSize(20);
    assertThat(getLog(fixture).hasHighestRequestIds()).isFalse();

    getLog(fixture).abandonRequestIds(0, 10);
    fixture.runUntil(getLog(fixture)::hasDeduplicationState);

    assertThat(findRequest(fixture, "c", 20)).isInstanceOf(LookupResult.Found.class);
    assertThat(findRequest(fixture, "c", 21)).isEqualTo(ABSENT);
  }

  private static Entry drawEntry(Random random, int count) {
    int kind = random.nextInt(6);
    long requestId =
        switch (kind) {
          case 0 -> count / 12;
          case 1 -> count;
          case 2 -> random.nextInt(1500);
          case 3 -> random.nextLong(Long.MAX_VALUE);
          case 4 -> ((long) random.nextInt(6) << 50) + count / 20;
          default -> Long.MAX_VALUE - random.nextInt(50);
        };
    return new Entry(kind + "-" + random.nextInt(random.nextInt(10) == 0 ? 40 : 1), requestId, 0);
  }

  private static LogStore getLog(StoreFixture store) {
    return store.store.openLog(1);
  }

  private static LookupResult findRequest(StoreFixture store, String clientId, long requestId) {
    return store.findRequest(getLog(store), clientId, requestId);
  }

  private static void trimAll(StoreFixture store) {
    LogStore log = getLog(store);
    log.trimTo(log.getCommitOffset());
    store.runUntil(() -> log.getStartOffset() == log.getCommitOffset());
  }

  private boolean isNewRequest(String clientId, long requestId) {
    return getLog(fixture).isNewRequest(clientId.getBytes(UTF_8), 0, clientId.length(), requestId);
  }

  private void commitId(long requestId) {
    commitEntries(List.of(new Entry("c", requestId, 0)));
  }

  private void commitEntries(List<Entry> entries) {
    LogStore log = getLog(fixture);
    fixture.appendUpTo(log, 0);
    log.appendBatch(
        TestBatches.createBatch(log.getEndPosition().epoch(), log.getEndOffset(), entries));
    log.commitTo(log.getEndOffset());
  }

  private void joinLog() {
    getLog(joiner).skipTo(getLog(fixture).getEpochHistory(), getLog(fixture).getCommitOffset());
  }

  private void importIds(boolean exact) {
    joiner.importRequestIds(getLog(joiner), exact, fixture, getLog(fixture));
  }
}
