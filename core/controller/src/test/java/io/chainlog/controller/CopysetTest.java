package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.LogStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes with 15 replicas each forward all their logs to one successor. */
class CopysetTest extends LoadFixture {
  private static final int NODE_COUNT = 18;
  private static final int LOG_COUNT = 90;

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "1, 6", "3, 2"})
  void givesEachNodeOneSuccessorInAnotherSiteAndRack(int siteCount, int racksPerSite) {
    cluster = new ModelCluster(0);
    for (int index = 0; index < NODE_COUNT; index++) {
      ModelNode node = cluster.addNode();
      node.site = siteCount == 1 ? "" : "site" + index * siteCount / NODE_COUNT;
      node.rack = racksPerSite == 1 ? "" : "rack" + index * siteCount * racksPerSite / NODE_COUNT;
    }
    cluster.runFor(300);

    cluster.createTopic(LOG_COUNT - 4);

    assertThat(listLinks()).hasSize(NODE_COUNT);
    assertThat(cluster.nodes)
        .allMatch(node -> node.replicas.size() >= 13 && node.replicas.size() <= 15);
    for (LogStatus log : cluster.getStatus().logs()) {
      assertThat(
              listMemberIds(log).stream()
                  .map(cluster::getNode)
                  .map(node -> node.site + node.rack)
                  .distinct())
          .hasSize(siteCount * racksPerSite == 1 ? 1 : 3);
    }
  }

  @Test
  void spreadsTheRepairsOfALostNodeOverTheNearestSuccessors() {
    startCluster(NODE_COUNT, new long[LOG_COUNT]);

    cluster.nodes.getFirst().killProcess();
    cluster.runFor(500);
    cluster.waitUntilWhole(8000);

    // The ring is in the order of the ids, and 15 repairs at two a node need eight nodes.
    assertThat(cluster.nodes).allMatch(node -> node.replicas.size() <= 17);
    assertThat(
            cluster.nodes.stream().filter(node -> node.replicas.size() > 15).map(node -> node.id))
        .isSubsetOf("n1", "n10", "n11", "n12", "n13", "n14", "n15", "n16", "n17");
  }

  @Test
  void feedsEachStandbyOverTheLinkToTheSuccessor() {
    startCluster(NODE_COUNT, new long[LOG_COUNT]);

    for (int logId = 0; logId < LOG_COUNT; logId++) {
      cluster.appendRatesByLogId.put(logId, 1000L);
    }
    cluster.runFor(35_000);

    assertThat(cluster.getStatus().logs()).allMatch(log -> log.otherReplicas().size() == 1);
    assertThat(listLinks()).hasSize(NODE_COUNT);
  }

  @Test
  void fillsASpareBeforeTheNeighboursOfALostNode() {
    startCluster(NODE_COUNT, new long[LOG_COUNT]);
    ModelNode spare = addNode(4);
    cluster.runFor(1000);

    cluster.nodes.getFirst().killProcess();
    cluster.runFor(500);
    cluster.waitUntilWhole(15_000);

    assertThat(spare.replicas).hasSizeGreaterThanOrEqualTo(7);
  }

  @Test
  void movesSomeHeadsOfASaturatedNodeSoonAfterAFailureElsewhere() {
    startCluster(NODE_COUNT, new long[LOG_COUNT]);
    cluster.nodes.forEach(node -> node.setUtilization(4, 55, 0));
    List<String> headIds = listHeadIds();
    for (int logId = 0; logId < LOG_COUNT; logId++) {
      cluster.appendRatesByLogId.put(logId, headIds.get(logId).equals("n0") ? 2000L : 1000L);
    }
    cluster.runFor(11_000);
    cluster.getNode("n2").killProcess();

    cluster.getNode("n0").setUtilization(4, 90, 0);
    cluster.getNode("n0").hasBacklog = true;
    cluster.runFor(6000);

    assertThat(Collections.frequency(listHeadIds(), "n0"))
        .isBetween(1, Collections.frequency(headIds, "n0") - 1);
  }

  /** Returns the pairs of nodes of which the first forwards a log to the second. */
  private Set<List<String>> listLinks() {
    var links = new HashSet<List<String>>();
    for (LogStatus log : cluster.getStatus().logs()) {
      var nodeIds = new ArrayList<>(listMemberIds(log));
      listStandbyIds(log).stream().filter(id -> cluster.getNode(id).running).forEach(nodeIds::add);
      for (int index = 1; index < nodeIds.size(); index++) {
        links.add(nodeIds.subList(index - 1, index + 1));
      }
    }
    return links;
  }
}
