package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ExpiringClientIds;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Every member refuses an expired client id, whose requests its index may have forgotten (P2). */
class ClientIdExpiryScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void deduplicatesUntilTheExpiryAndThenRefusesEveryRequest() {
    startChain(3);
    Instant expiry = Instant.ofEpochMilli(getReplica(nodeA).getLastTimestampMs()).plusSeconds(20);
    String clientId = ExpiringClientIds.formatClientId("run", expiry);
    byte[] entry = Payloads.encodeEntry(new RequestKey(clientId, 0), 0);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(waitForResponse(sendEntry(nodeA, entry)))
          .isInstanceOfSatisfying(
              Response.Acknowledged.class, result -> assertThat(result.offset()).isEqualTo(3));
    }

    runFor(30_000);
    nodeA.crashProcess();
    waitForMembers(nodeB, nodeC);
    appendEntries(1);

    assertUndecidable(sendEntry(nodeB, entry));
    assertUndecidable(sendEntry(nodeB, Payloads.encodeEntry(new RequestKey(clientId, 1), 0)));
    assertUndecidable(
        client.sendRequest(nodeC, id -> new Request.FindRequest(id, LOG_ID, clientId, 0)));
    assertUndecidable(
        client.sendRequest(nodeC, id -> new Request.GetHighestRequestId(id, LOG_ID, clientId)));
  }

  private void assertUndecidable(List<Response> responses) {
    assertThat(waitForResponse(responses))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.REQUEST_UNDECIDABLE));
  }
}
