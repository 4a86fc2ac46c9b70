package io.chainlog.kafka.admin;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.protocol.TopicNames;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;

/** Changes topics through the controllers, and waits until this node has the change. */
public final class TopicAdmin {
  private static final int DEFAULT_CHAIN_LENGTH = 3;
  private static final int DEFAULT_MIN_CHAIN_LENGTH = 2;
  private static final int CHECKPOINT_LOG_COUNT = 2;
  private static final long CHANGE_TIMEOUT_MS = 10_000;
  private static final long VIEW_POLL_INTERVAL_MS = 20;
  private static final int MAX_VIEW_POLL_COUNT = 250;

  private static final String OWN_RIGHTS = "";

  private final ClusterAccess cluster;
  private final SecureRandom random = new SecureRandom();

  private final CallerRelay relay;

  /** Sends an admin request with a caller's rights, which a gateway itself lacks. */
  public interface CallerRelay {
    /** An empty {@code token} selects the rights of this server. */
    CompletableFuture<String> sendAdminRequest(String token, String json);
  }

  public TopicAdmin(ClusterAccess cluster, CallerRelay relay) {
    this.relay = relay;
    this.cluster = cluster;
  }

  static int computeMinChainLength(int chainLength) {
    return Math.min(DEFAULT_MIN_CHAIN_LENGTH, chainLength);
  }

  public CompletableFuture<ClusterView> createCheckpointTopic() {
    return findDefaultChainLength()
        .thenCompose(
            chainLength ->
                createTopic(
                    OWN_RIGHTS,
                    new AdminRequest.CreateTopic(
                        TopicNames.CHECKPOINTS,
                        CHECKPOINT_LOG_COUNT,
                        chainLength,
                        computeMinChainLength(chainLength),
                        0,
                        0)));
  }

  /** Returns the chain length for a replication factor, of which -1 selects the default. */
  CompletableFuture<Integer> findChainLength(int replicationFactor) {
    return switch (replicationFactor) {
      case -1 -> findDefaultChainLength();
      case 1 -> findShortestChainLength();
      default -> CompletableFuture.completedFuture(replicationFactor);
    };
  }

  /**
   * Many tools ask for one replica by default, which is no consent to appends on a single disk. The
   * operator of a one-node cluster has given that consent with its first topic.
   */
  private CompletableFuture<Integer> findShortestChainLength() {
    return countNodes()
        .thenCombine(
            cluster.getView(),
            (nodeCount, view) -> {
              if (nodeCount == 1 && !view.hasHadLog()) {
                throw Errors.INVALID_REPLICATION_FACTOR.exception(
                    "the cluster has one node and no topic, so it may still be starting; start more nodes, or create its first topic with: chainlog topic create TOPIC --logs 1 --chain-length 1 --min-chain-length 1");
              }
              return computeMinChainLength(nodeCount);
            });
  }

  /**
   * Nodes that are down count, so that an outage does not create a topic with fewer copies. A
   * cluster with few nodes and no topic may still be starting, so it has no default.
   */
  private CompletableFuture<Integer> findDefaultChainLength() {
    return countNodes()
        .thenCombine(
            cluster.getView(),
            (nodeCount, view) -> {
              if (nodeCount < DEFAULT_CHAIN_LENGTH && view.getTopics().isEmpty()) {
                throw Errors.INVALID_REPLICATION_FACTOR.exception(
                    "the default of %d replicas exceeds nodeCount=%d; start more nodes, or create the first topic with an explicit replication factor"
                        .formatted(DEFAULT_CHAIN_LENGTH, nodeCount));
              }
              return Math.min(DEFAULT_CHAIN_LENGTH, nodeCount);
            });
  }

  private CompletableFuture<Integer> countNodes() {
    return sendRequest(
            OWN_RIGHTS,
            AdminJson.encodeJson(new AdminRequest.GetStatus(Long.MAX_VALUE)),
            AdminResponse.Status.class)
        .thenApply(answer -> answer.status().nodes().size());
  }

  CompletableFuture<ClusterView> createTopic(String token, AdminRequest.CreateTopic request) {
    return applyChange(
        token, request, view -> request.preview() || view.findTopic(request.topic()) != null);
  }

  CompletableFuture<ClusterView> deleteTopic(String token, String name) {
    return applyChange(
        token, new AdminRequest.DeleteTopic(name, false), view -> view.findTopic(name) == null);
  }

  CompletableFuture<ClusterView> configureTopic(String token, AdminRequest.ConfigureTopic request) {
    return applyChange(token, request, view -> request.preview() || isApplied(request, view));
  }

  /** A trim needs no condition: its repetition changes nothing, and no offset is used again. */
  CompletableFuture<?> deleteRecords(String token, AdminRequest.DeleteRecords request) {
    return sendRequest(token, AdminJson.encodeJson(request), AdminResponse.Result.class);
  }

  private static boolean isApplied(AdminRequest.ConfigureTopic request, ClusterView view) {
    TopicDescriptor topic = view.findTopic(request.topic());
    return topic == null
        || (topic.config().applyChanges(request.changes()).equals(topic.config())
            && (request.retentionBytes() == null
                || request.retentionBytes() == topic.retentionBytes())
            && (request.retentionMs() == null || request.retentionMs() == topic.retentionMs()));
  }

  private CompletableFuture<ClusterView> applyChange(
      String token, AdminRequest change, Predicate<ClusterView> isVisible) {
    return sendRequest(
            token,
            AdminJson.encodeJson(new AdminRequest.GetRevision()),
            AdminResponse.Revision.class)
        .thenApply(
            base ->
                new AdminCondition(
                    random.nextLong(1, 1L << 53),
                    base.revision(),
                    base.timeMs() + CHANGE_TIMEOUT_MS))
        .thenCompose(
            condition ->
                sendRequest(
                    token, AdminJson.encodeRequest(change, condition), AdminResponse.Result.class))
        .thenCompose(_ -> waitForView(isVisible, MAX_VIEW_POLL_COUNT));
  }

  private CompletableFuture<ClusterView> waitForView(
      Predicate<ClusterView> condition, int remainingPollCount) {
    return cluster
        .getView()
        .thenCompose(
            view ->
                condition.test(view) || remainingPollCount == 0
                    ? CompletableFuture.completedFuture(view)
                    : cluster
                        .startTimer(VIEW_POLL_INTERVAL_MS)
                        .thenCompose(_ -> waitForView(condition, remainingPollCount - 1)));
  }

  private <T extends AdminResponse> CompletableFuture<T> sendRequest(
      String token, String json, Class<T> responseType) {
    return relay
        .sendAdminRequest(token, json)
        .thenApply(AdminJson::decodeResponse)
        .thenApply(
            response -> {
              if (response instanceof AdminResponse.Failure failure) {
                throw convertCode(failure.code()).exception(failure.message());
              }
              return responseType.cast(response);
            });
  }

  private static Errors convertCode(AdminResponse.Code code) {
    return switch (code) {
      case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      case UNAVAILABLE -> Errors.REQUEST_TIMED_OUT;
      default -> Errors.INVALID_REQUEST;
    };
  }
}
