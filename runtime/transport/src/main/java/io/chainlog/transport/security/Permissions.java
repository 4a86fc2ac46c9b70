package io.chainlog.transport.security;

import io.chainlog.protocol.TopicNames;
import java.util.List;
import java.util.Set;

/**
 * What a credential grants. A pattern is an exact name, or a prefix followed by {@code *}.
 *
 * @param topicPatterns the topics on which the actions are allowed
 * @param clientIdPattern the client ids that may be appended under; empty without {@code APPEND}
 * @param groupPatterns the consumer groups that Kafka clients may use
 */
public record Permissions(
    Set<Action> actions,
    List<String> topicPatterns,
    String clientIdPattern,
    List<String> groupPatterns) {
  /**
   * What every connection has when security is off, and a member's credential. Release 1.1.0 issues
   * and expects exactly these actions; an admin of all topics may also archive.
   */
  public static final Permissions UNRESTRICTED =
      new Permissions(Set.of(Action.APPEND, Action.READ, Action.ADMIN), List.of("*"), "*");

  /** No action implies another. */
  public enum Action {
    APPEND,
    READ,
    ADMIN,
    /** Reports what is archived, and so allows its trim. */
    ARCHIVE
  }

  public Permissions(Set<Action> actions, List<String> topicPatterns, String clientIdPattern) {
    this(actions, topicPatterns, clientIdPattern, List.of());
  }

  public Permissions {
    groupPatterns = List.copyOf(groupPatterns);
    actions = Set.copyOf(actions);
    topicPatterns = List.copyOf(topicPatterns);
    if (actions.isEmpty() || topicPatterns.isEmpty()) {
      throw new IllegalArgumentException(
          "a credential needs an action and a topic, got actions=%s topics=%s"
              .formatted(actions, topicPatterns));
    }
    if (actions.contains(Action.APPEND) && clientIdPattern.isEmpty()) {
      throw new IllegalArgumentException("an append credential needs a client id or a prefix");
    }
  }

  /** Readers of a compacted topic read its snapshots, which only the nodes write. */
  public boolean allowsAction(Action action, String topic) {
    if (action == Action.APPEND && TopicNames.isSnapshotTopic(topic)) {
      return allowsActionOnAllTopics(Action.ADMIN);
    }
    return actions.contains(action) && coversTopic(topic);
  }

  /** Returns whether the action is allowed on every topic, as changes to the cluster require. */
  public boolean allowsActionOnAllTopics(Action action) {
    return actions.contains(action) && topicPatterns.contains("*");
  }

  /** Returns whether any action is allowed on {@code topic}. */
  public boolean coversTopic(String topic) {
    String name = TopicNames.removeSnapshotSuffix(topic);
    return topicPatterns.stream().anyMatch(pattern -> matchesPattern(pattern, name));
  }

  /** Whoever may append to snapshot topics may use the client id of their pages. */
  public boolean coversClientId(String clientId) {
    return matchesPattern(clientIdPattern, clientId)
        || (clientId.equals(TopicNames.SNAPSHOT_CLIENT_ID)
            && allowsActionOnAllTopics(Action.ADMIN));
  }

  public boolean coversGroup(String groupId) {
    return groupPatterns.stream().anyMatch(pattern -> matchesPattern(pattern, groupId));
  }

  private static boolean matchesPattern(String pattern, String name) {
    return pattern.endsWith("*")
        ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
        : name.equals(pattern);
  }
}
