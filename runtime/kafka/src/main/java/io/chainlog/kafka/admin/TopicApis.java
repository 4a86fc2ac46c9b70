package io.chainlog.kafka.admin;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.security.Permissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** CreateTopics, DeleteTopics and DescribeConfigs. */
public final class TopicApis {
  /** DYNAMIC_TOPIC_CONFIG. */
  private static final byte TOPIC_CONFIG_SOURCE = 1;

  private record Outcome(Errors error, @Nullable String message) {}

  private final TopicAdmin admin;

  public TopicApis(TopicAdmin admin) {
    this.admin = admin;
  }

  /** Topics change one at a time, because a node relays only a few admin requests at once. */
  public CompletableFuture<CreateTopicsResponseData> createTopics(
      KafkaExchange exchange, CreateTopicsRequestData request) {
    var response = new CreateTopicsResponseData();
    CompletableFuture<?> previous = CompletableFuture.completedFuture(true);
    for (CreatableTopic topic : request.topics()) {
      previous =
          previous
              .thenCompose(_ -> createTopic(exchange, topic, request.validateOnly()))
              .handle(TopicApis::describeOutcome)
              .thenAccept(
                  outcome ->
                      response
                          .topics()
                          .add(
                              new CreatableTopicResult()
                                  .setName(topic.name())
                                  .setErrorCode(outcome.error().code())
                                  .setErrorMessage(outcome.message())));
    }
    return previous.thenApply(_ -> response);
  }

  public CompletableFuture<DeleteTopicsResponseData> deleteTopics(
      KafkaExchange exchange, DeleteTopicsRequestData request) {
    var response = new DeleteTopicsResponseData();
    CompletableFuture<?> previous = CompletableFuture.completedFuture(true);
    for (String name : request.topicNames()) {
      previous =
          previous
              .thenRun(() -> exchange.getPrincipal().checkAction(Permissions.Action.ADMIN, name))
              .thenCompose(_ -> admin.deleteTopic(exchange.getPrincipal().token(), name))
              .handle(TopicApis::describeOutcome)
              .thenAccept(
                  outcome ->
                      response
                          .responses()
                          .add(
                              new DeletableTopicResult()
                                  .setName(name)
                                  .setErrorCode(outcome.error().code())
                                  .setErrorMessage(outcome.message())));
    }
    return previous.thenApply(_ -> response);
  }

  public static CompletableFuture<DescribeConfigsResponseData> describeConfigs(
      KafkaExchange exchange, DescribeConfigsRequestData request) {
    return CompletableFuture.completedFuture(
        new DescribeConfigsResponseData()
            .setResults(
                request.resources().stream()
                    .distinct()
                    .map(resource -> describeResource(exchange, resource))
                    .toList()));
  }

  private CompletableFuture<ClusterView> createTopic(
      KafkaExchange exchange, CreatableTopic topic, boolean validatesOnly) {
    exchange.getPrincipal().checkAction(Permissions.Action.ADMIN, topic.name());
    if (exchange.getView().findTopic(topic.name()) != null) {
      throw Errors.TOPIC_ALREADY_EXISTS.exception();
    }
    if (!TopicNames.PATTERN.matcher(topic.name()).matches()) {
      throw Errors.INVALID_TOPIC_EXCEPTION.exception(
          "a topic name must match " + TopicNames.PATTERN);
    }
    if (!topic.assignments().isEmpty()) {
      throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
          "chainlog's controllers place the replicas");
    }
    if (topic.numPartitions() == 0 || topic.numPartitions() < -1) {
      throw Errors.INVALID_PARTITIONS.exception();
    }
    if (topic.replicationFactor() == 0 || topic.replicationFactor() < -1) {
      throw Errors.INVALID_REPLICATION_FACTOR.exception();
    }
    return admin
        .findChainLength(topic.replicationFactor())
        .thenApply(
            length -> TopicConfigs.createRequest(exchange.getView(), topic, length, validatesOnly))
        .thenCompose(request -> admin.createTopic(exchange.getPrincipal().token(), request));
  }

  private static Outcome describeOutcome(
      @Nullable ClusterView unused, @Nullable Throwable failure) {
    return failure == null
        ? new Outcome(Errors.NONE, null)
        : new Outcome(
            Results.convertFailure(
                failure,
                code -> code.isRetryable() ? Errors.REQUEST_TIMED_OUT : Errors.INVALID_REQUEST),
            Results.unwrapFailure(failure).getMessage());
  }

  /** A broker has no configuration in Kafka's terms, so its list is empty. */
  private static DescribeConfigsResult describeResource(
      KafkaExchange exchange, DescribeConfigsResource resource) {
    var result =
        new DescribeConfigsResult()
            .setResourceType(resource.resourceType())
            .setResourceName(resource.resourceName());
    if (resource.resourceType() == ConfigResource.Type.BROKER.id()) {
      return result;
    }
    if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
      return result
          .setErrorCode(Errors.INVALID_REQUEST.code())
          .setErrorMessage("only topics and brokers have configs");
    }
    TopicDescriptor topic = exchange.getView().findTopic(resource.resourceName());
    if (!exchange.getPrincipal().getPermissions().coversTopic(resource.resourceName())) {
      return result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
    if (topic == null) {
      return result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }
    List<String> names = resource.configurationKeys();
    TopicConfigs.describeTopic(exchange.getView(), topic)
        .forEach(
            (name, value) -> {
              if (names == null || names.isEmpty() || names.contains(name)) {
                result
                    .configs()
                    .add(
                        new DescribeConfigsResourceResult()
                            .setName(name)
                            .setValue(value)
                            .setReadOnly(true)
                            .setConfigSource(TOPIC_CONFIG_SOURCE));
              }
            });
    return result;
  }
}
