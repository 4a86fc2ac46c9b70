package io.chainlog.simulator.scenario;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.simulator.workload.WireClient;
import java.util.List;

/** A {@link Scenario} whose clients reach the chains only through gateways. */
abstract class GatewayScenario extends Scenario {
  SimulatedGateway gateway;

  /** Starts gateways on the running cluster, and waits until their links are ready. */
  void startGateways(int gatewayCount) {
    for (int index = 0; index < gatewayCount; index++) {
      cluster.addGateway();
    }
    gateway = cluster.getGateways().getFirst();
    waitUntil(
        "the gateways know each other",
        () -> cluster.getGateways().stream().allMatch(each -> each.isListedAmong(gatewayCount)));
    runFor(1_000);
  }

  /** Sends a linked append through {@link #gateway}. A variant above 0 has another payload. */
  List<Response> forwardAppend(WireClient device, long requestId, long previousId, int variant) {
    byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, requestId), variant);
    return device.sendRequest(
        gateway.getName(), id -> new Request.Append(id, LOG_ID, previousId, entry));
  }

  boolean isCommitted(long requestId) {
    return log.findEntry(new RequestKey(CLIENT_ID, requestId)) != null;
  }
}
