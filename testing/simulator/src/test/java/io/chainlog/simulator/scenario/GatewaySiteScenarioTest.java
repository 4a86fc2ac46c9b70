package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

class GatewaySiteScenarioTest extends GatewayScenario {
  private final List<String> subscribedNodes = new ArrayList<>();

  @RepeatedTest(3)
  void readsInItsOwnSiteUntilThatMemberFails() {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 1, 3, 2, 1_000_000, 1_000_000));
    cluster.setSites(List.of("east", "west", "north"));
    startCluster();
    startGateways(1);
    appendEntries(3);
    // The first read opens the links for reads.
    subscribeAtGateway();
    runFor(100);
    network.blockMessages(
        (_, to, message) -> {
          if (message instanceof Request.Subscribe && SimulatedCluster.isNode(to)) {
            subscribedNodes.add(to);
          }
          return false;
        });

    for (int count = 0; count < 8; count++) {
      subscribeAtGateway();
    }
    assertThat(subscribedNodes)
        .hasSize(8)
        .extracting(cluster::getSite)
        .containsOnly(gateway.getSiteLabel());

    cluster.getNode(subscribedNodes.getFirst()).crashProcess();
    subscribeAtGateway();
    assertThat(cluster.getSite(subscribedNodes.getLast())).isNotEqualTo(gateway.getSiteLabel());
  }

  private void subscribeAtGateway() {
    List<Response> responses =
        client.sendRequest(gateway.getName(), id -> new Request.Subscribe(id, LOG_ID, 0, 1 << 20));
    assertThat(waitForResponse(responses)).isInstanceOf(Response.Entries.class);
  }
}
