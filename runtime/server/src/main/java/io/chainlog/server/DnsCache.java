package io.chainlog.server;

import java.security.Security;

/**
 * Lets a process find a peer whose name has a new address. By default the JVM caches answers for 30
 * s and failures for 10 s.
 */
public final class DnsCache {
  private static final String TTL_PROPERTY = "networkaddress.cache.ttl";
  static final int TTL_SECONDS = 1;

  /** For this long, the last answer is used while lookups fail. */
  private static final int STALE_TTL_SECONDS = 86_400;

  private DnsCache() {}

  /** Must precede the first lookup, at which the JVM reads these properties. */
  public static void configureCache() {
    String ttl = Integer.toString(TTL_SECONDS);
    Security.setProperty(TTL_PROPERTY, ttl);
    Security.setProperty("networkaddress.cache.negative.ttl", ttl);
    Security.setProperty("networkaddress.cache.stale.ttl", Integer.toString(STALE_TTL_SECONDS));
    // The gRPC channels between controllers have their own cache, and read a system property.
    System.setProperty(TTL_PROPERTY, ttl);
  }
}
