package io.chainlog.cli.admin;

import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.NodeStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Guards the commands that give up a node's data. The controllers cannot tell a dead node from one
 * that only fails to reach them, for example after their addresses have changed.
 */
final class SilentNodeProbe {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private SilentNodeProbe() {}

  /** Throws if a node that matches {@code filter} answers clients and does not poll. */
  static void checkNodesStopped(ConnectionOptions connection, Predicate<NodeStatus> filter) {
    ClusterStatus status = connection.fetchStatus();
    // A node with a new id may have taken over the address of a dead one.
    List<String> pollingAddresses =
        status.nodes().stream().filter(node -> !isSilent(node)).map(NodeStatus::address).toList();
    ClientOptions options =
        connection
            .createClientOptions()
            .setClusterId(status.clusterId())
            .setRequestTimeout(PROBE_TIMEOUT)
            .build();
    try (var client = ChainlogClient.connect(options, "cli")) {
      var answers = new LinkedHashMap<NodeStatus, CompletableFuture<Boolean>>();
      for (NodeStatus node : status.nodes()) {
        if (filter.test(node) && !pollingAddresses.contains(node.address())) {
          answers.put(
              node, client.pingNode(node.address()).handle((_, failure) -> failure == null));
        }
      }
      answers.forEach(
          (node, hasAnswered) -> {
            if (hasAnswered.join()) {
              throw new CommandException(
                  "node %s is running at %s and may hold acknowledged entries; restore its connection to the controllers"
                      .formatted(node.id(), node.address()));
            }
          });
    }
  }

  private static boolean isSilent(NodeStatus node) {
    return node.state() == NodeStatus.State.DOWN || node.state() == NodeStatus.State.LOST;
  }
}
