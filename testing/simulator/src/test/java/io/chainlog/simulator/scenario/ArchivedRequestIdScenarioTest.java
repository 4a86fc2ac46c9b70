package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.format.IdSummary;
import io.chainlog.archive.format.ObjectFooter;
import io.chainlog.archive.read.ArchiveScanner;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** The replicas lose the request ids of trimmed entries that no archive can supply. */
class ArchivedRequestIdScenarioTest extends ArchivedScenario {
  @RepeatedTest(SEED_COUNT)
  void readsARequestOnceAfterTheSameArchiveIsSetAgain() {
    archiveAndTrim(10);
    long trimOffset = getChain().trimOffset();
    log.setServedFromArchive(false);
    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "", false, false));
    loseTrimmedRequestIds();
    assertThat(acceptLoss(true)).asString().contains("can be appended again");
    assertThat(acceptLoss(false)).isInstanceOf(AdminResponse.Result.class);
    log.recordLostRequestIds(trimOffset);
    assertThat(appendEntry(5)).isGreaterThan(trimOffset);

    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "s3://simulated", false, false));
    waitUntil("the archive is complete", archive::isComplete);

    var gaps = new ArrayList<OffsetRange>();
    assertThat(scanRequestIds(gaps)).containsExactly(trimOffset, 5L);
    assertThat(gaps).containsExactly(new OffsetRange(0, trimOffset));
  }

  @RepeatedTest(3)
  void recoversTheIdsFromBeforeTheSameArchiveWasSetAgain() {
    archiveAndTrim(10);
    log.setServedFromArchive(false);
    for (String url : List.of("", "s3://simulated")) {
      sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, url, false, false));
    }
    archiveEntries(3);
    long commitOffset = log.getCommitOffset();

    loseTrimmedRequestIds();

    waitUntil("the chain is whole", operator::areChainsWhole);
    assertThat(waitForResponse(sendAppend(getMembers().getFirst(), 5)))
        .asString()
        .contains("REQUEST_EXPIRED");
    assertThat(log.getCommitOffset()).isEqualTo(commitOffset);
  }

  @RepeatedTest(SEED_COUNT)
  void readsARequestOnceAfterItsObjectIsRepaired() {
    // A retry of an id below the client's highest known one would be refused.
    long requestId = 1_000_000;
    long offset = appendEntry(requestId);
    archiveEntries(10);
    archiveAndTrim(10);
    // The invariant checks the trim against the intact archive.
    runFor(100);
    long trimOffset = getChain().trimOffset();
    MemoryObjectStore store = cluster.getBucket().getStore();
    String key = findObjectKey(offset);
    ObjectFooter footer = findObject(offset).getFooter();
    var lostRange = new OffsetRange(footer.getFirstOffset(), footer.getEndOffset());
    byte[] bytes = store.deleteObject(key);
    ArchivedLog history = archive.openLog(0);
    deleteDirectory(
        IdSummary.formatDirectory(history.getLocation(), history.getHistory().historyId()));
    loseTrimmedRequestIds();
    assertThat(acceptLoss(true))
        .asString()
        .contains("can be appended again", "--lost-entries " + lostRange.countEntries());
    assertThat(acceptLoss(false)).isInstanceOf(AdminResponse.Failure.class);
    assertThat(
            sendAdminRequest(
                new AdminRequest.AcceptDataLoss(
                    Operator.TOPIC, 0, Long.MAX_VALUE, lostRange.countEntries(), false)))
        .isInstanceOf(AdminResponse.Result.class);
    log.recordLostRequestIds(trimOffset);
    assertThat(appendEntry(requestId)).isGreaterThan(trimOffset);

    store.createObject(key, List.of(bytes));
    waitUntil("the archive is complete", archive::isComplete);

    var gaps = new ArrayList<OffsetRange>();
    assertThat(scanRequestIds(gaps)).as("archived request ids").containsOnlyOnce(requestId);
    assertThat(gaps).containsExactly(lostRange);
    for (SimulatedNode node : getMembers()) {
      assertThat(
              waitForResponse(
                  client.sendRequest(node, id -> new Request.Read(id, LOG_ID, offset, 1, 1))))
          .isInstanceOf(Response.Refused.class);
    }
  }

  /** Reads the present history, and adds its gaps to {@code gaps}. */
  private List<Long> scanRequestIds(List<OffsetRange> gaps) {
    var requestIds = new ArrayList<Long>();
    var visitor =
        new ArchiveScanner.Visitor() {
          @Override
          public boolean visitEntry(LogEntry entry) {
            return requestIds.add(entry.getRequestId());
          }

          @Override
          public void visitGap(long fromOffset, long toOffset) {
            gaps.add(new OffsetRange(fromOffset, toOffset));
          }
        };
    new ArchiveScanner(archive.openLog(0), ScanRange.ALL, visitor, Runnable::run).scanEntries();
    return requestIds;
  }

  /** Leaves only a member that has copied the entries, but not the ids of the trimmed ones. */
  private void loseTrimmedRequestIds() {
    nodeC.crashProcess();
    SimulatedNode nodeD = cluster.addNode();
    dropMessagesTo(nodeD, PeerMessage.ClientPageReply.class);
    waitUntil("D is a member", () -> isListedAs(nodeD, ChainMember.State.SYNCING));
    runFor(2_000);
    for (SimulatedNode node : List.of(nodeA, nodeB, nodeC)) {
      node.wipeDisk();
      node.startProcess();
      client.closeConnection(node);
    }
    runFor(100);
    network.healNetwork();
    runFor(8_000);
  }

  private AdminResponse acceptLoss(boolean isPreview) {
    return sendAdminRequest(
        new AdminRequest.AcceptDataLoss(Operator.TOPIC, 0, Long.MAX_VALUE, 0, isPreview));
  }
}
