package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.Payloads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.RepeatedTest;

/** Nodes serve trimmed offsets from the archive, and copy from it what no holder has. */
class ArchiveReadScenarioTest extends ArchivedScenario {
  @RepeatedTest(SEED_COUNT)
  void servesTrimmedOffsetsThroughEveryMember() {
    archiveAndTrim(40);

    for (SimulatedNode node : getMembers()) {
      assertThat(waitForResponse(queryOffsetRange(node)))
          .isInstanceOfSatisfying(
              Response.OffsetRange.class, range -> assertThat(range.startOffset()).isZero());
      assertSubscriberGetsAllEntries(node);
      assertThat(readEntry(node, 7)).isInstanceOf(Response.Entries.class);
      assertThat(queryValue(node, id -> new Request.FindRequest(id, LOG_ID, CLIENT_ID, 7)))
          .isEqualTo(7);
      long timestampMs = log.getEntry(20).batch().getTimestampMs();
      assertThat(queryValue(node, id -> new Request.FindTimestamp(id, LOG_ID, timestampMs)))
          .isBetween(1L, 20L);
      assertThat(queryValue(node, id -> new Request.FindTimestamp(id, LOG_ID, 0))).isZero();
    }
  }

  @RepeatedTest(SEED_COUNT)
  void acknowledgesALateRetryWithItsOffset() {
    archiveAndTrim(40);

    assertThat(appendEntry(5)).isEqualTo(5);
    assertThat(
            waitForResponse(
                sendEntry(nodeA, Payloads.encodeEntry(new RequestKey(CLIENT_ID, 6), 1))))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.REQUEST_ID_REUSED));
    assertThat(log.getCommitOffset()).isEqualTo(43);
  }

  @RepeatedTest(SEED_COUNT)
  void findsARequestThatOnlyTheOtherMembersHaveTrimmed() {
    archiveEntries(150);
    isolateFromControllers(nodeB);
    sendAdminRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, 150, false));
    waitUntil("the head has trimmed", () -> getReplica(nodeA).getStartOffset() == 150);
    nodeB.setDiskLatencyNanos(EventLoop.convertMillis(300));

    assertThat(queryValue(nodeB, id -> new Request.FindRequest(id, LOG_ID, CLIENT_ID, 7)))
        .isEqualTo(7);
  }

  @RepeatedTest(SEED_COUNT)
  void servesTheArchiveAfterAnAdoptionWithoutAnArchiver() {
    archiveAndTrim(40);
    archive.close();
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    waitUntil("the table is rebuilt", () -> getChain().epoch() > 1000 && operator.areChainsWhole());

    assertSubscriberGetsAllEntries(getMembers().getFirst());
  }

  @RepeatedTest(SEED_COUNT)
  void delaysOnlyColdReadsWhileTheStoreDoesNotAnswer() {
    archiveAndTrim(40);
    cluster.getBucket().setStalled(true);
    var coldReads = new ArrayList<List<Response>>();
    for (int index = 0; index < 4200; index++) {
      long offset = index % 40;
      coldReads.add(client.sendRequest(nodeB, id -> new Request.Read(id, LOG_ID, offset, 1, 1000)));
    }
    List<Response> lateRetry = sendAppend(nodeA, 5);
    runFor(500);

    // A tailing reader compares the last entry when it subscribes again.
    assertThat(readEntry(nodeB, 42)).isInstanceOf(Response.Entries.class);
    List<Response> other =
        sendEntry(nodeA, Payloads.encodeEntry(new RequestKey("other-client", 0), 0));
    runFor(500);
    assertThat(hasAcknowledgement(other)).isTrue();
    runFor(2_000);
    assertThat(coldReads)
        .allSatisfy(
            responses ->
                assertThat(responses)
                    .singleElement()
                    .asString()
                    .contains("UNAVAILABLE", "s3://simulated"));
    assertThat(lateRetry).isEmpty();
    nodeA.crashProcess();
    assertThat(appendEntry(createRequestId())).isEqualTo(44);

    cluster.getBucket().setStalled(false);
    assertThat(appendEntry(5)).isEqualTo(5);
    assertSubscriberGetsAllEntries(nodeB);
  }

  @RepeatedTest(SEED_COUNT)
  void namesAMissingObjectAndServesTheOthers() {
    archiveEntries(10);
    archiveEntries(10);
    archiveAndTrim(10);
    archive.close();
    String key = findObjectKey(13);
    byte[] bytes = cluster.getBucket().getStore().deleteObject(key);
    log.setServedFromArchive(false);

    assertThat(readEntry(nodeB, 13)).asString().contains("ARCHIVE_CORRUPT", key + " is missing");
    List<Response> pushes = subscribeFromStart(nodeB);
    waitUntil(
        "the subscription has failed",
        () -> !pushes.isEmpty() && pushes.getLast() instanceof Response.Refused);
    assertThat(pushes.getLast()).asString().contains("ARCHIVE_CORRUPT", key);
    assertThat(countEntries(pushes)).isEqualTo(13);
    assertThat(readEntry(nodeB, 23)).isInstanceOf(Response.Entries.class);
    assertThat(appendEntry(5)).isEqualTo(5);
    assertThat(
            waitForResponse(
                client.sendRequest(
                    nodeA, id -> new Request.FindRequest(id, LOG_ID, CLIENT_ID, 13))))
        .asString()
        .contains("UNAVAILABLE", key + " is missing");
    List<Response> retry = sendAppend(nodeA, 13);
    runFor(1_000);
    assertThat(retry).isEmpty();

    cluster.getBucket().getStore().createObject(key, List.of(bytes));
    assertThat(appendEntry(13)).isEqualTo(13);
  }

  @RepeatedTest(SEED_COUNT)
  void refillsARangeThatEveryReplicaHasLost() {
    archiveEntries(40);
    cluster.getBucket().setStalled(true);
    discardEverywhere(new OffsetRange(5, 30));
    runFor(5_000);
    assertThat(acceptLostRanges()).asString().contains("does not wait for data");

    cluster.getBucket().setStalled(false);
    assertRecovery();
    assertThat(log.getLostRanges()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void givesUpOnlyTheOffsetsOfADamagedObject() {
    archiveEntries(10);
    archiveEntries(10);
    archiveEntries(10);
    archive.close();
    var lost = new OffsetRange(13, findObject(13).getEnd().offset());
    MemoryObjectStore store = cluster.getBucket().getStore();
    String key = findObjectKey(13);
    byte[] bytes = store.deleteObject(key);
    bytes[20] ^= 1;
    store.createObject(key, List.of(bytes));
    log.recordDestruction(List.of(lost));

    discardEverywhere(new OffsetRange(5, 30));

    waitUntil(
        "status names the range",
        () ->
            operator
                .getLogs()
                .getFirst()
                .waitReason()
                .contains("offsets " + OffsetRanges.formatRanges(List.of(lost))));
    assertThat(acceptLostRanges()).isInstanceOf(AdminResponse.Result.class);
    assertRecovery();
    assertThat(log.getLostRanges()).containsExactly(lost);
    assertThat(waitForResponse(sendAppend(getMembers().getFirst(), 13)))
        .asString()
        .contains("REQUEST_EXPIRED");
  }

  private void discardEverywhere(OffsetRange range) {
    log.recordLossOfReplicas(range);
    for (SimulatedNode node : getMembers()) {
      node.getProcess().submitTask(() -> getReplica(node).discardRange(range));
    }
    runFor(10);
  }

  private AdminResponse acceptLostRanges() {
    return sendAdminRequest(
        new AdminRequest.AcceptDataLoss(Operator.TOPIC, 0, Long.MAX_VALUE, Long.MAX_VALUE, false));
  }

  private Response readEntry(SimulatedNode node, long offset) {
    return waitForResponse(
        client.sendRequest(node, id -> new Request.Read(id, LOG_ID, offset, 1, 1000)));
  }

  private long queryValue(SimulatedNode node, IntFunction<Request> request) {
    return ((Response.QueryResult) waitForResponse(client.sendRequest(node, request))).value();
  }
}
