package io.chainlog.bench.kafka;

import io.chainlog.bench.system.ObservedTopic;
import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.system.TargetCluster;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Local Kafka processes in the terms of a chain: the leader is the head, and the other in-sync
 * replicas follow it. Process {@code i} of the list has the node id {@code i}.
 */
final class KafkaCluster implements TargetCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final String description;
  private final Endpoint endpoint;
  private final List<TargetProcess> processes;
  private final Admin admin;
  private final Map<Integer, ObservedTopic.Chain> lastChains = new HashMap<>();

  KafkaCluster(String description, Endpoint endpoint, List<TargetProcess> processes) {
    this.description = description;
    this.endpoint = endpoint;
    this.processes = processes;
    this.admin =
        Admin.create(
            Map.of(
                "bootstrap.servers",
                endpoint.bootstrap(),
                "request.timeout.ms",
                1000,
                "enable.metrics.push",
                false));
  }

  /** Starts the processes, and creates the topic with its leaders and followers spread evenly. */
  void startCluster(Workload.ClusterSize size, Map<String, String> topicSettings)
      throws InterruptedException {
    processes.parallelStream().forEach(TargetProcess::startProcess);
    waitUntil(
        "all brokers are up",
        () -> awaitResult(admin.describeCluster().nodes()).size() == size.nodes());
    var assignment = new HashMap<Integer, List<Integer>>();
    for (int log = 0; log < size.logs(); log++) {
      assignment.put(
          log,
          IntStream.range(log, log + size.chainLength())
              .mapToObj(index -> size.controllers() + index % size.nodes())
              .toList());
    }
    admin.createTopics(List.of(new NewTopic(endpoint.topic(), assignment).configs(topicSettings)));
    waitUntil("the topic is whole", () -> fetchState().isFullyReplicated());
  }

  @Override
  public String describeSystem() {
    return description;
  }

  @Override
  public Endpoint getEndpoint() {
    return endpoint;
  }

  @Override
  public List<TargetProcess> getProcesses() {
    return processes;
  }

  @Override
  public ObservedTopic fetchState() {
    var topic = admin.describeTopics(List.of(endpoint.topic())).allTopicNames();
    int leaderId = awaitResult(admin.describeMetadataQuorum().quorumInfo()).leaderId();
    var changes = new ArrayList<ObservedTopic.Change>();
    List<ObservedTopic.Chain> chains =
        Objects.requireNonNull(awaitResult(topic).get(endpoint.topic())).partitions().stream()
            .map(partition -> convertPartition(partition, changes))
            .toList();
    return new ObservedTopic(chains, processes.get(leaderId).getId(), 0, changes);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    processes.parallelStream().forEach(TargetProcess::killProcess);
  }

  /** The admin API shows no epochs, so each observed change of the members counts as one. */
  private ObservedTopic.Chain convertPartition(
      TopicPartitionInfo partition, List<ObservedTopic.Change> changes) {
    List<String> members =
        partition.replicas().stream()
            .filter(partition.isr()::contains)
            .sorted(Comparator.comparing((Node node) -> !node.equals(partition.leader())))
            .map(node -> processes.get(node.id()).getId())
            .toList();
    ObservedTopic.Chain last = lastChains.get(partition.partition());
    long epoch = last == null ? 0 : last.epoch();
    if (last != null && !last.members().equals(members)) {
      epoch++;
      changes.add(
          new ObservedTopic.Change(
              System.currentTimeMillis(),
              partition.partition(),
              members.size(),
              last.members().stream().filter(id -> !members.contains(id)).toList(),
              "partition %d has the in-sync replicas %s"
                  .formatted(partition.partition(), members)));
    }
    boolean whole = partition.leader() != null && members.size() == partition.replicas().size();
    var chain = new ObservedTopic.Chain(epoch, members, List.of(), whole, whole, Map.of());
    lastChains.put(partition.partition(), chain);
    return chain;
  }

  private void waitUntil(String condition, BooleanSupplier check) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    String reason = "";
    while (System.nanoTime() - deadlineNanos < 0) {
      for (TargetProcess process : processes) {
        if (process.findPid().isEmpty()) {
          throw new IllegalStateException(
              process.getId() + " exited: " + Failures.readLastLine(process.getLogFile()));
        }
      }
      try {
        if (check.getAsBoolean()) {
          return;
        }
      } catch (CompletionException failure) {
        reason = ": " + Failures.describeFailure(failure);
      }
      Thread.sleep(200);
    }
    throw new IllegalStateException("timeout while waiting until " + condition + reason);
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    return future
        .toCompletionStage()
        .thenApply(Function.identity())
        .toCompletableFuture()
        .orTimeout(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
