package io.chainlog.controller.planning;

import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cyclic order of all nodes, in which sites, racks and hosts alternate. Chains and standbys of
 * consecutive nodes give each node one successor for all its logs, so their messages share packets.
 * Nodes that are down keep their position. See {@code journal/copysets.md}.
 */
final class NodeRing {
  private static final List<Function<NodeRecord, String>> DOMAINS =
      List.of(
          node -> node.descriptor().site(),
          node -> node.descriptor().rack(),
          node -> node.descriptor().host());

  private final List<NodeView> nodes;
  private final Map<String, Integer> indexesById = new HashMap<>();

  NodeRing(List<NodeView> unorderedNodes) {
    nodes = interleaveDomains(unorderedNodes, 0);
    nodes.forEach(node -> indexesById.put(node.getId(), indexesById.size()));
  }

  /** Returns the number of steps from {@code source} forward to {@code target}. */
  int measureDistance(NodeView source, NodeView target) {
    return Math.floorMod(getIndex(target.getId()) - getIndex(source.getId()), nodes.size());
  }

  NodeView getSuccessor(String nodeId, int distance) {
    return nodes.get((getIndex(nodeId) + distance) % nodes.size());
  }

  /** Returns all other nodes, the nearest first. */
  Stream<NodeView> listSuccessors(String nodeId) {
    return IntStream.range(1, nodes.size()).mapToObj(distance -> getSuccessor(nodeId, distance));
  }

  /** A removed node may still be listed in a chain, and has no position. */
  private int getIndex(String nodeId) {
    return indexesById.getOrDefault(nodeId, 0);
  }

  /** Spaces the nodes of each domain at {@code level} evenly, whatever the domains' sizes. */
  private static List<NodeView> interleaveDomains(List<NodeView> nodes, int level) {
    record Slot(NodeView node, double position) {}
    if (level == DOMAINS.size() || nodes.size() == 1) {
      return nodes;
    }
    var slots = new ArrayList<Slot>();
    for (List<NodeView> domain :
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    node -> DOMAINS.get(level).apply(node.node()),
                    TreeMap::new,
                    Collectors.toList()))
            .values()) {
      List<NodeView> ordered = interleaveDomains(domain, level + 1);
      for (int index = 0; index < ordered.size(); index++) {
        slots.add(new Slot(ordered.get(index), (index + 0.5) / ordered.size()));
      }
    }
    return slots.stream()
        .sorted(Comparator.comparingDouble(Slot::position))
        .map(Slot::node)
        .toList();
  }
}
