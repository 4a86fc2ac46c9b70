package io.chainlog.controller;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.SiteStatus;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An outage copies nothing, and a returned site gets its replicas and heads back. */
class SiteOutageTest extends SiteFixture {
  private static final int LOG_COUNT = 6;

  /** Returns the nodes without a replica. */
  private List<ModelNode> startOutage(int nodesPerSite) {
    startSites("abc".repeat(nodesPerSite), LOG_COUNT);
    cluster.copiedBytes = 0;
    List<ModelNode> spares =
        cluster.nodes.stream().filter(node -> node.replicas.isEmpty()).toList();
    killSite("c");
    cluster.runFor(2000);
    assertThat(cluster.getStatus().logs())
        .allMatch(log -> log.active() && formatSites(log).equals("ab"));
    return spares;
  }

  @Test
  void copiesNothingUntilOutageWaitEnds() {
    List<ModelNode> spares = startOutage(8);
    assertApplied(new AdminRequest.SetSiteOutageWait(400_000));
    assertApplied(new AdminRequest.SetCopyLimit(0));
    cluster.runFor(390_000);
    assertThat(cluster.copiedBytes).isZero();
    assertThat(spares).allMatch(node -> node.replicas.isEmpty());
    assertThat(cluster.getStatus().sites())
        .filteredOn(SiteStatus::down)
        .singleElement()
        .satisfies(site -> assertThat(site.waitLeftMs()).isBetween(1L, 10_000L));
    assertThat(cluster.getLog().waitReason()).contains("site c");

    cluster.waitUntilWhole(30_000);
    assertEpochsSpanTwoSites();
  }

  @Test
  void consumesNoSpareWhenSiteIsCutOffSilently() {
    startSites("abc".repeat(8), LOG_COUNT);
    cluster.copiedBytes = 0;
    listNodes("c").forEach(node -> node.paused = true);
    cluster.runFor(60_000);
    assertThat(cluster.getStatus().logs())
        .allMatch(log -> log.active() && formatSites(log).equals("ab"));
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void recruitsSpareOnlyForLogThatCannotCommit() {
    startOutage(8);
    findMember("b").killProcess();
    cluster.runFor(30_000);
    assertThat(cluster.getStatus().logs())
        .allMatch(log -> log.active() && formatSites(log).equals("ab"));
    assertThat(cluster.copiedBytes).isEqualTo(LOG_BYTES);
  }

  @Test
  void returnsSpareAfterPauseOfOnlyMemberInSite() {
    List<ModelNode> spares = startOutage(8);
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = LOG_BYTES / 60);
    List<String> memberIds = cluster.getMemberIds();
    ModelNode member = findMember("b");
    member.paused = true;
    cluster.runFor(1000);
    assertThat(cluster.getLog().active()).isTrue();
    assertThat(cluster.getMemberIds()).doesNotContain(member.id);

    member.paused = false;
    cluster.runFor(400_000);
    assertThat(cluster.getMemberIds()).containsExactlyInAnyOrderElementsOf(memberIds);
    assertThat(cluster.copiedBytes).isLessThan(LOG_BYTES / 20);
    assertThat(spares).allMatch(node -> node.replicas.isEmpty());
    assertEpochsSpanTwoSites();
  }

  @Test
  void repairsSingleNodeOfRunningSiteAtOnce() {
    startSites("abc".repeat(8), LOG_COUNT);
    findMember("c").killProcess();
    cluster.runFor(500);
    cluster.waitUntil(
        10_000, () -> cluster.getStatus().whole() && formatSites(cluster.getLog()).equals("abc"));
  }

  @Test
  void returnsReplicasAndHeadsWithoutCopyWhenNodesStartOneByOne() {
    startOutage(8);
    cluster.runFor(20_000);
    for (ModelNode node : listNodes("c").reversed()) {
      node.startProcess();
      cluster.runFor(15_000);
    }
    cluster.waitUntil(30_000, () -> countHeadsBySite().equals(Map.of("a", 2L, "b", 2L, "c", 2L)));
    assertThat(cluster.getStatus().logs()).allMatch(log -> formatSites(log).equals("abc"));
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void movesBackToLateHolderAfterStandbyHasJoinedAndLeaderHasChanged() {
    startSites("abcaccc", 1);
    listNodes("c").stream()
        .filter(node -> node.replicas.isEmpty())
        .forEach(node -> node.capacityBytes = 0);
    cluster.nodes.forEach(node -> node.appendsPerSecond = 1000);
    ModelNode holder = findMember("c");
    cluster.runFor(5000);
    cluster.nodes.forEach(node -> node.capacityBytes = 1L << 50);
    cluster.copiedBytes = 0;
    killSite("c");
    cluster.waitUntil(
        1000, () -> cluster.getStatus().whole() && formatSites(cluster.getLog()).equals("aab"));
    cluster.replaceLeader(cluster.core.createSnapshot());
    listNodes("c").stream().filter(node -> !node.equals(holder)).forEach(ModelNode::startProcess);
    cluster.runFor(120_000);
    holder.startProcess();
    cluster.waitUntil(30_000, () -> formatSites(cluster.getLog()).equals("abc"));
    assertThat(cluster.getMemberIds()).contains(holder.id);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void limitsPlannedCopiesIntoSiteThatReturnsEmpty() {
    startOutage(8);
    assertApplied(new AdminRequest.DeclareSiteLost("c", false));
    cluster.waitUntilWhole(30_000);
    for (ModelNode node : listNodes("c")) {
      node.wipeDisk();
      node.copyBytesPerSecond = LOG_BYTES / 20;
      node.startProcess();
    }
    cluster.waitUntil(
        120_000,
        () -> {
          assertThat(
                  listNodes("c").stream()
                      .flatMap(node -> node.replicas.values().stream())
                      .filter(replica -> !replica.complete))
              .hasSizeLessThanOrEqualTo(2);
          return cluster.getStatus().logs().stream().map(this::formatSites).allMatch("abc"::equals);
        });
  }

  @Test
  void drainsRunningSiteAndRefusesToDeclareItLost() {
    startSites("abc".repeat(3), 2);
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.DeclareSiteLost("c", false)), "may be running");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.DrainSite("d", false)), "no node is in site 'd'");
    assertApplied(new AdminRequest.DrainSite("c", false));
    cluster.waitUntil(
        30_000, () -> listNodes("c").stream().allMatch(node -> node.replicas.isEmpty()));
    assertApplied(new AdminRequest.UndrainSite("c"));
    cluster.waitUntil(
        60_000,
        () -> cluster.getStatus().logs().stream().map(this::formatSites).allMatch("abc"::equals));
  }

  @Test
  void declaresSiteLostWhileControllersAreHalted() {
    startSites("abc".repeat(2), 2);
    killSite("c");
    cluster.runFor(2000);
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    cluster.runFor(5000);
    var adoption = new AdminRequest.AdoptNodeState(List.of(), false);
    cluster.assertRefusal(cluster.sendAdmin(adoption), "does not poll");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.DeclareSiteLost("a", false)), "may be running");

    assertApplied(new AdminRequest.DeclareSiteLost("c", false));
    assertApplied(adoption);
    cluster.waitUntilWhole(30_000);
    assertThat(cluster.getStatus().logs()).allMatch(log -> !formatSites(log).contains("c"));
  }

  @Test
  void warnsIfOneSiteHasMajorityOfControllers() {
    startSites("abc", 1);
    cluster.controllerSite = "a";
    assertThat(cluster.getStatus().warnings())
        .singleElement()
        .asString()
        .startsWith("site a has 1 of 1 controllers");
  }

  private Map<String, Long> countHeadsBySite() {
    return cluster.getStatus().logs().stream()
        .map(LogStatus::members)
        .collect(
            groupingBy(members -> cluster.getNode(members.getFirst().node()).site, counting()));
  }

  private void assertApplied(AdminRequest request) {
    assertThat(cluster.sendAdmin(request)).isInstanceOf(AdminResponse.Result.class);
  }
}
