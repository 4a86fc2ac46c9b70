package io.chainlog.kafka.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.TopicSetting;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.protocol.KeyHashType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/**
 * The mapping between Kafka's topic configs and a topic's settings. Methods throw {@link
 * ApiException} for a config that the topic would not honor.
 */
final class TopicConfigs {
  private static final String RETENTION_MS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";
  private static final String MIN_INSYNC_REPLICAS = "min.insync.replicas";
  private static final String KEY_HASH = "key.hash";
  private static final String TIMESTAMP_TYPE = "message.timestamp.type";
  private static final String COMPRESSION_TYPE = "compression.type";
  private static final long UNLIMITED = -1;

  /** The last alternative is for a foreign-key join, whose generated names are in upper case. */
  private static final Pattern STREAMS_TOPIC_SUFFIX =
      Pattern.compile(
          "-(changelog|repartition|(?i:subscription-(registration|response))(-\\d+)?-topic)$");

  private TopicConfigs() {}

  /**
   * MirrorMaker copies every config that is neither read-only nor a default, and Kafka refuses
   * those that it does not know. So only configs that Kafka has are shown as writable.
   */
  static List<DescribeConfigsResourceResult> describeTopic(
      ClusterView view, TopicDescriptor topic) {
    var results = new ArrayList<DescribeConfigsResourceResult>();
    getFixedConfigs(view).forEach((key, value) -> results.add(describeConfig(key, value, true)));
    results.add(describeConfig(MIN_INSYNC_REPLICAS, topic.minChainLength(), true));
    results.add(describeConfig(KEY_HASH, topic.keyHash().getSettingValue(), true));
    results.add(describeConfig(RETENTION_MS, formatLimit(topic.retentionMs()), false));
    results.add(describeConfig(RETENTION_BYTES, formatLimit(topic.retentionBytes()), false));
    Map<String, String> assigned = topic.config().toMap();
    for (TopicSetting setting : TopicSetting.values()) {
      var result =
          describeConfig(
              setting.getKey(),
              topic.config().getValue(setting),
              /* isReadOnly= */ setting.getKey().startsWith("kafka."));
      results.add(
          assigned.containsKey(setting.getKey())
              ? result
              : result.setConfigSource(ConfigSource.DEFAULT_CONFIG.id()));
    }
    return results;
  }

  static AdminRequest.CreateTopic createRequest(
      ClusterView view, CreatableTopic topic, int chainLength, boolean isPreview) {
    var configs = new HashMap<String, String>();
    topic.configs().forEach(config -> configs.put(config.name(), String.valueOf(config.value())));
    return convertParseFailure(
        () -> {
          var request =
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
          TopicConfig given = convertSettings(view, configs);
          return request.withConfig(
              view.getClusterVersion() < ClusterVersion.RELEASE_1_2
                  ? TopicConfig.NONE
                  : chooseToolDefaults(topic.name()).applyChanges(given));
        });
  }

  /** In {@code changes}, an empty value restores the default. */
  static AdminRequest.ConfigureTopic createChange(
      ClusterView view, TopicDescriptor topic, Map<String, String> changes, boolean isPreview) {
    var configs = new HashMap<>(changes);
    return convertParseFailure(
        () -> {
          // MirrorMaker resets every config that the source leaves at Kafka's default, including
          // many that chainlog lacks. That default is 7 days, so such a request removes no limit.
          boolean resetsAllDefaults =
              configs
                  .entrySet()
                  .removeIf(
                      config ->
                          config.getValue().isEmpty()
                              && TopicSetting.findSetting(config.getKey()) == null
                              && !Set.of(RETENTION_BYTES, RETENTION_MS).contains(config.getKey()));
          if (resetsAllDefaults) {
            configs.remove(RETENTION_BYTES, "");
            configs.remove(RETENTION_MS, "");
          }
          Long retentionBytes = parseChangedLimit(configs.remove(RETENTION_BYTES));
          Long retentionMs = parseChangedLimit(configs.remove(RETENTION_MS));
          configs.remove(KEY_HASH, topic.keyHash().getSettingValue());
          if (configs.containsKey(KEY_HASH)) {
            throw Errors.INVALID_CONFIG.exception("a topic's key.hash cannot be changed");
          }
          String minimum = configs.remove(MIN_INSYNC_REPLICAS);
          if (minimum != null
              && parseMinChainLength(minimum, topic.chainLength()) != topic.minChainLength()) {
            throw Errors.INVALID_CONFIG.exception(
                "to change min.insync.replicas, run: chainlog topic set-chain-length");
          }
          return new AdminRequest.ConfigureTopic(
              topic.name(),
              convertSettings(view, configs),
              retentionBytes,
              retentionMs,
              isPreview,
              /* resumesAgeLimit= */ false);
        });
  }

  /**
   * Returns what the tools need that create their own topics, and have no way to pass chainlog's
   * settings. Connect's tasks, MirrorMaker's included, keep a source's partitions. Streams writes
   * its internal topics to the partition of the task. No default admits a producer without
   * idempotence, whose retries would store records twice.
   */
  private static TopicConfig chooseToolDefaults(String topic) {
    boolean belongsToStreams = STREAMS_TOPIC_SUFFIX.matcher(topic).find();
    return TopicConfig.createChanges(
        Map.of(
            TopicSetting.ALLOW_ANY_PARTITION.getKey(),
            belongsToStreams ? "true" : TopicSetting.CONNECT_SCOPE));
  }

  /** Returns the configs that have one possible value. */
  private static Map<String, String> getFixedConfigs(ClusterView view) {
    TimestampType type =
        view.storesProducerTimestamps() ? TimestampType.CREATE_TIME : TimestampType.LOG_APPEND_TIME;
    return new TreeMap<>(
        Map.of(
            TIMESTAMP_TYPE,
            type.name,
            COMPRESSION_TYPE,
            "uncompressed",
            "unclean.leader.election.enable",
            "false"));
  }

  /** {@code configs} may have only {@link TopicSetting}s, and fixed configs with their values. */
  private static TopicConfig convertSettings(ClusterView view, Map<String, String> configs) {
    getFixedConfigs(view).forEach(configs::remove);
    configs.replace(TopicSetting.CLEANUP_POLICY.getKey(), TopicSetting.DELETE_POLICY, "");
    // Kafka's default asks the broker to impose no codec.
    configs.remove(COMPRESSION_TYPE, "producer");
    if (TimestampType.CREATE_TIME.name.equals(configs.get(TIMESTAMP_TYPE))) {
      throw refuseBelowVersion(view, TIMESTAMP_TYPE + "=CreateTime");
    }
    var unsupported = new TreeMap<>(configs);
    TopicSetting.listKeys().forEach(unsupported::remove);
    if (!unsupported.isEmpty()) {
      throw Errors.INVALID_CONFIG.exception(
          "chainlog does not support %.200s; it supports %s and %s"
              .formatted(
                  unsupported,
                  Stream.concat(
                          Stream.of(RETENTION_MS, RETENTION_BYTES, MIN_INSYNC_REPLICAS, KEY_HASH),
                          TopicSetting.listKeys().stream())
                      .toList(),
                  getFixedConfigs(view)));
    }
    TopicConfig changes = TopicConfig.createChanges(configs);
    TopicConfig parsed = TopicConfig.NONE.applyChanges(changes);
    if (!parsed.equals(TopicConfig.NONE) && view.getClusterVersion() < ClusterVersion.RELEASE_1_2) {
      throw refuseBelowVersion(view, parsed.formatAssignments());
    }
    return changes;
  }

  private static ApiException refuseBelowVersion(ClusterView view, String feature) {
    return Errors.INVALID_CONFIG.exception(
        ClusterVersion.formatRefusal(
            feature, ClusterVersion.RELEASE_1_2, view.getClusterVersion()));
  }

  private static <T> T convertParseFailure(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw Errors.INVALID_CONFIG.exception(
          "invalid value in the topic's configuration: %.400s".formatted(e.getMessage()));
    }
  }

  private static DescribeConfigsResourceResult describeConfig(
      String key, Object value, boolean isReadOnly) {
    return new DescribeConfigsResourceResult()
        .setName(key)
        .setValue(value.toString())
        .setReadOnly(isReadOnly)
        .setConfigSource(ConfigSource.TOPIC_CONFIG.id());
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

  private static @Nullable Long parseChangedLimit(@Nullable String text) {
    if (text == null) {
      return null;
    }
    return text.isEmpty() ? 0 : parseLimit(text);
  }

  private static long formatLimit(long limit) {
    return limit == 0 ? UNLIMITED : limit;
  }
}
