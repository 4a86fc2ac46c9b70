package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ingress.IngressPolicy;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.simulator.workload.WireClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** The safety rules of forwarded appends. Every follower is an ingress. */
class RelayScenarioTest extends LoadScenario {
  private static final String DEVICE = "device";
  private static final long NONE = Request.NO_REQUEST_ID;

  /** The id of the device's one committed entry at the start of each test. */
  private static final long STORED_ID = 1;

  private WireClient device;

  @RepeatedTest(LOAD_SEED_COUNT)
  void repeatsAppendsInOrderAtTheNextHeadEvenIfThatIsTheIngress() {
    startIngresses();
    nodeA.pauseProcess();

    List<Response> atSuccessor = sendAppend(nodeB, NONE, 10);
    sendAppend(nodeC, NONE, 21);
    List<Response> atTail = sendAppend(nodeC, 21, 20);

    assertThat(waitForResponse(atSuccessor)).isInstanceOf(Response.Acknowledged.class);
    assertThat(waitForResponse(atTail)).isInstanceOf(Response.Acknowledged.class);
    assertThat(getOffset(21)).isLessThan(getOffset(20));
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void admitsNothingBehindALostMessage() {
    startIngresses();
    Network.Rule loss = dropMessagesTo(nodeA, PeerMessage.Forward.class);
    sendAppend(nodeC, NONE, 10);
    runFor(5);
    network.removeRule(loss);

    waitForResponse(sendBehindDuplicate(nodeC, 10, 11));

    assertThat(getOffset(10)).isLessThan(getOffset(11));
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void repeatsNothingBehindARefusal() {
    startIngresses();
    List<Response> refused = sendReusedId(device, nodeC);
    runUntilForwarded();
    Network.Rule loss = dropMessagesTo(nodeA, PeerMessage.Forward.class);
    List<Response> follower = sendBehindDuplicate(nodeC, STORED_ID, 11);
    assertThat(waitForResponse(refused)).isInstanceOf(Response.Refused.class);
    network.removeRule(loss);

    assertNotCommitted(follower, 11);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsTheDropStateAfterTheSessionHasEnded() {
    startIngresses();
    waitForResponse(sendReusedId(device, nodeC));

    assertNotCommitted(sendBehindDuplicate(nodeC, STORED_ID, 11), 11);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsTheDropStateOfEachConnectionApart() {
    startIngresses();
    Network.Rule delay =
        network.blockMessages((_, _, message) -> message instanceof PeerMessage.ForwardReply);
    sendReusedId(device, nodeC);
    runFor(10);
    sendAppend(new WireClient(cluster, "other"), nodeC, NONE, 5, 0);
    runFor(3);
    List<Response> follower = sendBehindDuplicate(nodeC, STORED_ID, 11);
    runFor(3);
    network.removeRule(delay);

    assertNotCommitted(follower, 11);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsTheDropStateOfAFormerHead() {
    startIngresses();
    waitForResponse(sendReusedId(device, nodeA));
    nodeA.pauseProcess();
    runLoad(500);
    nodeA.resumeProcess();
    runLoad(6_000);
    assertThat(getMembers()).endsWith(nodeA);

    assertNotCommitted(sendBehindDuplicate(nodeA, STORED_ID, 11), 11);
    assertThat(waitForResponse(sendAppend(nodeA, NONE, 12)))
        .isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void reportsTheRefusalOfARepeatedAppendAsUnknown() {
    startIngresses();
    assertThat(waitForResponse(sendAppend(nodeC, 77, 10)))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.PREDECESSOR_MISSING));
    waitForResponse(sendAppend(nodeC, NONE, 11));
    nodeA.pauseProcess();

    assertThat(waitForResponse(sendAppend(nodeC, 77, 12)))
        .isInstanceOf(Response.OutcomeUnknown.class);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void ignoresADuplicateMessageWhoseAppendItHasRefused() {
    startIngresses();
    List<PeerMessage.Forward> forwards = recordForwards();
    assertThat(waitForResponse(sendAppend(nodeC, 10, 11))).isInstanceOf(Response.Refused.class);
    PeerMessage.Forward original = forwards.getFirst();
    waitForResponse(sendAppend(nodeC, NONE, 10));
    runFor(100);

    deliverForward(nodeA, original);

    assertThat(log.findEntry(new RequestKey(DEVICE, 11))).isNull();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void ignoresALinkFromBeforeItsTerm() {
    startIngresses();
    long oldEpoch = getChain().epoch();
    nodeA.crashProcess();
    runLoad(500);
    byte[] entry = Payloads.encodeEntry(new RequestKey(DEVICE, 11), 0);
    var appends = List.of(new PeerMessage.ForwardedAppend(1, 1, NONE, entry));

    deliverForward(
        getMembers().getFirst(),
        new PeerMessage.Forward(
            LOG_ID, oldEpoch, Long.MAX_VALUE, 0, true, entry.length, appends, List.of()));

    assertThat(log.findEntry(new RequestKey(DEVICE, 11))).isNull();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void forwardsNothingThatArrivedDuringALongPause() {
    startIngresses();
    nodeC.pauseProcess();
    List<Response> late = sendAppend(nodeC, NONE, 11);
    runLoad(1_500);

    nodeC.resumeProcess();

    assertNotCommitted(late, 11);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void repeatsNoAppendThatAHeadHasHeldForLong() {
    startIngresses();
    dropRecordsFrom(nodeA);
    cluster.getConsensus().getControllers().forEach(SimulatedController::pauseProcess);
    List<Response> late = sendAppend(nodeC, NONE, 11);
    runFor(1_500);
    assertThat(late).isEmpty();

    nodeA.crashProcess();
    network.healNetwork();
    cluster.getConsensus().getControllers().forEach(SimulatedController::resumeProcess);

    assertNotCommitted(late, 11);
  }

  private void startIngresses() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.setIngressPolicy(new IngressPolicy(100, Integer.MAX_VALUE));
    startCluster();
    device = new WireClient(cluster, DEVICE);
    warmUp();
    runLoad(4_000);
    assertThat(waitForResponse(sendAppend(nodeC, NONE, STORED_ID)))
        .isInstanceOf(Response.Acknowledged.class);
  }

  private List<Response> sendAppend(SimulatedNode node, long previousRequestId, long requestId) {
    return sendAppend(device, node, previousRequestId, requestId, 0);
  }

  /** The predecessor of {@code requestId} is in the log, so only the drop state holds it back. */
  private List<Response> sendBehindDuplicate(
      SimulatedNode node, long previousRequestId, long requestId) {
    sendAppend(node, previousRequestId, STORED_ID);
    return sendAppend(node, STORED_ID, requestId);
  }

  private static List<Response> sendReusedId(WireClient sender, SimulatedNode node) {
    return sendAppend(sender, node, NONE, STORED_ID, 1);
  }

  private static List<Response> sendAppend(
      WireClient sender, SimulatedNode node, long previousRequestId, long requestId, int variant) {
    byte[] entry = Payloads.encodeEntry(new RequestKey(DEVICE, requestId), variant);
    return sender.sendRequest(node, id -> new Request.Append(id, LOG_ID, previousRequestId, entry));
  }

  /** Returns a list that receives each later message with appends. */
  private List<PeerMessage.Forward> recordForwards() {
    var forwards = new ArrayList<PeerMessage.Forward>();
    network.dropMessages(
        (_, _, message) -> {
          if (message instanceof PeerMessage.Forward forward && !forward.appends().isEmpty()) {
            forwards.add(forward);
          }
          return false;
        });
    return forwards;
  }

  private void runUntilForwarded() {
    List<PeerMessage.Forward> forwards = recordForwards();
    waitUntil("the append is forwarded", () -> !forwards.isEmpty());
  }

  private void deliverForward(SimulatedNode head, PeerMessage.Forward forward) {
    NodeProcess process = head.getProcess();
    NodeIdentity sender = nodeC.getProcess().getIdentity();
    process.submitTask(() -> process.getCore().handlePeerMessage(sender, forward));
    runLoad(100);
  }

  private long getOffset(long requestId) {
    return log.findEntry(new RequestKey(DEVICE, requestId)).offset();
  }

  private void assertNotCommitted(List<Response> responses, long requestId) {
    assertThat(waitForResponse(responses)).isNotInstanceOf(Response.Acknowledged.class);
    runLoad(2_500);
    assertThat(log.findEntry(new RequestKey(DEVICE, requestId))).isNull();
  }
}
