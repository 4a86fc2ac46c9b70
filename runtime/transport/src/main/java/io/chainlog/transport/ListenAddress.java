package io.chainlog.transport;

import io.chainlog.transport.security.SecurityConfig;
import org.jspecify.annotations.Nullable;

/** The address that a server binds, and the address at which other processes reach it. */
public record ListenAddress(HostPort bind, HostPort advertised) {
  public ListenAddress {
    if (advertised.isWildcard()) {
      throw new IllegalArgumentException(
          "advertised address %s is a wildcard; set an advertised address that other hosts can reach"
              .formatted(advertised));
    }
  }

  /** Parses both addresses. A null {@code advertised} means the bind address. */
  public static ListenAddress parseAddresses(String bind, @Nullable String advertised) {
    return new ListenAddress(
        HostPort.parseAddress(bind), HostPort.parseAddress(advertised == null ? bind : advertised));
  }

  public static ListenAddress createLoopback(int port) {
    var address = new HostPort("127.0.0.1", port);
    return new ListenAddress(address, address);
  }

  /** Refuses a bind address outside loopback unless security is on or explicitly waived. */
  public void checkExposure(SecurityConfig security) {
    if (!security.isEnabled() && !security.insecure() && !bind.resolveHost().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "bind address %s is not loopback; set a security directory, or pass --insecure"
              .formatted(bind));
    }
  }
}
