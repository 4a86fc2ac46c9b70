package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.testkit.ExpectedFailure;
import java.util.LinkedHashMap;
import org.junit.jupiter.api.RepeatedTest;

/** A deletion relies on confirmations that were true when the members sent them. */
class DeletionWindowScenarioTest extends Scenario {
  @RepeatedTest(1)
  @ExpectedFailure(bug = "deletion-window", message = "the last replica")
  void keepsSurplusReplicaIfMembersLoseTheirDisksWhileTheirConfirmationsAreInTransit() {
    startChain(3);
    cluster.addNode();
    operator.sendRequest(new AdminRequest.DrainNode(nodeC.getName(), false));
    waitUntil("C is ordered to delete", () -> !getChain().repairs().deletions().isEmpty());
    var reports = new LinkedHashMap<NodeIdentity, PeerMessage>();
    network.dropMessages(
        (from, to, message) -> {
          if (to.equals(nodeC.getName()) && message instanceof PeerMessage.RangeReport report) {
            reports.put(cluster.getNode(from).getProcess().getIdentity(), report);
            return true;
          }
          return false;
        });
    waitUntil("all members have confirmed", () -> reports.size() == getMembers().size());
    getMembers().forEach(SimulatedNode::destroyMachine);

    NodeProcess process = nodeC.getProcess();
    process.submitTask(() -> reports.forEach(process.getCore()::handlePeerMessage));
    // The checker would fail at the removal of the files, which follows a checkpoint.
    loop.runUntil(() -> getReplica(nodeC) == null, EventLoop.convertMillis(2_000));

    assertThat(getReplica(nodeC)).as("the last replica").isNotNull();
  }
}
