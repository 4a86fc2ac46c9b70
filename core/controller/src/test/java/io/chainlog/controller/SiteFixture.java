package io.chainlog.controller;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.List;

/** A model cluster whose sites are named by single letters. */
abstract class SiteFixture {
  static final long LOG_BYTES = 1L << 30;

  ModelCluster cluster;

  /** Starts a node for each letter of {@code sites}, and fills {@code logCount} logs. */
  void startSites(String sites, int logCount) {
    cluster = new ModelCluster(0);
    sites.chars().forEach(letter -> addNode(Character.toString(letter)));
    cluster.runFor(300);
    cluster.createTopic(logCount);
    cluster.endOffset = 1000;
    setLogBytes(LOG_BYTES);
    cluster.runFor(2000);
  }

  void setLogBytes(long byteCount) {
    cluster.logBytes = byteCount;
    cluster.nodes.forEach(
        node -> node.replicas.values().forEach(replica -> replica.storedBytes = byteCount));
  }

  ModelNode addNode(String site) {
    ModelNode node = cluster.addNode();
    node.site = site;
    return node;
  }

  List<ModelNode> listNodes(String site) {
    return cluster.nodes.stream().filter(node -> node.site.equals(site)).toList();
  }

  void killSite(String site) {
    listNodes(site).forEach(ModelNode::killProcess);
  }

  /** Returns a member of log 0. */
  ModelNode findMember(String site) {
    return listNodes(site).stream()
        .filter(node -> cluster.getMemberIds().contains(node.id))
        .findFirst()
        .orElseThrow();
  }

  ModelNode findSpare(String site) {
    return listNodes(site).stream()
        .filter(node -> node.replicas.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  /** Returns the members' sites in alphabetical order. */
  String formatSites(LogStatus log) {
    return log.members().stream()
        .map(member -> cluster.getNode(member.node()).site)
        .sorted()
        .collect(joining());
  }

  void assertEpochsSpanTwoSites() {
    assertThat(cluster.getChanges())
        .filteredOn(change -> change.kind() != Reconfiguration.Kind.FENCE)
        .allMatch(
            change ->
                change.members().stream().map(id -> cluster.getNode(id).site).distinct().count()
                    >= 2);
  }
}
