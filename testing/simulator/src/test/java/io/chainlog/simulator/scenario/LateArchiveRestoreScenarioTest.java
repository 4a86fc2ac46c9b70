package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.testkit.ExpectedFailure;
import org.junit.jupiter.api.RepeatedTest;

/** A log is restored whose first entries were trimmed before it had an archive. */
class LateArchiveRestoreScenarioTest extends ArchivedScenario {
  private static final long HIGHEST_REQUEST_ID = 1_000_000;

  @RepeatedTest(3)
  void refusesARetryBelowTheHighestArchivedId() {
    restoreCluster();

    assertThat(sendRetry(1)).asString().contains("REQUEST_UNDECIDABLE");
  }

  @RepeatedTest(3)
  @ExpectedFailure(bug = "ids-before-archive", message = "response to the retry")
  void refusesARetryAboveTheHighestArchivedId() {
    restoreCluster();

    assertThat(sendRetry(HIGHEST_REQUEST_ID))
        .as("response to the retry")
        .isInstanceOf(Response.Refused.class);
  }

  /** The invariants allow no trim without an archive, so an empty one replaces the first. */
  private void restoreCluster() {
    appendEntry(HIGHEST_REQUEST_ID);
    archiveAndTrim(3);
    runFor(100);
    log.recordExpiry(getChain().trimOffset());
    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "", false, false));
    runFor(2_000);
    deleteDirectory("");
    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "s3://simulated", false, false));
    archiveEntries(5);
    // The invariants would otherwise report the open bug before a test's assertion.
    log.recordLostRequestIds(log.getExpiredOffset());
    assertThat(sendAdminRequest(destroyCluster(Long.MAX_VALUE)))
        .isInstanceOf(AdminResponse.Result.class);
    appendEntries(1);
    waitUntil("the chain is whole", operator::areChainsWhole);
  }

  private Response sendRetry(long requestId) {
    return waitForResponse(sendAppend(getMembers().getFirst(), requestId));
  }
}
