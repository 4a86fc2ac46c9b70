package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No running epoch spans fewer than {@code min_sites} sites. */
class SiteQuorumTest extends SiteFixture {
  @Test
  void placesNewLogsInThreeSitesWithMinimumOfTwo() {
    startSites("abcabcabc", 6);
    assertThat(getMinSites()).isEqualTo(2);
    assertThat(cluster.getStatus().logs()).allMatch(log -> formatSites(log).equals("abc"));
    assertThat(cluster.getStatus().warnings()).isEmpty();
    assertThat(cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 6, 3, 2, 0, 0)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void setsNoMinimumWithTwoSites() {
    startSites("abab", 1);
    assertThat(getMinSites()).isZero();
    assertThat(setMinSites(2)).isInstanceOf(AdminResponse.Result.class);
    assertThat(getMinSites()).isEqualTo(2);
  }

  @Test
  void waitsInOneSiteUntilOperatorLowersMinimum() {
    startSites("abcaa", 1);
    killSite("b");
    killSite("c");
    cluster.runFor(10_000);
    assertEpochsSpanTwoSites();
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WAITING);
    assertThat(cluster.getLog().resolution()).contains("set-chain-length events 3 --min-sites 1");

    assertThat(setMinSites(1)).isInstanceOf(AdminResponse.Result.class);
    cluster.waitUntil(
        5000, () -> cluster.getLog().active() && formatSites(cluster.getLog()).matches("aa+"));
    cluster.assertRefusal(setMinSites(2), "has active members in 1 sites");
  }

  @Test
  void replacesOnlyMemberOfSiteFromOtherSiteAlthoughSurvivorsHaveSpares() {
    startSites("abcaaab", 1);
    cluster.sendAdmin(new AdminRequest.DrainNode(findMember("c").id, false));
    cluster.sendAdmin(new AdminRequest.DrainNode(findSpare("b").id, false));
    cluster.waitUntil(
        10_000, () -> cluster.getStatus().whole() && formatSites(cluster.getLog()).equals("aab"));
    killSite("c");
    ModelNode spare = findSpare("b");
    cluster.sendAdmin(new AdminRequest.UndrainNode(spare.id));
    // Slowness ranks before the site in the choice of a spare.
    spare.slowness = Suspicion.Slowness.LASTING;

    findMember("b").killProcess();

    cluster.waitUntil(
        1000, () -> cluster.getLog().active() && cluster.getMemberIds().contains(spare.id));
    assertEpochsSpanTwoSites();
  }

  @Test
  void recoversFencedLogOntoTwoSites() {
    startSites("abcaab", 1);
    assertThat(cluster.sendAdmin(new AdminRequest.SetChainLength(ModelCluster.TOPIC, 6, 2, false)))
        .isInstanceOf(AdminResponse.Result.class);
    cluster.waitUntil(
        20_000, () -> cluster.getStatus().whole() && cluster.getMemberIds().size() == 6);
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.sendAdmin(new AdminRequest.SetChainLength(ModelCluster.TOPIC, 2, 2, false));
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.waitUntil(
        5000, () -> cluster.getLog().active() && cluster.getLog().state() == LogStatus.State.WHOLE);
    assertEpochsSpanTwoSites();
  }

  @Test
  void keepsDrainingMemberUntilAnotherSiteHasCopied() {
    startSites("abcaa", 1);
    cluster.sendAdmin(new AdminRequest.DrainNode(findMember("c").id, false));
    cluster.waitUntil(10_000, () -> formatSites(cluster.getLog()).equals("aab"));
    cluster.getNode("n2").killProcess();
    ModelNode draining = findMember("b");
    cluster.sendAdmin(new AdminRequest.DrainNode(draining.id, false));
    cluster.runFor(20_000);
    assertThat(cluster.getMemberIds()).contains(draining.id);

    ModelNode target = addNode("b");
    target.copyBytesPerSecond = LOG_BYTES / 20;
    cluster.runFor(10_000);
    assertThat(cluster.getMemberIds()).contains(draining.id, target.id);
    cluster.waitUntil(20_000, () -> !cluster.getMemberIds().contains(draining.id));
    assertEpochsSpanTwoSites();
  }

  @Test
  void refusesMaintenanceOfOnlyMemberInSecondSite() {
    startSites("aab", 1);
    setMinSites(2);
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.BeginMaintenance(findMember("b").id, "", 60_000)),
        "serving members in 1 sites, and min_sites is 2");
  }

  @Test
  void appliesDefaultToExistingTopicAfterRollingRestartWithLabels() {
    cluster = ModelCluster.startCluster(3, 1, LOG_BYTES);
    for (ModelNode node : cluster.nodes) {
      restartInSite(node, "a");
      cluster.waitUntilWhole(5000);
    }
    addNode("b").capacityBytes = 0;
    addNode("c").capacityBytes = 0;
    cluster.runFor(30_000);
    assertThat(getMinSites()).isZero();
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.startsWith("topics that may commit in one site: events"));

    cluster.nodes.forEach(
        node -> {
          node.capacityBytes = 1L << 50;
          node.copyBytesPerSecond = LOG_BYTES / 20;
        });
    cluster.waitUntil(5000, () -> getMinSites() == 2);
    assertThat(cluster.getLog().state())
        .as("only site a has the older entries")
        .isEqualTo(LogStatus.State.COPYING);
    cluster.waitUntil(
        90_000, () -> cluster.getStatus().whole() && formatSites(cluster.getLog()).equals("abc"));
  }

  @Test
  void copiesNothingWhileNodesGetLabelsOneByOne() {
    cluster = ModelCluster.startCluster(6, 1, LOG_BYTES);
    List<ModelNode> members = cluster.getMemberIds().stream().map(cluster::getNode).toList();
    List<ModelNode> spares =
        cluster.nodes.stream().filter(node -> !members.contains(node)).toList();
    for (List<ModelNode> group : List.of(spares, members)) {
      for (int index = 0; index < 3; index++) {
        restartInSite(group.get(index), "abc".substring(index, index + 1));
        cluster.runFor(15_000);
      }
    }
    assertThat(cluster.copiedBytes).isZero();
    assertThat(getMinSites()).isEqualTo(2);
  }

  @Test
  void recordsLabelsWhenUpgradeIsFinalized() {
    cluster = new ModelCluster(0, ClusterVersion.RELEASE_1_1);
    List.of("a", "b", "c").forEach(this::addNode);
    cluster.runFor(300);
    cluster.createTopic(1);
    assertThat(getMinSites()).isZero();
    assertThat(cluster.getStatus().warnings())
        .contains("site labels have no effect until chainlog cluster finalize-upgrade");

    cluster.sendAdmin(new AdminRequest.FinalizeUpgrade(false));

    cluster.waitUntil(1000, () -> getMinSites() == 2);
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void rejectsOtherSiteForReplicasUntilNodeIsDeclaredLost() {
    startSites("abc", 1);
    ModelNode node = findMember("c");
    restartInSite(node, "a");
    cluster.runFor(2000);
    assertThat(node.rejection).contains("has replicas in site 'c', but its site setting is 'a'");

    assertThat(cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)))
        .isInstanceOf(AdminResponse.Result.class);
    node.startProcess();
    cluster.waitUntilWhole(5000);
    assertThat(cluster.getStatus().nodes())
        .filteredOn(status -> status.site().equals("a"))
        .hasSize(2);
  }

  @Test
  void refusesMinimumAboveMinChainLengthAndTopicInOneSite() {
    startSites("abcaa", 1);
    cluster.assertRefusal(setMinSites(3), "min_sites");
    killSite("b");
    killSite("c");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.CreateTopic("other", 1, 3, 2, 0, 0)),
        "min_sites is 2, but nodes are up in only 1 sites");
  }

  private void restartInSite(ModelNode node, String site) {
    node.killProcess();
    node.site = site;
    node.startProcess();
    cluster.runFor(300);
  }

  private int getMinSites() {
    return cluster.listTopics().getFirst().minSites();
  }

  private AdminResponse setMinSites(int minSites) {
    return cluster.sendAdmin(
        new AdminRequest.SetChainLength(ModelCluster.TOPIC, 3, 2, false, minSites));
  }
}
