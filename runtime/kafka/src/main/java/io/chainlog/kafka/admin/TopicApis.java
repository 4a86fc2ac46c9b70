package io.chainlog.kafka.admin;

import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.security.Permissions;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** CreateTopics, DeleteTopics and CreatePartitions. */
public final class TopicApis {
  private final TopicAdmin admin;

  public TopicApis(TopicAdmin admin) {
    this.admin = admin;
  }

  public CompletableFuture<CreateTopicsResponseData> createTopics(
      KafkaExchange exchange, CreateTopicsRequestData request) {
    var response = new CreateTopicsResponseData();
    return AdminResults.applyInOrder(
            request.topics(),
            topic -> createTopic(exchange, topic, request.validateOnly()),
            (topic, outcome) ->
                response
                    .topics()
                    .add(
                        new CreatableTopicResult()
                            .setName(topic.name())
                            .setErrorCode(outcome.error().code())
                            .setErrorMessage(outcome.message())))
        .thenApply(_ -> response);
  }

  public CompletableFuture<DeleteTopicsResponseData> deleteTopics(
      KafkaExchange exchange, DeleteTopicsRequestData request) {
    var response = new DeleteTopicsResponseData();
    return AdminResults.applyInOrder(
            request.topicNames(),
            name -> {
              exchange.getPrincipal().checkAction(Permissions.Action.ADMIN, name);
              return admin.deleteTopic(exchange.getPrincipal().token(), name);
            },
            (name, outcome) ->
                response
                    .responses()
                    .add(
                        new DeletableTopicResult()
                            .setName(name)
                            .setErrorCode(outcome.error().code())
                            .setErrorMessage(outcome.message())))
        .thenApply(_ -> response);
  }

  /** The request is advertised only so that the refusal can name its cause. */
  public static CompletableFuture<CreatePartitionsResponseData> refusePartitions(
      CreatePartitionsRequestData request) {
    return CompletableFuture.completedFuture(
        new CreatePartitionsResponseData()
            .setResults(
                request.topics().stream()
                    .map(
                        topic ->
                            new CreatePartitionsTopicResult()
                                .setName(topic.name())
                                .setErrorCode(Errors.INVALID_PARTITIONS.code())
                                .setErrorMessage(
                                    "chainlog cannot add partitions, because keys would move to other logs; create a topic with more"))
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
}
