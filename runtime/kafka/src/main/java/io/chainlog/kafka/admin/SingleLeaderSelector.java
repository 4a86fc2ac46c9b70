package io.chainlog.kafka.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.Broker;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Selects the broker that kafkajs sees as the leader of all partitions. When it retries a call, it
 * omits each broker that has answered, and so the records of a partition that has moved to such a
 * broker. With one leader, it repeats the whole call.
 *
 * <p>A change of that leader reorders concurrent calls, so it depends neither on the requested
 * topics nor on the answering node. It leads a log of the oldest replicated topic, unless it
 * answers no ping: the table keeps the head of a chain whose members are all down. The state is
 * confined to the gateway's loop.
 */
final class SingleLeaderSelector {
  /** Longer than a failover, so that a slow node is replaced by its chains before it is skipped. */
  private static final long PROBE_TIMEOUT_MS = 2000;

  /** A failover during a probe ends the wait after at most this time. */
  private static final long VIEW_POLL_INTERVAL_MS = 50;

  /** {@code leader} can be null only if {@code view} lacks the local node. */
  record Selection(ClusterView view, @Nullable Broker leader) {}

  private record Candidate(boolean isSoleReplica, int firstLogId, Broker broker) {}

  private final ClusterAccess cluster;

  /** Whether the node at an address has answered in time, for as long as its ping is retried. */
  private final Map<String, CompletableFuture<Boolean>> probes = new HashMap<>();

  SingleLeaderSelector(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  CompletableFuture<Selection> selectLeader(String clientId) {
    return selectFromLatestView(clientId, new HashMap<>());
  }

  private CompletableFuture<Selection> selectFromLatestView(
      String clientId, Map<Broker, CompletableFuture<Boolean>> requestProbes) {
    return cluster
        .getView()
        .thenComposeAsync(view -> selectFromView(view, clientId, requestProbes), cluster.loop());
  }

  private CompletableFuture<Selection> selectFromView(
      ClusterView view, String clientId, Map<Broker, CompletableFuture<Boolean>> requestProbes) {
    for (Broker broker : rankBrokers(view, clientId)) {
      CompletableFuture<Boolean> probe =
          requestProbes.computeIfAbsent(broker, _ -> probeBroker(view, broker));
      if (!probe.isDone()) {
        return CompletableFuture.anyOf(probe, cluster.startTimer(VIEW_POLL_INTERVAL_MS))
            .thenCompose(_ -> selectFromLatestView(clientId, requestProbes));
      }
      if (probe.resultNow()) {
        return CompletableFuture.completedFuture(new Selection(view, broker));
      }
    }
    // No log is available. Any node relays, and kafkajs must still see only one leader.
    return CompletableFuture.completedFuture(new Selection(view, view.findLocalBroker()));
  }

  private CompletableFuture<Boolean> probeBroker(ClusterView view, Broker broker) {
    String address = view.getClientAddress(broker.nodeId());
    boolean isLocal = broker.equals(view.findLocalBroker());
    return isLocal || address.isEmpty()
        ? CompletableFuture.completedFuture(isLocal)
        : probes.computeIfAbsent(address, this::startProbe);
  }

  private CompletableFuture<Boolean> startProbe(String address) {
    CompletableFuture<Boolean> timeout = cluster.startTimer(PROBE_TIMEOUT_MS);
    var _ =
        cluster
            .getClient()
            .pingNode(address)
            .whenCompleteAsync(
                (_, failure) -> {
                  probes.remove(address);
                  timeout.complete(failure != null);
                },
                cluster.loop());
    return timeout.thenApply(hasFailed -> !hasFailed);
  }

  private static List<Broker> rankBrokers(ClusterView view, String clientId) {
    var candidates = new HashSet<Candidate>();
    for (TopicDescriptor topic : view.getTopics()) {
      for (int index = 0; index < topic.logIds().size(); index++) {
        List<Broker> replicas = view.listReplicas(topic, index);
        if (!replicas.isEmpty()) {
          candidates.add(
              new Candidate(replicas.size() == 1, topic.logIds().getFirst(), replicas.getFirst()));
        }
      }
    }
    return candidates.stream()
        .sorted(
            Comparator.comparing(Candidate::isSoleReplica)
                .thenComparingInt(Candidate::firstLogId)
                .thenComparing(
                    candidate ->
                        UUID.nameUUIDFromBytes(
                            (clientId + candidate.broker().id()).getBytes(UTF_8))))
        .map(Candidate::broker)
        .distinct()
        .toList();
  }
}
