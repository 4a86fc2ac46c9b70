package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The {@link TopicSetting}s that have been given a value.
 *
 * @param assignments in a topic, sorted by key and with canonical values
 */
public record TopicConfig(List<Assignment> assignments) {
  public static final TopicConfig NONE = new TopicConfig(List.of());

  /** In a request, an empty {@code value} restores the default. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  public record Assignment(String key, String value) {}

  /** Checks neither keys nor values; see {@link #applyChanges}. */
  public static TopicConfig createChanges(Map<String, String> valuesByKey) {
    return new TopicConfig(
        new TreeMap<>(valuesByKey)
            .entrySet().stream()
                .map(entry -> new Assignment(entry.getKey(), entry.getValue()))
                .toList());
  }

  /** Throws {@link IllegalArgumentException} for an unknown key or an invalid value. */
  public TopicConfig applyChanges(TopicConfig changes) {
    Map<String, String> values = toMap();
    for (Assignment change : changes.assignments) {
      TopicSetting setting = TopicSetting.findSetting(change.key());
      if (setting == null) {
        throw new IllegalArgumentException(
            "'%.100s' is no topic setting; expected one of %s"
                .formatted(change.key(), TopicSetting.listKeys()));
      }
      if (change.value().isEmpty()) {
        values.remove(change.key());
      } else {
        values.put(change.key(), setting.parseValue(change.value()));
      }
    }
    return createChanges(values);
  }

  public String getValue(TopicSetting setting) {
    for (Assignment assignment : assignments) {
      if (assignment.key().equals(setting.getKey())) {
        return assignment.value();
      }
    }
    return setting.getDefaultValue();
  }

  public long getNumber(TopicSetting setting) {
    return Long.parseLong(getValue(setting));
  }

  public boolean isCompacted() {
    return getValue(TopicSetting.CLEANUP_POLICY).contains(TopicSetting.COMPACT_POLICY);
  }

  /** As in Kafka, retention limits have no effect under {@code cleanup.policy=compact}. */
  public boolean appliesRetention() {
    return getValue(TopicSetting.CLEANUP_POLICY).contains(TopicSetting.DELETE_POLICY);
  }

  public Map<String, String> toMap() {
    var values = new TreeMap<String, String>();
    assignments.forEach(assignment -> values.put(assignment.key(), assignment.value()));
    return values;
  }

  public String formatAssignments() {
    return assignments.stream()
        .map(assignment -> assignment.key() + "=" + assignment.value())
        .collect(Collectors.joining(" "));
  }
}
