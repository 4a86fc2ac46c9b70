package io.chainlog.kafka.admin;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.transport.security.Permissions;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.protocol.Errors;

/** DescribeConfigs and IncrementalAlterConfigs. */
public final class ConfigApis {
  private final TopicAdmin admin;

  public ConfigApis(TopicAdmin admin) {
    this.admin = admin;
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

  public CompletableFuture<IncrementalAlterConfigsResponseData> alterConfigs(
      KafkaExchange exchange, IncrementalAlterConfigsRequestData request) {
    var response = new IncrementalAlterConfigsResponseData();
    return AdminResults.applyInOrder(
            request.resources(),
            resource -> alterResource(exchange, resource, request.validateOnly()),
            (resource, outcome) ->
                response
                    .responses()
                    .add(
                        new AlterConfigsResourceResponse()
                            .setResourceType(resource.resourceType())
                            .setResourceName(resource.resourceName())
                            .setErrorCode(outcome.error().code())
                            .setErrorMessage(outcome.message())))
        .thenApply(_ -> response);
  }

  private CompletableFuture<?> alterResource(
      KafkaExchange exchange, AlterConfigsResource resource, boolean validatesOnly) {
    if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
      throw Errors.INVALID_REQUEST.exception("only the configs of topics can be changed");
    }
    exchange.getPrincipal().checkAction(Permissions.Action.ADMIN, resource.resourceName());
    TopicDescriptor topic = exchange.getView().findTopic(resource.resourceName());
    if (topic == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
    }
    var changes = new HashMap<String, String>();
    for (AlterableConfig config : resource.configs()) {
      if (changes.put(config.name(), getNewValue(config)) != null) {
        throw Errors.INVALID_REQUEST.exception(
            "config %.100s is named twice".formatted(config.name()));
      }
    }
    return admin.configureTopic(
        exchange.getPrincipal().token(),
        TopicConfigs.createChange(exchange.getView(), topic, changes, validatesOnly));
  }

  /** Returns the empty string for a deletion. */
  private static String getNewValue(AlterableConfig config) {
    if (config.configOperation() == OpType.DELETE.id()) {
      return "";
    }
    if (config.configOperation() != OpType.SET.id()
        || Objects.requireNonNullElse(config.value(), "").isEmpty()) {
      throw Errors.INVALID_CONFIG.exception(
          "config %.100s needs the operation DELETE, or SET with a value".formatted(config.name()));
    }
    return config.value();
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
    return result.setConfigs(
        TopicConfigs.describeTopic(exchange.getView(), topic).stream()
            .filter(config -> names == null || names.isEmpty() || names.contains(config.name()))
            .toList());
  }
}
