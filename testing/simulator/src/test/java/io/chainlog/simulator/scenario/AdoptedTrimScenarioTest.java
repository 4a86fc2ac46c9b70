package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.RepeatedTest;

/** The exact trim offset outlasts the controllers' disks. */
class AdoptedTrimScenarioTest extends Scenario {
  /**
   * The first start replays the trim from the stream, and the second reads it from a checkpoint.
   */
  @RepeatedTest(SEED_COUNT)
  void keepsATrimInsideABatchThroughPowerLossesAndAdoptions() {
    startChain(3);
    var group = new ByteArrayOutputStream();
    for (int index = 0; index < 4; index++) {
      group.writeBytes(Payloads.encodeEntry(new RequestKey(CLIENT_ID, createRequestId()), 0));
    }
    waitForResponse(
        client.sendRequest(
            nodeA,
            id -> new Request.AppendGroup(id, LOG_ID, Request.NO_REQUEST_ID, group.toByteArray())));
    runFor(1000);
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, 5, false));
    runFor(1000);
    operator.setAdoptsNodeState(true);

    for (int adoptionIndex = 0; adoptionIndex < 2; adoptionIndex++) {
      cluster.getNodes().forEach(SimulatedNode::losePower);
      cluster.getConsensus().restoreLog(0);
      assertRecovery();

      var range = (Response.OffsetRange) waitForResponse(queryOffsetRange(getMembers().getFirst()));
      assertThat(range.startOffset()).as("adoptionIndex=%d", adoptionIndex).isEqualTo(5);
    }
  }
}
