package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.GatewayLinkFault;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Device;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.simulator.workload.Payloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Gateways that run, but have lost some of their links. */
class GatewayLinkScenarioTest extends GatewayScenario {
  private static final int DEVICE_COUNT = 18;
  private static final int APPENDS_PER_SECOND = 60;
  private static final long MAX_WAIT_MS = 5_000;
  private static final List<String> SITES = List.of("east", "west", "north");

  private static final LogName LOG = new LogName(Operator.TOPIC, 0);

  private Fleet fleet;

  private void startFleet(int gatewayCount, List<String> sites) {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 1, 3, 2, 200_000, 1_000_000));
    cluster.setSites(sites);
    startCluster();
    startGateways(gatewayCount);
    fleet = new Fleet(cluster, DEVICE_COUNT);
    IntStream.range(0, DEVICE_COUNT).forEach(fleet::reconnectDevice);
    // The devices connect to their spares within 5 s.
    fleet.runLoad(APPENDS_PER_SECOND, 7_000);
  }

  /** Starts clients of the nodes, whose appends and polls show that the head serves someone. */
  private void startDirectClients() {
    for (int index = 0; index < 4; index++) {
      var machine =
          new ClientMachine(
              cluster, "direct" + index, Duration.ofMinutes(2), /* usesGateways= */ false);
      repeatAppend(new Device(cluster, machine, machine.getName(), 0, number -> number));
    }
    runFor(6_000);
  }

  private void repeatAppend(Device device) {
    device.submitAppend();
    loop.schedule(EventLoop.convertMillis(200), () -> repeatAppend(device));
  }

  private void assertService(long maxWaitMs) {
    IntStream.range(0, DEVICE_COUNT).forEach(fleet::submitAppend);
    assertThat(fleet.runLoad(APPENDS_PER_SECOND, maxWaitMs + 3_000).maxWaitMs())
        .isLessThanOrEqualTo(maxWaitMs);
    runFor(200);
    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 0).backlogCount()).isZero();
  }

  private Network.Rule blockLinks(GatewayLinkFault fault, SimulatedGateway faulty) {
    return network.blockMessages(
        fault.createRule(faulty.getName(), getMembers().getFirst().getName()));
  }

  private List<String> listGatewayIds() {
    return getMembers().getFirst().getProcess().getCore().getTable().getGateways().stream()
        .map(GatewayDescriptor::gatewayId)
        .toList();
  }

  private static String getFault(SimulatedGateway each) {
    return Objects.requireNonNull(each.findProcess()).getCore().getCondition().fault();
  }

  @RepeatedTest(12)
  void servesEveryDeviceAfterEachKindOfLinkFault(RepetitionInfo repetition) {
    int index = repetition.getCurrentRepetition() - 1;
    startFleet(2 + index % 2, List.of());
    startDirectClients();

    blockLinks(List.of(GatewayLinkFault.values()).get(index), gateway);

    assertService(MAX_WAIT_MS);
  }

  @RepeatedTest(4)
  void removesAGatewayWithoutNodesFromTheListUntilItHasThem(RepetitionInfo repetition) {
    startChain(3);
    startGateways(3);
    long epoch = getChain().epoch();

    Network.Rule rule =
        blockLinks(
            repetition.getCurrentRepetition() % 2 == 0
                ? GatewayLinkFault.NO_TRAFFIC_TO_NODES
                : GatewayLinkFault.NO_OUTBOUND_LINKS,
            gateway);
    runFor(2_500);

    assertThat(listGatewayIds()).hasSize(2).doesNotContain(gateway.getName());
    assertThat(getFault(gateway)).isEqualTo("reaches fewer than half of the nodes");
    runFor(10_000);
    assertThat(listGatewayIds()).hasSize(2);
    assertThat(getChain().epoch()).isEqualTo(epoch);
    assertThat(fetchWarnings())
        .containsExactly(
            "gateway gateway0 is out of service, because it reaches fewer than half of the nodes; check its links");

    network.removeRule(rule);
    runFor(1_500);
    assertThat(listGatewayIds()).hasSize(3);
    assertThat(fetchWarnings()).isEmpty();
  }

  private List<String> fetchWarnings() {
    var responses = new ArrayList<AdminResponse>();
    operator.sendRequest(new AdminRequest.GetStatus(0), responses::add);
    waitUntil("the status arrives", () -> !responses.isEmpty());
    return ((AdminResponse.Status) responses.getFirst())
        .status().warnings().stream().filter(warning -> warning.startsWith("gateway")).toList();
  }

  @RepeatedTest(1)
  void warnsOfAGatewayThatHasEndedWithoutAStopUntilItIsReplaced() {
    startChain(3);
    startGateways(2);
    cluster.getGateways().getLast().stopGracefully();
    runFor(5_000);
    assertThat(fetchWarnings()).isEmpty();

    gateway.losePower();
    runFor(4_000);
    assertThat(fetchWarnings()).singleElement().asString().contains("down", "gateway0");

    cluster.addGateway();
    runFor(1_000);
    assertThat(fetchWarnings()).isEmpty();
  }

  @RepeatedTest(1)
  void returnsNoHeadToANodeThatTheGatewaysDoNotReach() {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 6, 3, 2, 200_000, 1_000_000));
    startCluster();
    startGateways(2);
    runFor(6_000);
    SimulatedNode unreached = getMembers().getFirst();
    blockLinks(GatewayLinkFault.ONE_NODE_WITHOUT_ANY_GATEWAY, gateway);
    runFor(3_000);

    for (int elapsedMs = 0; elapsedMs < 60_000; elapsedMs += 500) {
      assertThat(cluster.getChains())
          .noneMatch(chain -> cluster.getMembers(chain).getFirst().equals(unreached));
      runFor(500);
    }
    assertThat(fetchWarnings())
        .anyMatch(
            warning ->
                warning.startsWith(
                    "gateway gateway0 does not reach the running nodes " + unreached.getName()));
  }

  @RepeatedTest(2)
  void removesAGatewayThatReachesNoMemberOfOneLog() {
    cluster = new SimulatedCluster(loop, new ClusterShape(6, 3, 3, 2, 2, 200_000, 1_000_000));
    startCluster();
    startGateways(2);

    getMembers()
        .forEach(
            member ->
                network.blockMessages(Network.matchLink(gateway.getName(), member.getName())));
    runFor(2_500);

    assertThat(listGatewayIds()).hasSize(1).doesNotContain(gateway.getName());
    assertThat(getFault(gateway)).startsWith("reaches no member of logId=");
  }

  @RepeatedTest(3)
  void findsNoFaultInAnOutageOfAllNodesOrControllers() {
    startChain(3);
    startGateways(3);

    cluster.getNodes().forEach(SimulatedNode::pauseProcess);
    assertNoFault(8_000);
    cluster.getNodes().forEach(SimulatedNode::crashProcess);
    assertNoFault(3_000);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(5_000);
    cluster.getConsensus().getControllers().forEach(SimulatedController::pauseProcess);
    assertNoFault(8_000);
    cluster.getConsensus().getControllers().forEach(SimulatedController::resumeProcess);
    assertNoFault(5_000);
  }

  private void assertNoFault(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
      runFor(50);
      assertThat(cluster.getGateways()).allMatch(each -> getFault(each).isEmpty());
    }
  }

  @RepeatedTest(3)
  void findsThatOnlyItselfLacksTheControllers() {
    startChain(3);
    startGateways(2);

    blockLinks(GatewayLinkFault.NO_TRAFFIC_FROM_CONTROLLERS, gateway);
    runFor(3_500);

    assertThat(getFault(gateway)).startsWith("has no contact with the controllers");
    assertThat(listGatewayIds()).hasSize(1).doesNotContain(gateway.getName());
  }

  /** The HTTP and Kafka ports append without the gateway's core. */
  @RepeatedTest(3)
  void movesAHeadThatOneIdleGatewayDoesNotReach() {
    startChain(3);
    startGateways(3);
    startDirectClients();
    SimulatedNode head = getMembers().getFirst();

    blockLinks(GatewayLinkFault.NO_TRAFFIC_TO_ONE_NODE, gateway);
    runFor(3_000);

    assertThat(getMembers().getFirst()).isNotEqualTo(head);
    assertThat(listGatewayIds()).hasSize(3);
  }

  /** The head reports a slow retry as its own work for as long as that client's reports count. */
  @RepeatedTest(3)
  void movesAnUnreachedHeadWhoseLastAnswerWasASlowRetry() {
    startChain(3);
    appendPastCache();
    startGateways(1);
    runFor(6_000);
    SimulatedNode head = getMembers().getFirst();
    head.stallDiskFor(EventLoop.convertMillis(30));
    assertThat(waitForResponse(sendAppend(head, /* requestId= */ 1)))
        .isInstanceOf(Response.Acknowledged.class);

    blockLinks(GatewayLinkFault.NO_TRAFFIC_TO_ONE_NODE, gateway);
    runFor(3_500);

    assertThat(getMembers().getFirst()).isNotEqualTo(head);
  }

  @RepeatedTest(2)
  void keepsAHeadThatAReturningGatewayReachesLast() {
    startChain(3);
    startGateways(3);
    runFor(6_000);
    long epoch = getChain().epoch();
    Network.Rule outage = network.blockMessages(Network.matchMachine(gateway.getName()));
    Network.Rule headLink = blockLinks(GatewayLinkFault.NO_TRAFFIC_TO_ONE_NODE, gateway);
    runFor(8_000);

    network.removeRule(outage);
    // A connect timeout and the longest backoff.
    runFor(1_500);
    network.removeRule(headLink);
    runFor(3_000);

    assertThat(getChain().epoch()).isEqualTo(epoch);
  }

  @RepeatedTest(2)
  void movesAHeadWhoseLinksFromTheGatewaysGetEverSlower() {
    startFleet(2, List.of());
    startDirectClients();
    SimulatedNode head = getMembers().getFirst();
    Network.Rule links =
        GatewayLinkFault.ONE_NODE_WITHOUT_ANY_GATEWAY.createRule("", head.getName());

    for (int delayMs = 10;
        delayMs <= 2_500 && getMembers().getFirst().equals(head);
        delayMs += 10) {
      network.delayMessages(links, EventLoop.convertMillis(delayMs));
      fleet.runLoad(10 * APPENDS_PER_SECOND, 40);
    }

    assertThat(getMembers().getFirst()).isNotEqualTo(head);
  }

  @RepeatedTest(4)
  void takesNoDeviceIntoAPartitionedSite() {
    startFleet(6, SITES);
    String site = cluster.getSite(getMembers().getLast().getName());
    List<SimulatedGateway> isolated =
        cluster.getGateways().stream().filter(each -> each.getSiteLabel().equals(site)).toList();
    List<String> names = isolated.stream().map(SimulatedGateway::getName).toList();

    network.blockMessages(
        (from, to, _) ->
            !from.startsWith("device")
                && !to.startsWith("device")
                && (names.contains(from) || cluster.getSite(from).equals(site))
                    != (names.contains(to) || cluster.getSite(to).equals(site)));

    long takeoverCount = countTakeovers(isolated);
    fleet.runLoad(APPENDS_PER_SECOND, 1_000);

    assertThat(countTakeovers(isolated)).isEqualTo(takeoverCount);
    assertService(1_500);
  }

  private static long countTakeovers(List<SimulatedGateway> gateways) {
    return gateways.stream().mapToLong(each -> each.getCounts().takeoverCount()).sum();
  }

  @RepeatedTest(2)
  void keepsEveryPairInTwoSitesDuringARebalance() {
    startFleet(3, SITES);
    network.blockMessages(
        (_, to, message) -> {
          if (to.startsWith("device") && message instanceof Response.Route answer) {
            assertThat(answer.route().addresses()).map(this::findSite).doesNotHaveDuplicates();
          }
          return false;
        });
    List<SimulatedGateway> added = List.of(cluster.addGateway(), cluster.addGateway());

    fleet.runLoad(APPENDS_PER_SECOND, 45_000);

    assertThat(added).anyMatch(each -> each.getCounts().appendCount() > 0);
  }

  private String findSite(String address) {
    return cluster.getGateways().stream()
        .filter(each -> SimulatedCluster.formatAddress(each.getName()).equals(address))
        .findAny()
        .orElseThrow()
        .getSiteLabel();
  }

  @RepeatedTest(3)
  void movesADeviceThatReachesNeitherOfItsGateways() {
    startFleet(3, List.of());

    blockLinks(GatewayLinkFault.NO_TRAFFIC_FROM_DEVICES, cluster.getGateways().get(1));
    blockLinks(GatewayLinkFault.NO_TRAFFIC_FROM_DEVICES, cluster.getGateways().get(2));

    assertService(MAX_WAIT_MS);
  }

  @RepeatedTest(2)
  void movesAReaderThatReachesNeitherOfItsGateways() {
    startChain(3);
    startGateways(3);
    List<ClientCore> readers = createClients();
    assertOffsetRanges(readers);

    blockLinks(GatewayLinkFault.NO_TRAFFIC_FROM_DEVICES, cluster.getGateways().get(1));
    blockLinks(GatewayLinkFault.NO_TRAFFIC_FROM_DEVICES, cluster.getGateways().get(2));

    assertOffsetRanges(readers);
  }

  private void assertOffsetRanges(List<ClientCore> readers) {
    var ranges = readers.stream().map(reader -> reader.getOffsetRange(LOG)).toList();
    runFor(MAX_WAIT_MS);

    assertThat(ranges).allMatch(range -> range.state() == Future.State.SUCCESS);
  }

  /** Checkpoints and Kafka's batches are groups. The gateway stays in the list. */
  @RepeatedTest(2)
  void movesAClientOfGroupsThatItsGatewayDoesNotHear() {
    startChain(3);
    startGateways(2);
    List<ClientCore> writers = createClients();
    appendGroups(writers, /* requestId= */ 0);

    blockLinks(GatewayLinkFault.NO_TRAFFIC_FROM_DEVICES, gateway);

    appendGroups(writers, /* requestId= */ 1);
  }

  private List<ClientCore> createClients() {
    return IntStream.range(0, 8)
        .mapToObj(
            index ->
                new ClientMachine(cluster, "device" + index, Duration.ofMinutes(2))
                    .createClient("device" + index))
        .toList();
  }

  private void appendGroups(List<ClientCore> writers, long requestId) {
    var offsets = new ArrayList<CompletableFuture<Long>>();
    for (int index = 0; index < writers.size(); index++) {
      byte[] group = Payloads.encodeGroup(new RequestKey("device" + index, requestId), 1);
      offsets.add(
          writers
              .get(index)
              .appendGroup(LOG, Request.NO_REQUEST_ID, Request.AppendGroup.NO_LIMIT, group, null));
    }
    runFor(MAX_WAIT_MS);
    assertThat(offsets).allMatch(offset -> offset.state() == Future.State.SUCCESS);
  }

  @RepeatedTest(1)
  void movesTheDevicesAtEachLossOfTheNodes() {
    startFleet(2, List.of());
    for (int round = 0; round < 3; round++) {
      Network.Rule rule = blockLinks(GatewayLinkFault.NO_TRAFFIC_TO_NODES, gateway);
      assertService(3_000);
      network.removeRule(rule);
      fleet.runLoad(APPENDS_PER_SECOND / 4, 25_000);
    }
  }

  @RepeatedTest(2)
  void sendsThePresentAddressesToADeviceThatReportsAFormerOne() {
    startChain(3);
    startGateways(2);
    var route =
        (Response.Route)
            waitForResponse(
                client.sendRequest(gateway.getName(), id -> new Request.GetRoute(id, LOG_ID)));
    List<Response> responses =
        client.sendRequest(
            gateway.getName(),
            id -> new Request.WatchRoute(id, LOG_ID, route.route().epoch(), 2, false));

    client.sendRequest(
        gateway.getName(), id -> new Request.ReportLateAppend(id, LOG_ID, "former:1", 20, false));

    var renewal = (Response.Route) waitForResponse(responses);
    assertThat(renewal.route().epoch()).isGreaterThan(route.route().epoch());
    assertThat(renewal.route().addresses()).isEqualTo(route.route().addresses());
  }
}
