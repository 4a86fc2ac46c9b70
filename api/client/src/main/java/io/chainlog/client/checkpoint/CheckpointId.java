package io.chainlog.client.checkpoint;

import io.chainlog.client.LogName;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The checkpoint of the reader {@code name} in one log. */
public record CheckpointId(String name, LogName log) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final Pattern CLIENT_ID =
      Pattern.compile("(" + NAME + "):([^:]+):([0-9]{1,9}):[0-9]+");

  private static final Pattern GROUP_CLIENT_ID = Pattern.compile("(" + NAME + "):group");

  public CheckpointId {
    checkName(name);
  }

  static void checkName(String name) {
    if (!isValidName(name)) {
      throw new IllegalArgumentException("checkpoint name=" + name + " does not match " + NAME);
    }
  }

  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Returns the register that holds the membership of the consumer group {@code name}. */
  public static String formatGroupClientId(String name) {
    return name + ":group";
  }

  /** Returns the reader or consumer group to which the register {@code clientId} belongs. */
  public static Optional<String> findName(String clientId) {
    return Stream.of(CLIENT_ID, GROUP_CLIENT_ID)
        .map(pattern -> pattern.matcher(clientId))
        .filter(Matcher::matches)
        .map(match -> match.group(1))
        .findFirst();
  }

  static Optional<CheckpointId> parseClientId(String clientId) {
    return Optional.of(CLIENT_ID.matcher(clientId))
        .filter(Matcher::matches)
        .map(
            match ->
                new CheckpointId(
                    match.group(1), new LogName(match.group(2), Integer.parseInt(match.group(3)))));
  }

  /** Returns the register of this checkpoint in the log {@code logId}. */
  public String formatClientId(int logId) {
    return name + ":" + log.topic() + ":" + log.index() + ":" + logId;
  }
}
