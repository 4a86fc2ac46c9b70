package io.chainlog.kafka.cluster;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Decides whether a node without contact with the controllers may answer from its last table. */
public final class ChainConfirmation {
  private static final long CONFIRMATION_TIMEOUT_MS = 1000;
  private static final int MAX_CONFIRMED_LOG_COUNT = 16;

  /**
   * A chain of one passes on a node that is cut off, and {@code checkpoints} selects coordinators.
   */
  private static final Comparator<TopicDescriptor> TOPIC_ORDER =
      Comparator.comparing((TopicDescriptor topic) -> topic.chainLength() == 1)
          .thenComparing(topic -> !topic.name().equals(TopicNames.CHECKPOINTS));

  private ChainConfirmation() {}

  /**
   * Returns whether this node's replicas pass the read barrier. They do while the controllers are
   * down, and not if the node is cut off and its chains have replaced it. A gateway asks any
   * member, unless it has found that the controllers run and have removed it from the list.
   */
  public static CompletableFuture<Boolean> confirmChains(ClusterAccess cluster, ClusterView view) {
    if (view.isOnGateway() && view.findLocalBroker() == null) {
      return CompletableFuture.completedFuture(false);
    }
    return confirmTopics(cluster, view, sortTopics(view), _ -> {})
        .completeOnTimeout(false, CONFIRMATION_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns whether this server appears to be cut off, and its clients have another broker. */
  public static CompletableFuture<Boolean> detectIsolation(
      ClusterAccess cluster, ClusterView view) {
    Broker localBroker = view.findLocalBroker();
    boolean isInService = view.isOnGateway() ? localBroker != null : view.isCurrent();
    return isInService || view.getBrokers().stream().allMatch(broker -> broker.equals(localBroker))
        ? CompletableFuture.completedFuture(false)
        : confirmChains(cluster, view).thenApply(isConfirmed -> !isConfirmed);
  }

  /**
   * Returns whether this server can serve no request: it has no controllers, none of its logs
   * answers or other gateways have replaced it, and its clients have another broker.
   */
  public static CompletableFuture<Boolean> detectTotalIsolation(
      ClusterAccess cluster, ClusterView view) {
    Broker localBroker = view.findLocalBroker();
    if (view.isCurrent()
        || view.getBrokers().stream().allMatch(broker -> broker.equals(localBroker))) {
      return CompletableFuture.completedFuture(false);
    }
    if (view.isOnGateway()) {
      return CompletableFuture.completedFuture(localBroker == null);
    }
    var isIsolated = new CompletableFuture<Boolean>();
    var _ =
        confirmTopics(cluster, view, sortTopics(view), _ -> isIsolated.complete(false))
            .thenAccept(isConfirmed -> isIsolated.complete(!isConfirmed));
    return isIsolated.completeOnTimeout(true, CONFIRMATION_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private static List<TopicDescriptor> sortTopics(ClusterView view) {
    return view.getTopics().stream().sorted(TOPIC_ORDER).toList();
  }

  /** A topic outside a gateway's certificate proves nothing, so the next ones replace it. */
  private static CompletableFuture<Boolean> confirmTopics(
      ClusterAccess cluster,
      ClusterView view,
      List<TopicDescriptor> topics,
      Consumer<LogRange> answerListener) {
    var queries = new ArrayList<CompletableFuture<LogRange>>();
    Set<String> deniedTopics = ConcurrentHashMap.newKeySet();
    for (TopicDescriptor topic : topics) {
      for (int index = 0; index < topic.logIds().size(); index++) {
        String address = view.findLocalSource(topic, index);
        if ((address != null || view.isOnGateway()) && queries.size() < MAX_CONFIRMED_LOG_COUNT) {
          var log = new LogName(topic.name(), index);
          CompletableFuture<LogRange> query =
              address == null
                  ? cluster.getClient().getOffsetRange(log)
                  : cluster.getClient().getOffsetRangeFromMember(address, log);
          queries.add(
              query.whenComplete(
                  (range, failure) -> {
                    if (failure == null) {
                      answerListener.accept(range);
                    } else if (ChainlogException.findErrorCode(failure)
                        == ErrorCode.PERMISSION_DENIED) {
                      deniedTopics.add(topic.name());
                    }
                  }));
        }
      }
    }
    return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null && !queries.isEmpty())
        .thenCompose(
            isConfirmed ->
                deniedTopics.isEmpty()
                    ? CompletableFuture.completedFuture(isConfirmed)
                    : confirmTopics(
                        cluster,
                        view,
                        topics.stream()
                            .filter(topic -> !deniedTopics.contains(topic.name()))
                            .toList(),
                        answerListener));
  }
}
