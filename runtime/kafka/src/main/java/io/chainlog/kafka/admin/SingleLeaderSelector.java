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
 * answers no ping: the table keeps the head of a chain whose members are all down. A sole replica
 * also stays in it without the controllers, and then refuses appends. The state is confined to the
 * gateway's loop.
 */
final class SingleLeaderSelector {
  /** Longer than a failover, so that a slow node is replaced by its chains before it is skipped. */
  private static final long PROBE_TIMEOUT_MS = 2000;

  /** A failover during a probe ends the wait after at most this time. */
  private static final long VIEW_POLL_INTERVAL_MS = 50;

  /** {@code leader} can be null only if {@code view} lacks the local node. */
  record Selection(ClusterView view, @Nullable Broker leader) {}

  private record Candidate(boolean isSoleReplica, int firstLogId, Broker broker) {}

  private record ProbeTarget(String address, boolean needsControllers) {}

  private final ClusterAccess cluster;

  /** Whether a node has answered in time, for as long as its probe is retried. */
  private final Map<ProbeTarget, CompletableFuture<Boolean>> probes = new HashMap<>();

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
    for (Candidate candidate : rankCandidates(view, clientId)) {
      Broker broker = candidate.broker();
      CompletableFuture<Boolean> probe =
          requestProbes.computeIfAbsent(broker, _ -> probeCandidate(view, candidate));
      if (!probe.isDone()) {
        return CompletableFuture.anyOf(probe, cluster.startTimer(VIEW_POLL_INTERVAL_MS))
            .thenCompose(_ -> selectFromLatestView(clientId, requestProbes));
      }
      if (probe.resultNow()) {
        return CompletableFuture.completedFuture(new Selection(view, broker));
      }
    }
    // No log is available. Any node relays, and kafkajs must still see only one leader.
    return CompletableFuture.completedFuture(new Selection(view, view.findContactBroker()));
  }

  private CompletableFuture<Boolean> probeCandidate(ClusterView view, Candidate candidate) {
    Broker broker = candidate.broker();
    String address = view.getClientAddress(broker.nodeId());
    boolean isLocal = broker.equals(view.findLocalBroker());
    return isLocal || address.isEmpty()
        ? CompletableFuture.completedFuture(isLocal)
        : probes.computeIfAbsent(
            new ProbeTarget(address, candidate.isSoleReplica() && view.isCurrent()),
            this::startProbe);
  }

  private CompletableFuture<Boolean> startProbe(ProbeTarget target) {
    CompletableFuture<Boolean> timeout = cluster.startTimer(PROBE_TIMEOUT_MS);
    var _ =
        (target.needsControllers()
                ? cluster.getClient().confirmControllerContact(target.address())
                : cluster.getClient().pingNode(target.address()))
            .whenCompleteAsync(
                (_, failure) -> {
                  probes.remove(target);
                  timeout.complete(failure != null);
                },
                cluster.loop());
    return timeout.thenApply(hasFailed -> !hasFailed);
  }

  private static List<Candidate> rankCandidates(ClusterView view, String clientId) {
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
                .thenComparing(
                    candidate ->
                        candidate.isSoleReplica()
                            && !view.isCurrent()
                            && candidate.broker().equals(view.findLocalBroker()))
                .thenComparingInt(Candidate::firstLogId)
                .thenComparing(
                    candidate ->
                        UUID.nameUUIDFromBytes(
                            (clientId + candidate.broker().id()).getBytes(UTF_8))))
        .toList();
  }
}
