package io.chainlog.transport.security;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The security settings of a node or controller.
 *
 * @param directory a member directory made by {@link ClusterAuthority}; null turns off TLS and
 *     credentials
 * @param insecure whether addresses outside loopback may be bound although security is off
 */
public record SecurityConfig(@Nullable Path directory, boolean insecure) {
  /** No TLS and no credentials, on loopback only. */
  public static final SecurityConfig LOOPBACK_ONLY = new SecurityConfig(null, false);

  public SecurityConfig {
    if (directory != null && insecure) {
      throw new IllegalArgumentException(
          "--insecure contradicts the security directory " + directory);
    }
  }

  public boolean isEnabled() {
    return directory != null;
  }
}
