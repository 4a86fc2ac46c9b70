package io.chainlog.transport.security;

import io.chainlog.transport.security.Permissions.Action;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The most that nodes allow a gateway, whatever its callers' credentials grant. The subject of its
 * certificate has one attribute {@code OU=allow:ACTION}, {@code OU=topic:PATTERN} or {@code
 * OU=client:PATTERN} for each value.
 */
public record GatewayScope(
    Set<Action> actions, List<String> topicPatterns, String clientIdPattern) {
  private static final Set<Action> FORWARDED_ACTIONS = Set.of(Action.APPEND, Action.READ);

  /** It has no character that a subject would escape. */
  private static final Pattern TOPIC_PATTERN = Pattern.compile("[\\w.~-]+\\*?|\\*");

  private static final Pattern CLIENT_ID_PATTERN = Pattern.compile("[\\w.~:/@-]+\\*?|\\*");

  public static final GatewayScope UNLIMITED = new GatewayScope(FORWARDED_ACTIONS, List.of("*"));

  public GatewayScope(Set<Action> actions, List<String> topicPatterns) {
    this(actions, topicPatterns, /* clientIdPattern= */ "*");
  }

  public GatewayScope {
    if (!CLIENT_ID_PATTERN.matcher(clientIdPattern).matches()) {
      throw new IllegalArgumentException(
          "expected a client id or a prefix that ends in *, of letters, digits and _.~:/@-, got clientId="
              + clientIdPattern);
    }
    actions = Set.copyOf(actions);
    topicPatterns = topicPatterns.stream().sorted().toList();
    if (actions.isEmpty() || !FORWARDED_ACTIONS.containsAll(actions)) {
      throw new IllegalArgumentException(
          "a gateway's certificate can allow append and read, got actions=" + actions);
    }
    if (topicPatterns.isEmpty()
        || !topicPatterns.stream().allMatch(TOPIC_PATTERN.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "expected topic names, or prefixes that end in *, got topics=" + topicPatterns);
    }
  }

  /** A subject without actions or without topics, as from another tool, does not limit those. */
  static GatewayScope readScope(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    return UNLIMITED
        .replaceValues(
            streamValues(subject, "allow").map(Action::valueOf).collect(Collectors.toSet()),
            streamValues(subject, "topic").toList())
        .replaceClientIds(streamValues(subject, "client").findFirst().orElse("*"));
  }

  /** An empty argument keeps the present values. */
  public GatewayScope replaceValues(Set<Action> newActions, List<String> newTopicPatterns) {
    return new GatewayScope(
        newActions.isEmpty() ? actions : newActions,
        newTopicPatterns.isEmpty() ? topicPatterns : newTopicPatterns,
        clientIdPattern);
  }

  /** A null argument keeps the present pattern. */
  public GatewayScope replaceClientIds(@Nullable String newPattern) {
    return newPattern == null ? this : new GatewayScope(actions, topicPatterns, newPattern);
  }

  X500Principal createSubject() {
    return new X500Principal(
        Stream.of(
                actions.stream().sorted().map(action -> "allow:" + action),
                topicPatterns.stream().map(pattern -> "topic:" + pattern),
                Stream.of("client:" + clientIdPattern).filter(_ -> !clientIdPattern.equals("*")))
            .flatMap(values -> values)
            .map(value -> ",OU=" + value)
            .collect(Collectors.joining("", "CN=chainlog gateway", "")));
  }

  Permissions createPermissions() {
    return new Permissions(actions, topicPatterns, clientIdPattern);
  }

  private static Stream<String> streamValues(String subject, String key) {
    return Pattern.compile("(?:^|[,+])OU=" + key + ":([^,+]*)")
        .matcher(subject)
        .results()
        .map(match -> match.group(1));
  }
}
