package io.chainlog.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.SenderStatus;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.workload.ClientMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Quotas and fair queues beside a flood. All times are simulated. */
class QuotaScenarioTest extends Scenario {
  private static final int REPETITION_COUNT = 3;
  private static final int PAYLOAD_BYTES = 10_000;
  private static final int RATE = 100_000;

  private final List<AppendResult> floodResults = new ArrayList<>();

  @RepeatedTest(REPETITION_COUNT)
  void throttlesAFloodWithoutAResendOrAReportAndSparesALightClient() {
    startChain(3);
    setQuota(Quota.Subject.TOPIC, Operator.TOPIC, RATE);
    ClientMachine machine = startFlood(300);
    runFor(2000);
    long epoch = getChain().epoch();
    long controlRequestCount = machine.getControlRequestCount();
    int earlierCount = floodResults.size();

    for (int index = 0; index < 100; index++) {
      List<Response> responses = sendAppend(nodeA, createRequestId());
      runFor(100);
      assertThat(responses).singleElement().isInstanceOf(Response.Acknowledged.class);
    }

    assertThat(floodResults.size() - earlierCount).isBetween(90, 110);
    assertThat(floodResults).allMatch(AppendResult::isAcknowledged);
    assertThat(machine.getResendCount()).isZero();
    // A single slow sync may cause a report, but the 100 pauses must not.
    assertThat(machine.getControlRequestCount() - controlRequestCount).isLessThan(10);
    assertThat(getChain().epoch()).isEqualTo(epoch);
    assertThat(fetchHeaviestSenders())
        .singleElement()
        .satisfies(
            sender -> {
              assertThat(sender.clientId()).isEqualTo("flood");
              assertThat(sender.throttled()).isTrue();
              assertThat(sender.bytesPerSecond()).isBetween(RATE / 10 * 8L, RATE / 10 * 12L);
            });
  }

  @RepeatedTest(REPETITION_COUNT)
  void appliesAQuotaAtTheNextHeadUntilItIsRemoved() {
    startChain(3);
    setQuota(Quota.Subject.CLIENT_ID, "*", RATE);
    startFlood(400);
    runFor(2000);
    nodeA.pauseProcess();
    waitForMembers(nodeB, nodeC);
    int earlierCount = floodResults.size();
    runFor(5000);
    assertThat(floodResults.size() - earlierCount).isBetween(40, 90);

    setQuota(Quota.Subject.CLIENT_ID, "*", 0);
    runFor(3000);
    assertThat(floodResults).hasSize(400).allMatch(AppendResult::isAcknowledged);
    assertThat(floodResults).extracting(AppendResult::offset).isSorted();
  }

  @RepeatedTest(REPETITION_COUNT)
  void keepsTheRateAcrossFailovers() {
    startChain(3);
    setQuota(Quota.Subject.CLIENT_ID, "*", RATE);
    startFlood(1000);
    runFor(6000);
    int earlierCount = floodResults.size();
    long startNanos = cluster.getLoop().getNowNanos();

    int failoverCount = 6;
    for (int index = 0; index < failoverCount; index++) {
      restartNode(getMembers().getFirst());
      runFor(1500);
      waitUntil("the chain is whole", operator::areChainsWhole);
    }

    double seconds = (cluster.getLoop().getNowNanos() - startNanos) / 1e9;
    int expectedCount = (int) (seconds * RATE / PAYLOAD_BYTES);
    assertThat(floodResults.size() - earlierCount)
        .isBetween(expectedCount * 9 / 10, expectedCount * 115 / 100);
  }

  @RepeatedTest(REPETITION_COUNT)
  void refusesASenderThatIgnoresItsDelaysButAnswersItsRetries() {
    startChain(3);
    setQuota(Quota.Subject.CLIENT_ID, "flood", RATE);
    var responses = new ArrayList<List<Response>>();
    for (int index = 0; index < 100; index++) {
      responses.add(sendEntry(nodeA, createFloodEntry(index, PAYLOAD_BYTES)));
    }
    List<Response> retry = sendEntry(nodeA, createFloodEntry(0, PAYLOAD_BYTES));
    runFor(1000);

    assertThat(responses.stream().filter(Scenario::hasAcknowledgement).count()).isBetween(55L, 70L);
    assertThat(responses.getLast().getFirst()).isInstanceOf(Response.Throttled.class);
    assertThat(((Response.Refused) responses.getLast().getLast()).code())
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(retry).singleElement().isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(REPETITION_COUNT)
  void servesALightClientOnTheConnectionOfAFloodWithoutAQuota() {
    startChain(3);
    network.setBandwidth(nodeA.getName(), 10_000_000);
    for (int index = 0; index < 200; index++) {
      sendEntry(nodeA, createFloodEntry(index, 40_000));
    }
    runFor(100);

    List<Response> responses = sendAppend(nodeA, createRequestId());
    runFor(150);
    assertThat(hasAcknowledgement(responses)).isTrue();
    assertThat(log.getCommitOffset()).as("the flood has a backlog").isLessThan(100);
  }

  private void setQuota(Quota.Subject subject, String pattern, long bytesPerSecond) {
    assertThat(sendAdminRequest(new AdminRequest.SetQuota(subject, pattern, bytesPerSecond)))
        .isInstanceOf(AdminResponse.Result.class);
    runFor(1000);
  }

  private List<SenderStatus> fetchHeaviestSenders() {
    return ((AdminResponse.Status) sendAdminRequest(new AdminRequest.GetStatus(0)))
        .status()
        .heaviestSenders();
  }

  private AdminResponse sendAdminRequest(AdminRequest request) {
    var responses = new ArrayList<AdminResponse>();
    operator.sendRequest(request, responses::add);
    waitUntil("the response to " + request, () -> !responses.isEmpty());
    return responses.getFirst();
  }

  private ClientMachine startFlood(int appendCount) {
    var machine = new ClientMachine(cluster, "flood", Duration.ofMinutes(2));
    ClientCore flood = machine.createClient("flood");
    for (int index = 0; index < appendCount; index++) {
      flood.append(
          new LogName(Operator.TOPIC, 0), index, new byte[PAYLOAD_BYTES], floodResults::add);
    }
    return machine;
  }

  private static byte[] createFloodEntry(long requestId, int payloadBytes) {
    return EntryFormat.encodeEntry("flood".getBytes(UTF_8), requestId, new byte[payloadBytes]);
  }
}
