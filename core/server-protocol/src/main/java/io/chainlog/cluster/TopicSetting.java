package io.chainlog.cluster;

import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link TopicConfig}. Those that Kafka has keep its names and units. */
public enum TopicSetting {
  /** The Kafka producers that may write without idempotence. */
  ALLOW_NON_IDEMPOTENT("kafka.allow.non.idempotent", "false", TopicSetting::parseScope),
  /** The Kafka producers that may write a keyed record to a partition other than its key's. */
  ALLOW_ANY_PARTITION("kafka.allow.any.partition", "false", TopicSetting::parseScope),
  CLEANUP_POLICY("cleanup.policy", TopicSetting.DELETE_POLICY, TopicSetting::parsePolicy),
  /** Younger entries are not compacted, so that a producer's retry gets its original offset. */
  MIN_COMPACTION_LAG_MS("min.compaction.lag.ms", 300_000, TopicSetting::parseCount),
  MAX_COMPACTION_LAG_MS("max.compaction.lag.ms", Long.MAX_VALUE, TopicSetting::parseCount),
  MIN_CLEANABLE_DIRTY_RATIO("min.cleanable.dirty.ratio", 0.5, TopicSetting::parseRatio),
  /** For how long a tombstone stays after the values that it replaced have been removed. */
  DELETE_RETENTION_MS("delete.retention.ms", 86_400_000, TopicSetting::parseCount),
  MAX_MESSAGE_BYTES("max.message.bytes", Integer.MAX_VALUE, TopicSetting::parseCount),
  /**
   * The new bytes for which a compaction waits. Retention trims at any entry, so it never waits.
   */
  SEGMENT_BYTES("segment.bytes", 16 << 20, TopicSetting::parseCount),
  /** The longest time of that wait. */
  SEGMENT_MS("segment.ms", 3_600_000, TopicSetting::parseCount);

  /** The value of a {@code kafka.allow} setting that covers only the tasks of Kafka Connect. */
  public static final String CONNECT_SCOPE = "connect";

  public static final String DELETE_POLICY = "delete";
  static final String COMPACT_POLICY = "compact";

  private final String key;
  private final String defaultValue;

  @SuppressWarnings("ImmutableEnumChecker") // The parsers have no state.
  private final UnaryOperator<String> parser;

  TopicSetting(String key, Object defaultValue, UnaryOperator<String> parser) {
    this.key = key;
    this.defaultValue = defaultValue.toString();
    this.parser = parser;
  }

  public static @Nullable TopicSetting findSetting(String key) {
    return Stream.of(values()).filter(setting -> setting.key.equals(key)).findAny().orElse(null);
  }

  public static List<String> listKeys() {
    return Stream.of(values()).map(TopicSetting::getKey).toList();
  }

  public String getKey() {
    return key;
  }

  public String getDefaultValue() {
    return defaultValue;
  }

  /** Returns the canonical form of {@code text}, or throws {@link IllegalArgumentException}. */
  String parseValue(String text) {
    try {
      return parser.apply(text.strip());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s=%.60s is invalid: %s".formatted(key, text, e.getMessage()), e);
    }
  }

  private static String parseScope(String text) {
    if (!List.of("false", CONNECT_SCOPE, "true").contains(text)) {
      throw new IllegalArgumentException("expected false, connect or true");
    }
    return text;
  }

  private static String parsePolicy(String text) {
    var policies = new TreeSet<>(List.of(text.split(" *, *", -1)));
    if (!List.of(COMPACT_POLICY, DELETE_POLICY).containsAll(policies)) {
      throw new IllegalArgumentException("expected delete, compact or compact,delete");
    }
    return String.join(",", policies);
  }

  private static String parseRatio(String text) {
    double ratio = Double.parseDouble(text);
    if (!(ratio >= 0 && ratio <= 1)) {
      throw new IllegalArgumentException("expected a number from 0 to 1");
    }
    return Double.toString(ratio);
  }

  private static String parseCount(String text) {
    if (!text.matches("[0-9]{1,19}") || Long.parseUnsignedLong(text) < 0) {
      throw new IllegalArgumentException("expected an integer from 0 to " + Long.MAX_VALUE);
    }
    return Long.toString(Long.parseLong(text));
  }
}
