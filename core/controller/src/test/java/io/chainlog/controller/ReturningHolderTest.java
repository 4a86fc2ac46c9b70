package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Suspicion.Slowness;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.testkit.ExpectedFailure;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that returns with its replica causes no copy, whatever labels the nodes have. */
class ReturningHolderTest extends LoadFixture {
  enum Labels {
    NONE,
    RACKS,
    HOSTS,
    SITES
  }

  /** Starts six nodes in three domains, and one log with a standby. */
  private void startLog(Labels labels, long logBytes) {
    startLog(labels, logBytes, /* appendsPerSecond= */ 1000);
    assertThat(listStandbyIds(cluster.getLog())).hasSize(1);
  }

  private void startLog(Labels labels, long logBytes, long appendsPerSecond) {
    cluster = new ModelCluster(0);
    for (int index = 0; index < 6; index++) {
      ModelNode node = addNode(4);
      String label = "domain" + index % 3;
      node.rack = labels == Labels.RACKS ? label : "";
      node.hostLabel = labels == Labels.HOSTS ? label : "";
      node.copyBytesPerSecond = Math.max(node.copyBytesPerSecond, logBytes);
      node.site = labels == Labels.SITES ? label : "";
    }
    cluster.runFor(300);
    cluster.createTopic(1);
    cluster.endOffset = 1000;
    cluster.logBytes = logBytes;
    cluster.nodes.forEach(
        node -> node.replicas.values().forEach(replica -> replica.storedBytes = logBytes));
    cluster.appendRatesByLogId.put(0, appendsPerSecond);
    cluster.runFor(30_000);
    cluster.copiedBytes = 0;
  }

  private int getDomainIndex(String nodeId) {
    return cluster.nodes.indexOf(cluster.getNode(nodeId)) % 3;
  }

  /** Returns a follower whose replacement by the standby leaves two members in one domain. */
  private ModelNode selectFollower() {
    int standbyIndex = getDomainIndex(listStandbyIds(cluster.getLog()).getFirst());
    return cluster.getMember(getDomainIndex(cluster.getMember(2).id) == standbyIndex ? 1 : 2);
  }

  private void beginMaintenance(ModelNode node) {
    assertThat(cluster.sendAdmin(new AdminRequest.BeginMaintenance(node.id, "", 1_800_000)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  private void assertRestoredWithoutCopy(Labels labels) {
    cluster.runFor(120_000);
    LogStatus log = cluster.getLog();
    assertThat(cluster.copiedBytes).isZero();
    assertThat(log.state()).isEqualTo(LogStatus.State.WHOLE);
    assertThat(listStandbyIds(log)).hasSize(1);
    if (labels != Labels.NONE) {
      assertThat(listMemberIds(log).stream().map(this::getDomainIndex)).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, 1073741824",
    "RACKS, 1073741824",
    "RACKS, 1000000",
    "HOSTS, 1073741824",
    "SITES, 1073741824",
    "SITES, 1000000"
  })
  void copiesNothingAfterPause(Labels labels, long logBytes) {
    startLog(labels, logBytes);
    ModelNode node = selectFollower();
    node.paused = true;
    cluster.runFor(1000);
    node.paused = false;
    assertRestoredWithoutCopy(labels);
  }

  @ParameterizedTest
  @EnumSource
  void copiesNothingAfterReboot(Labels labels) {
    startLog(labels, LOG_BYTES);
    ModelNode node = selectFollower();
    node.killProcess();
    cluster.runFor(240_000);
    node.startProcess();
    assertRestoredWithoutCopy(labels);
  }

  @ParameterizedTest
  @CsvSource({"NONE, false", "NONE, true", "RACKS, false", "HOSTS, false", "SITES, false"})
  void copiesNothingDuringLongMaintenance(Labels labels, boolean isStandby) {
    startLog(labels, LOG_BYTES);
    ModelNode node =
        isStandby ? cluster.getNode(listStandbyIds(cluster.getLog()).getFirst()) : selectFollower();
    beginMaintenance(node);
    node.killProcess();
    cluster.runFor(600_000);
    node.startProcess();
    cluster.runFor(120_000);
    cluster.sendAdmin(new AdminRequest.EndMaintenance(node.id, ""));
    assertRestoredWithoutCopy(labels);
  }

  @Test
  void copiesNothingDuringRollingRestartOfSharedNodes() {
    startCluster(6, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000);
    cluster.runFor(90_000);
    cluster.copiedBytes = 0;
    for (ModelNode node : List.copyOf(cluster.nodes)) {
      beginMaintenance(node);
      node.killProcess();
      cluster.runFor(5000);
      node.startProcess();
      cluster.runFor(70_000);
      cluster.sendAdmin(new AdminRequest.EndMaintenance(node.id, ""));
      cluster.runFor(5000);
    }
    assertThat(cluster.copiedBytes).isZero();
    assertThat(cluster.getStatus().logs()).allMatch(log -> listStandbyIds(log).size() == 1);
  }

  /** Each fault begins before the previous node has been readmitted, or soon after. */
  @ParameterizedTest
  @CsvSource({
    "NONE, 100000000",
    "NONE, 2000000000000",
    "RACKS, 100000000",
    "RACKS, 2000000000000",
    "SITES, 100000000",
    "SITES, 2000000000000"
  })
  void copiesNothingAfterFaultsOfMembersAndStandbyInTurn(Labels labels, long logBytes) {
    startLog(labels, logBytes);
    List<ModelNode> holders =
        cluster.nodes.stream().filter(node -> !node.replicas.isEmpty()).toList();
    var random = new SplittableRandom(labels.name().hashCode());
    for (int count = 0; count < 40; count++) {
      ModelNode node = holders.get(random.nextInt(holders.size()));
      switch (random.nextInt(3)) {
        case 0 -> node.paused = true;
        case 1 -> node.diskStalled = true;
        default -> node.slowness = Slowness.LASTING;
      }
      cluster.runFor(random.nextInt(200, 8000));
      node.paused = false;
      node.diskStalled = false;
      node.slowness = Slowness.NONE;
      cluster.runFor(random.nextBoolean() ? 20 : 12_000);
    }
    assertRestoredWithoutCopy(labels);
  }

  @Test
  void replacesStandbyOnlyOnceItHasBeenSlowForMinutes() {
    startLog(Labels.NONE, LOG_BYTES);
    cluster.runFor(400_000);
    ModelNode standby = cluster.getNode(listStandbyIds(cluster.getLog()).getFirst());
    standby.slowness = Slowness.LASTING;
    cluster.runFor(280_000);
    assertThat(cluster.copiedBytes).isZero();

    cluster.runFor(200_000);
    assertThat(cluster.copiedBytes).isEqualTo(LOG_BYTES);
    assertThat(listStandbyIds(cluster.getLog())).hasSize(1).doesNotContain(standby.id);
  }

  @Test
  void handsOverToNoSpareWhoseCopyIsDeferred() {
    cluster = ModelCluster.startCluster(6, 1, LOG_BYTES);
    cluster.nodes.forEach(node -> node.importsHighestIdsFirst = true);
    ModelNode middle = cluster.getMember(1);
    ModelNode tail = cluster.getMember(2);
    tail.diskStalled = true;
    cluster.waitUntil(5000, () -> cluster.getChanges().size() == 2);
    assertThat(cluster.getChanges().getLast().reason()).endsWith("deferred for a holder");

    middle.slowness = Slowness.LASTING;
    cluster.runFor(1000);
    middle.reportsLateClients = true;
    cluster.runFor(5000);
    assertThat(cluster.getChanges()).hasSize(2);
  }

  @Test
  void restoresDistinctRacksIfHolderStaysDown() {
    startLog(Labels.RACKS, LOG_BYTES);
    selectFollower().killProcess();
    cluster.runFor(330_000);
    assertThat(cluster.getMemberIds().stream().map(this::getDomainIndex)).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, 100000000, 15000",
    "NONE, 8000000000, 240000",
    "RACKS, 100000000, 15000",
    "RACKS, 8000000000, 240000",
    "SITES, 100000000, 15000",
    "SITES, 8000000000, 240000"
  })
  void copiesNothingAfterShutdownInLogWithoutStandby(Labels labels, long logBytes, long downMs) {
    startLog(labels, logBytes, /* appendsPerSecond= */ 0);
    List<String> memberIds = cluster.getMemberIds();
    ModelNode node = stopFollower();
    cluster.runFor(downMs);
    node.startProcess();

    assertReturnsWithoutCopy(memberIds);
  }

  @ParameterizedTest
  @EnumSource
  void copiesNothingAfterPauseInLogWithoutStandby(Labels labels) {
    startLog(labels, LOG_BYTES, /* appendsPerSecond= */ 0);
    List<String> memberIds = cluster.getMemberIds();
    ModelNode node = cluster.getMember(1);
    node.paused = true;
    cluster.runFor(8000);
    node.paused = false;

    assertReturnsWithoutCopy(memberIds);
  }

  @ParameterizedTest
  @EnumSource
  void copiesNothingAfterCrashInLargeLogWithoutStandby(Labels labels) {
    startLog(labels, 2_000_000_000_000L, /* appendsPerSecond= */ 0);
    crashAndRestartFollower(180_000);
  }

  @Test
  @ExpectedFailure(bug = "copy-after-crash", message = "copied bytes")
  void copiesNothingAfterCrashInSmallLogWithoutStandby() {
    startLog(Labels.NONE, LOG_BYTES, /* appendsPerSecond= */ 0);
    crashAndRestartFollower(5000);
  }

  @Test
  void copiesLogOnceStoppedHolderHasStayedDown() {
    startLog(Labels.NONE, LOG_BYTES, /* appendsPerSecond= */ 0);
    stopFollower();

    cluster.runFor(310_000);

    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WHOLE);
  }

  @Test
  void copiesLogAtOnceIfAnotherMemberCrashesWhileStoppedHolderIsAwaited() {
    startLog(Labels.NONE, LOG_BYTES, /* appendsPerSecond= */ 0);
    stopFollower();
    cluster.runFor(5000);

    cluster.getMember(1).killProcess();
    cluster.runFor(10_000);

    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WHOLE);
  }

  @Test
  void returnsToSiteWhoseOnlyNodeCausedFenceOnceThatIsFitAsStandby() {
    startLog(Labels.SITES, LOG_BYTES);
    ModelNode head = cluster.getMember(0);
    cluster.nodes.stream()
        .filter(node -> node != head && node.site.equals(head.site))
        .forEach(ModelNode::killProcess);
    cluster.runFor(400_000);
    List<ModelNode> followers = List.of(cluster.getMember(1), cluster.getMember(2));
    assertThat(cluster.getMember(0)).isSameAs(head);
    head.diskStalled = true;
    followers.forEach(ModelNode::killProcess);
    cluster.runFor(500);
    followers.forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    assertThat(cluster.getChanges())
        .anyMatch(change -> change.kind() == Reconfiguration.Kind.FENCE);
    assertThat(cluster.getMemberIds()).hasSize(3).doesNotContain(head.id);

    head.diskStalled = false;
    cluster.runFor(20_000);

    assertThat(cluster.getMemberIds()).as("members").contains(head.id);
    assertThat(cluster.getMemberIds().stream().map(this::getDomainIndex)).doesNotHaveDuplicates();
  }

  private ModelNode stopFollower() {
    ModelNode node = cluster.getMember(1);
    node.stopping = true;
    cluster.waitUntil(1000, () -> !cluster.getMemberIds().contains(node.id));
    node.shutDownProcess();
    return node;
  }

  private void crashAndRestartFollower(long downMs) {
    List<String> memberIds = cluster.getMemberIds();
    ModelNode node = cluster.getMember(1);
    node.killProcess();
    cluster.runFor(downMs);
    node.startProcess();
    assertReturnsWithoutCopy(memberIds);
  }

  private void assertReturnsWithoutCopy(List<String> memberIds) {
    cluster.runFor(120_000);
    assertThat(cluster.copiedBytes).as("copied bytes").isZero();
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WHOLE);
    assertThat(cluster.getMemberIds()).containsExactlyInAnyOrderElementsOf(memberIds);
  }
}
