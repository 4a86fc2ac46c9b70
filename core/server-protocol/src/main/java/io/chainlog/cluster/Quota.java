package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.Locale;

/**
 * A limit on the rate of appends to each log. Every name that {@code pattern} matches has a limit
 * of its own.
 *
 * @param pattern an exact name, or a prefix followed by {@code *}
 */
@SinceVersion(ClusterVersion.RELEASE_1_2)
public record Quota(Subject subject, String pattern, long bytesPerSecond) {
  /** What a pattern names. */
  public enum Subject {
    CREDENTIAL,
    /** A client id up to its first {@code #}, which for a Kafka producer is its user name. */
    CLIENT_ID,
    TOPIC;

    /** Returns the name in messages. */
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }
}
