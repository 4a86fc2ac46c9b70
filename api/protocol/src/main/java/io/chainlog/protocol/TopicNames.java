package io.chainlog.protocol;

import java.util.regex.Pattern;

/** Topic names that have the same meaning to clients and controllers. */
public final class TopicNames {
  /** Stores readers' checkpoints. The controller refuses retention on it. */
  public static final String CHECKPOINTS = "checkpoints";

  /** The client id of the pages in a snapshot topic. */
  public static final String SNAPSHOT_CLIENT_ID = "chainlog-compactor";

  public static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]{0,127}");

  /** No name that matches {@link #PATTERN} ends in it. */
  private static final String SNAPSHOT_SUFFIX = "~snapshot";

  private TopicNames() {}

  /** Returns the topic whose logs hold what compaction has kept of those of {@code topic}. */
  public static String formatSnapshotTopic(String topic) {
    return topic + SNAPSHOT_SUFFIX;
  }

  public static boolean isSnapshotTopic(String topic) {
    return topic.endsWith(SNAPSHOT_SUFFIX);
  }

  /** Returns the compacted topic for a snapshot topic, and any other {@code topic} itself. */
  public static String removeSnapshotSuffix(String topic) {
    return isSnapshotTopic(topic)
        ? topic.substring(0, topic.length() - SNAPSHOT_SUFFIX.length())
        : topic;
  }
}
