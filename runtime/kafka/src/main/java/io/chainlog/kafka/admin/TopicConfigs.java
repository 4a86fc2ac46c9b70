package io.chainlog.kafka.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.protocol.KeyHashType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;

/** The mapping between Kafka's topic configuration and a topic's settings. */
final class TopicConfigs {
  private static final String RETENTION_MS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";
  private static final String MIN_INSYNC_REPLICAS = "min.insync.replicas";
  private static final String KEY_HASH = "key.hash";
  private static final String TIMESTAMP_TYPE = "message.timestamp.type";
  private static final long UNLIMITED = -1;

  private TopicConfigs() {}

  /** Returns the settings that have one possible value. */
  private static Map<String, String> getFixedConfigs(ClusterView view) {
    TimestampType type =
        view.storesProducerTimestamps() ? TimestampType.CREATE_TIME : TimestampType.LOG_APPEND_TIME;
    return Map.of("cleanup.policy", "delete", TIMESTAMP_TYPE, type.name);
  }

  static Map<String, String> describeTopic(ClusterView view, TopicDescriptor topic) {
    var configs = new TreeMap<>(getFixedConfigs(view));
    configs.put(
        RETENTION_MS, Long.toString(topic.retentionMs() == 0 ? UNLIMITED : topic.retentionMs()));
    configs.put(
        RETENTION_BYTES,
        Long.toString(topic.retentionBytes() == 0 ? UNLIMITED : topic.retentionBytes()));
    configs.put(MIN_INSYNC_REPLICAS, Integer.toString(topic.minChainLength()));
    configs.put(KEY_HASH, topic.keyHash().getSettingValue());
    return configs;
  }

  /** Throws {@link ApiException} for a setting that the topic would not honor. */
  static AdminRequest.CreateTopic createRequest(
      ClusterView view, CreatableTopic topic, int chainLength, boolean isPreview) {
    var configs = new HashMap<String, String>();
    topic.configs().forEach(config -> configs.put(config.name(), String.valueOf(config.value())));
    getFixedConfigs(view).forEach(configs::remove);
    if (TimestampType.CREATE_TIME.name.equals(configs.get(TIMESTAMP_TYPE))) {
      throw Errors.INVALID_CONFIG.exception(
          ClusterVersion.formatRefusal(
              TIMESTAMP_TYPE + "=CreateTime",
              ClusterVersion.RELEASE_1_2,
              view.getClusterVersion()));
    }
    AdminRequest.CreateTopic request;
    try {
      request =
          new AdminRequest.CreateTopic(
              topic.name(),
              topic.numPartitions() == -1 ? 1 : topic.numPartitions(),
              chainLength,
              parseMinChainLength(removeConfig(configs, MIN_INSYNC_REPLICAS, 1), chainLength),
              parseLimit(removeConfig(configs, RETENTION_BYTES, UNLIMITED)),
              parseLimit(removeConfig(configs, RETENTION_MS, UNLIMITED)),
              KeyHashType.parseType(
                  removeConfig(configs, KEY_HASH, KeyHashType.DEFAULT.getSettingValue())),
              isPreview);
    } catch (IllegalArgumentException e) {
      throw Errors.INVALID_CONFIG.exception(
          "invalid value in the topic's configuration: " + e.getMessage());
    }
    if (!configs.isEmpty()) {
      throw Errors.INVALID_CONFIG.exception(
          "chainlog does not support %.200s; it supports %s and %s"
              .formatted(
                  configs,
                  List.of(RETENTION_MS, RETENTION_BYTES, MIN_INSYNC_REPLICAS, KEY_HASH),
                  new TreeMap<>(getFixedConfigs(view))));
    }
    return request;
  }

  private static String removeConfig(
      Map<String, String> configs, String name, Object defaultValue) {
    return Objects.requireNonNullElse(configs.remove(name), defaultValue.toString());
  }

  /** Kafka's default of 1 is a lower bound, and no request for appends on a single disk. */
  private static int parseMinChainLength(String text, int chainLength) {
    int minimum = Integer.parseInt(text);
    return minimum == 1 ? TopicAdmin.computeMinChainLength(chainLength) : minimum;
  }

  /** Kafka's 0 keeps nothing, and chainlog's 0 keeps everything. */
  private static long parseLimit(String text) {
    long limit = Long.parseLong(text);
    return limit < 0 ? 0 : Math.max(1, limit);
  }
}
