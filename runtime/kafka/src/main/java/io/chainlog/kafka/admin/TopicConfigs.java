package io.chainlog.kafka.admin;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.KeyHashType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;

/** The mapping between Kafka's topic configuration and a topic's settings. */
final class TopicConfigs {
  private static final String RETENTION_MS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";
  private static final String MIN_INSYNC_REPLICAS = "min.insync.replicas";
  private static final String KEY_HASH = "key.hash";
  private static final long UNLIMITED = -1;

  /** Settings that have one possible value. */
  private static final Map<String, String> FIXED_CONFIGS =
      Map.of("cleanup.policy", "delete", "message.timestamp.type", "LogAppendTime");

  private TopicConfigs() {}

  static Map<String, String> describeTopic(TopicDescriptor topic) {
    var configs = new TreeMap<>(FIXED_CONFIGS);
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
      CreatableTopic topic, int chainLength, boolean isPreview) {
    var configs = new HashMap<String, String>();
    topic.configs().forEach(config -> configs.put(config.name(), String.valueOf(config.value())));
    FIXED_CONFIGS.forEach(configs::remove);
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
                  removeConfig(configs, KEY_HASH, KeyHashType.MURMUR2.getSettingValue())),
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
                  new TreeMap<>(FIXED_CONFIGS)));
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
