package io.chainlog.client.checkpoint;

import io.chainlog.client.LogName;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checkpoint of the reader {@code name} in one log. */
public record CheckpointId(String name, LogName log) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final Pattern CLIENT_ID =
      Pattern.compile("(" + NAME + "):([^:]+):([0-9]{1,9}):[0-9]+");

  public CheckpointId {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("checkpoint name=" + name + " does not match " + NAME);
    }
  }

  static Optional<CheckpointId> parseClientId(String clientId) {
    return Optional.of(CLIENT_ID.matcher(clientId))
        .filter(Matcher::matches)
        .map(
            match ->
                new CheckpointId(
                    match.group(1), new LogName(match.group(2), Integer.parseInt(match.group(3)))));
  }

  String formatClientId(int logId) {
    return name + ":" + log.topic() + ":" + log.index() + ":" + logId;
  }
}
