package io.chainlog.kafka.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.LogName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class ConsumerGroupTest {
  private static final int SESSION_TIMEOUT_MS = 10_000;
  private static final int REBALANCE_TIMEOUT_MS = 25_000;

  private final List<Runnable> pendingWrites = new ArrayList<>();
  private GroupSnapshot stored = GroupSnapshot.createEmpty("billing");
  private List<String> protocolNames = List.of("range");
  private List<String> topics = List.of("parcels");
  private List<TopicPartition> ownedPartitions = List.of();
  private long nowMs;
  private long joinDelayMs;
  private ConsumerGroup group = loadGroup();

  @Test
  void revealsAnAssignmentOnlyOnceItIsStored() {
    JoinGroupResponseData member = joinGroup("", null).resultNow();

    var response = syncGroup(member);

    assertThat(response).isNotDone();
    completeWrites();
    assertThat(response.resultNow().assignment()).isEqualTo(createAssignment(member.memberId()));
  }

  @Test
  void withholdsNoLogAfterTheGroupIsUnloaded() {
    JoinGroupResponseData member = createStableGroup(null);
    var request =
        new SyncGroupRequestData()
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId());

    group.failRequests(Errors.NOT_COORDINATOR);

    assertRefusal(
        () -> {
          var _ = group.withholdLogs(request, List.of(new LogName("parcels", 0)));
        },
        Errors.NOT_COORDINATOR);
  }

  @Test
  void startsOneGenerationForMembersThatJoinTogether() {
    joinDelayMs = 500;
    group = loadGroup();
    var first = joinGroup("", null);
    advanceClock(400);
    var second = joinGroup("", null);
    advanceClock(400);
    assertThat(first).isNotDone();

    advanceClock(100);

    assertThat(first.resultNow().members()).hasSize(2);
    assertThat(second.resultNow().generationId()).isEqualTo(1);
  }

  @Test
  void keepsItsGenerationAtTheNextCoordinator() {
    JoinGroupResponseData member = createStableGroup(null);

    group = loadGroup();

    assertThat(sendHeartbeat(member)).isEqualTo(Errors.NONE);
    assertThat(syncGroup(member).resultNow().assignment()).isNotEmpty();
  }

  @Test
  void discardsAnAssignmentThatIsStoredAfterTheNextRebalanceBegan() {
    var response = syncGroup(joinGroup("", null).resultNow());

    var secondJoin = joinGroup("", null);
    completeWrites();

    assertThat(response.resultNow().errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
    assertThat(secondJoin).isNotDone();
    assertThat(group.getState()).isEqualTo(ConsumerGroup.State.PREPARING);
  }

  @Test
  void acceptsCommitsOnlyFromTheCurrentGeneration() {
    JoinGroupResponseData first = createStableGroup(null);
    var second = joinGroup("", null);
    assertThat(sendHeartbeat(first)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    group.checkCommit(first.memberId(), null, first.generationId());

    assertThat(joinGroup(first.memberId(), null).resultNow().members()).hasSize(2);

    assertThat(second.resultNow().members()).isEmpty();
    assertRefusal(
        () -> group.checkCommit(first.memberId(), null, first.generationId()),
        Errors.ILLEGAL_GENERATION);
    assertRefusal(() -> group.checkCommit("", null, -1), Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void removesASilentMemberAfterItsSessionTimeout() {
    JoinGroupResponseData member = createStableGroup(null);

    advanceClock(SESSION_TIMEOUT_MS);
    completeWrites();

    assertRefusal(() -> sendHeartbeat(member), Errors.UNKNOWN_MEMBER_ID);
    assertThat(stored.members()).isEmpty();
  }

  @Test
  void removesAMemberThatSendsHeartbeatsAndDoesNotJoinAgain() {
    JoinGroupResponseData first = createStableGroup(null);
    var second = joinGroup("", null);

    while (nowMs < REBALANCE_TIMEOUT_MS) {
      assertThat(second).isNotDone();
      sendHeartbeat(first);
      advanceClock(SESSION_TIMEOUT_MS / 2);
    }

    assertThat(second.resultNow().members()).hasSize(1);
  }

  @Test
  void givesARestartedStaticMemberItsAssignmentAndFencesItsPredecessor() {
    JoinGroupResponseData first = createStableGroup("instance-1");

    var restart = joinGroup("", "instance-1");
    completeWrites();

    assertThat(restart.resultNow().generationId()).isEqualTo(first.generationId());
    assertThat(syncGroup(restart.resultNow()).resultNow().assignment())
        .isEqualTo(createAssignment(first.memberId()));
    assertRefusal(
        () -> group.checkCommit(first.memberId(), "instance-1", first.generationId()),
        Errors.FENCED_INSTANCE_ID);
  }

  @Test
  void letsAStaticMemberJoinAgainIfItsIdWasNeverStored() {
    createStableGroup("instance-1");
    topics = List.of("parcels", "invoices");
    String unstoredId = joinGroup("", "instance-1").resultNow().memberId();

    group = loadGroup();

    assertRefusal(() -> group.checkCommit(unstoredId, "instance-1", 2), Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void letsAStaticMemberJoinAgainIfAnEarlierAttemptIsStoredLate() {
    createStableGroup("instance-1");
    group = loadGroup();
    var _ = joinGroup("", "instance-1");
    group = loadGroup();
    topics = List.of("parcels", "invoices");
    String unstoredId = joinGroup("", "instance-1").resultNow().memberId();

    completeWrites();
    group = loadGroup();

    assertRefusal(() -> group.checkCommit(unstoredId, "instance-1", 2), Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void fencesARemovedStaticMemberWhoseSuccessorJoinedAtAnotherCoordinator() {
    String removedId = createStableGroup("instance-1").memberId();
    var restart = joinGroup("", "instance-1");
    completeWrites();
    advanceClock(SESSION_TIMEOUT_MS);
    completeWrites();
    group = loadGroup();
    int generation = createStableGroup("instance-1").generationId();

    group = loadGroup();

    for (String memberId : List.of(removedId, restart.resultNow().memberId())) {
      assertRefusal(
          () -> group.checkCommit(memberId, "instance-1", generation), Errors.FENCED_INSTANCE_ID);
    }
  }

  @Test
  void rebalancesWhenAStaticMemberRestartsWithAnotherSubscription() {
    JoinGroupResponseData first = createStableGroup("instance-1");
    topics = List.of("parcels", "invoices");

    var restart = joinGroup("", "instance-1");
    completeWrites();

    assertThat(restart.resultNow().generationId()).isGreaterThan(first.generationId());
  }

  @Test
  void rebalancesWhenAStaticLeaderRestartsWhileASubscribedTopicIsUnassigned() {
    topics = List.of("parcels", "missing");
    JoinGroupResponseData first = createStableGroup("instance-1");

    var restart = joinGroup("", "instance-1");
    completeWrites();

    assertThat(restart.resultNow().generationId()).isGreaterThan(first.generationId());
    assertThat(restart.resultNow().leader()).isEqualTo(restart.resultNow().memberId());
  }

  @Test
  void rebalancesWhenAStaticMemberRestartsDuringARevocation() {
    ownedPartitions = List.of(new TopicPartition("parcels", 0), new TopicPartition("parcels", 1));
    JoinGroupResponseData first = createStableGroup("instance-1");
    ownedPartitions = List.of();

    var restart = joinGroup("", "instance-1");
    completeWrites();

    assertThat(restart.resultNow().generationId()).isGreaterThan(first.generationId());
  }

  @Test
  void knowsEveryProtocolOfAMemberAtTheNextCoordinator() {
    protocolNames = List.of("range", "cooperative-sticky");
    createStableGroup(null);
    group = loadGroup();
    protocolNames = List.of("cooperative-sticky");

    assertThat(joinGroup("", null)).isNotDone();
    assertThat(group.getState()).isEqualTo(ConsumerGroup.State.PREPARING);
  }

  @Test
  void loadsASnapshotWithoutProtocolNamesAndFirstTopicIds() {
    String json =
        """
      {"groupId":"billing","writerId":1,"generation":1,"protocolType":"consumer","protocolName":"range",
       "leaderId":"a","members":[{"memberId":"a","identity":{"instanceId":null,"clientId":"c","host":"h"},
       "sessionTimeoutMs":10000,"rebalanceTimeoutMs":25000,"metadata":"","assignment":"","topicIds":{"parcels":5}}]}
      """;
    stored = GroupSnapshot.decodeSnapshot(json.getBytes(UTF_8));

    assertThat(loadGroup().getState()).isEqualTo(ConsumerGroup.State.STABLE);
  }

  @Test
  void remembersItsOtherTopicsWhenARecreationRemovesEveryMember() {
    group.applyTopicIds(_ -> 1);
    JoinGroupResponseData member = joinGroup("", null).resultNow();
    var assignment =
        new Assignment(
            List.of(new TopicPartition("parcels", 0), new TopicPartition("invoices", 0)));
    var _ =
        group.syncGroup(
            new SyncGroupRequestData()
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId())
                .setAssignments(
                    List.of(
                        new SyncGroupRequestAssignment()
                            .setMemberId(member.memberId())
                            .setAssignment(
                                Utils.toArray(ConsumerProtocol.serializeAssignment(assignment))))));

    group.applyTopicIds(topic -> topic.equals("parcels") ? 2 : 1);
    completeWrites();
    group = loadGroup();
    assertThat(group.getState()).isEqualTo(ConsumerGroup.State.EMPTY);
    group.applyTopicIds(_ -> 2);

    assertThat(group.isRecreated("invoices")).isTrue();
  }

  private ConsumerGroup loadGroup() {
    return new ConsumerGroup(
        GroupSnapshot.decodeSnapshot(stored.encodeSnapshot(1)),
        (snapshot, callback) -> pendingWrites.addAll(List.of(() -> stored = snapshot, callback)),
        () -> nowMs,
        joinDelayMs);
  }

  private JoinGroupResponseData createStableGroup(String instanceId) {
    JoinGroupResponseData member = joinGroup("", instanceId).resultNow();
    var _ = syncGroup(member);
    completeWrites();
    return member;
  }

  private CompletableFuture<JoinGroupResponseData> joinGroup(String memberId, String instanceId) {
    var request =
        new JoinGroupRequestData()
            .setMemberId(memberId)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(SESSION_TIMEOUT_MS)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS);
    byte[] metadata =
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(
                new Subscription(topics, null, ownedPartitions)));
    protocolNames.forEach(
        name ->
            request
                .protocols()
                .add(new JoinGroupRequestProtocol().setName(name).setMetadata(metadata)));
    return group.joinGroup(request, new GroupMember.Identity(instanceId, "client", "host"), false);
  }

  private static byte[] createAssignment(String memberId) {
    return Utils.toArray(
        ConsumerProtocol.serializeAssignment(
            new Assignment(
                List.of(new TopicPartition("parcels", 0)),
                ByteBuffer.wrap(memberId.getBytes(UTF_8)))));
  }

  /** Assigns each member partition 0 of {@code parcels}, with its own id as user data. */
  private CompletableFuture<SyncGroupResponseData> syncGroup(JoinGroupResponseData member) {
    var assignments =
        member.members().stream()
            .map(
                other ->
                    new SyncGroupRequestAssignment()
                        .setMemberId(other.memberId())
                        .setAssignment(createAssignment(other.memberId())))
            .toList();
    return group.syncGroup(
        new SyncGroupRequestData()
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId())
            .setAssignments(assignments));
  }

  private Errors sendHeartbeat(JoinGroupResponseData member) {
    return group.handleHeartbeat(
        new HeartbeatRequestData()
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId()));
  }

  private void completeWrites() {
    pendingWrites.forEach(Runnable::run);
    pendingWrites.clear();
  }

  private void advanceClock(long durationMs) {
    nowMs += durationMs;
    group.expireMembers();
  }

  private static void assertRefusal(Runnable request, Errors expected) {
    assertThatThrownBy(request::run).isInstanceOf(expected.exception().getClass());
  }
}
