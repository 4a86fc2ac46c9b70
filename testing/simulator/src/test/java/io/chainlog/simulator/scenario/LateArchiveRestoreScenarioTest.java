package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** A log is restored whose first entries were trimmed before it had an archive. */
class LateArchiveRestoreScenarioTest extends ArchivedScenario {
  private static final long HIGHEST_REQUEST_ID = 1_000_000;

  @RepeatedTest(3)
  void refusesARetryBelowTheHighestArchivedId() {
    restoreCluster();

    assertUndecidable(sendRetry(1));
  }

  @RepeatedTest(3)
  void refusesARetryAboveTheHighestArchivedId() {
    restoreCluster();

    assertUndecidable(sendRetry(HIGHEST_REQUEST_ID));
  }

  @RepeatedTest(SEED_COUNT)
  void refusesTheRetriesOfManyClientsAfterACrashDuringTheImport() {
    List<byte[]> entries =
        IntStream.range(0, 300)
            .mapToObj(index -> Payloads.encodeEntry(new RequestKey("truck-" + index, index), 0))
            .toList();
    entries.forEach(entry -> waitForResponse(sendEntry(nodeA, entry)));
    archiveLate();
    assertThat(listPageKeys()).hasSizeGreaterThan(2);
    long formerEpoch = getChain().epoch();
    startRestore();
    waitUntil(
        "the reference has the archived end",
        () ->
            getChain().epoch() > formerEpoch
                && !getMembers().isEmpty()
                && getReplica(getMembers().getFirst()) != null
                && getReplica(getMembers().getFirst()).getStartOffset() > 0);
    SimulatedNode reference = getMembers().getFirst();
    runFor(loop.getRandom().nextInt(1_000));
    restartNode(reference);
    awaitRestore();

    assertThat(entries)
        .allSatisfy(
            entry -> assertUndecidable(waitForResponse(sendEntry(getMembers().getFirst(), entry))));
    byte[] newEntry = Payloads.encodeEntry(new RequestKey("truck-7", 6), 0);
    assertThat(waitForResponse(sendEntry(getMembers().getFirst(), newEntry)))
        .isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(3)
  void refusesARetryIfTheArchiveHasNoEntry() {
    appendEntry(HIGHEST_REQUEST_ID);
    removeArchive();
    log.recordExpiry(log.getCommitOffset());
    sendAdminRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, log.getCommitOffset(), false));
    setArchive();
    waitUntil("the archive has a page", () -> !listPageKeys().isEmpty());
    runFor(3_000);
    startRestore();
    awaitRestore();

    assertUndecidable(sendRetry(HIGHEST_REQUEST_ID));
  }

  /** The client index had this request when the archive began. */
  @RepeatedTest(3)
  void reportsNoUnrestoredRequestAsCommitted() {
    removeArchive();
    long offset = appendEntry(HIGHEST_REQUEST_ID);
    // A checkpoint writes its id to the index.
    for (SimulatedNode node : getMembers()) {
      waitForResponse(
          client.sendRequest(
              node, id -> new Request.ListRequestIds(id, LOG_ID, offset + 1, true, new byte[0])));
    }
    setArchive();
    archiveEntries(5);
    assertThat(sendAdminRequest(destroyCluster(log.getEntry(offset).batch().getTimestampMs())))
        .isInstanceOf(AdminResponse.Result.class);
    appendEntry(HIGHEST_REQUEST_ID + 1);
    waitUntil("the chain is whole", operator::areChainsWhole);

    assertUndecidable(sendRetry(HIGHEST_REQUEST_ID));
  }

  @RepeatedTest(3)
  void appendsAnUnrestoredRequestFromAfterTheStartOfTheArchive() {
    archiveLate();
    archive.stopArchiving();
    long requestId = createRequestId();
    appendEntry(requestId);
    startRestore();
    awaitRestore();

    assertThat(appendEntry(requestId)).isEqualTo(log.getCommitOffset() - 1);
  }

  @RepeatedTest(3)
  void waitsForTheRepairOfAMissingPage() {
    archiveLate();
    String key = listPageKeys().getLast();
    byte[] bytes = cluster.getBucket().getStore().deleteObject(key);
    startRestore();
    runFor(10_000);
    assertAppendsWait();

    // The repair is a write to the archive.
    AdminRequest resumption = archive.resumeArchive();
    cluster.getBucket().getStore().createObject(key, List.of(bytes));
    awaitRestore();
    assertUndecidable(sendRetry(HIGHEST_REQUEST_ID));
    assertThat(sendAdminRequest(resumption)).isInstanceOf(AdminResponse.Result.class);
  }

  @RepeatedTest(3)
  void givesUpAMissingPageOnlyAfterAnOperatorAccepts() {
    archiveLate();
    cluster.getBucket().getStore().deleteObjects(listPageKeys());
    startRestore();
    runFor(10_000);
    assertAppendsWait();

    assertThat(sendAdminRequest(new AdminRequest.AcceptDataLoss(Operator.TOPIC, 0, 0, 0, false)))
        .asString()
        .contains("gives up 0 entries", "can be appended again");
    awaitRestore();
  }

  @RepeatedTest(3)
  void refusesAPageRequestWithAnInvalidOffsetOrKey() {
    for (Request.ListRequestIds request :
        List.of(
            new Request.ListRequestIds(0, LOG_ID, 0, true, new byte[0]),
            new Request.ListRequestIds(0, LOG_ID, 4, true, new byte[0]),
            new Request.ListRequestIds(0, LOG_ID, 3, true, new byte[20]))) {
      List<Response> responses =
          client.sendRequest(
              nodeA,
              id ->
                  new Request.ListRequestIds(
                      id, LOG_ID, request.endOffset(), true, request.resumeKey()));
      assertThat(waitForResponse(responses)).asString().contains("INVALID_ARGUMENT", "endOffset");
    }
  }

  private void restoreCluster() {
    archiveLate();
    startRestore();
    awaitRestore();
  }

  private void archiveLate() {
    appendEntry(HIGHEST_REQUEST_ID);
    removeArchive();
    setArchive();
    archiveEntries(5);
  }

  /** The invariants allow no trim without an archive, so an empty one replaces the first. */
  private void removeArchive() {
    archiveAndTrim(3);
    runFor(100);
    log.recordExpiry(getChain().trimOffset());
    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "", false, false));
    runFor(2_000);
    deleteDirectory("");
  }

  private void setArchive() {
    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "s3://simulated", false, false));
  }

  private void startRestore() {
    assertThat(sendAdminRequest(destroyCluster(Long.MAX_VALUE)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  private void awaitRestore() {
    appendEntries(1);
    waitUntil("the chain is whole", operator::areChainsWhole);
  }

  private List<String> listPageKeys() {
    return cluster.getBucket().getStore().listKeys("", "", Integer.MAX_VALUE).stream()
        .filter(key -> key.contains("/earlier-ids/"))
        .toList();
  }

  private static void assertUndecidable(Response response) {
    assertThat(response).asString().contains("REQUEST_UNDECIDABLE");
  }

  private Response sendRetry(long requestId) {
    return waitForResponse(sendAppend(getMembers().getFirst(), requestId));
  }
}
