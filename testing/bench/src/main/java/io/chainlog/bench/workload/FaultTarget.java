package io.chainlog.bench.workload;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A selector of processes, which is resolved when its fault fires.
 *
 * @param log a log index, or {@link #RANDOM_LOG}; 0 for selectors that name no log
 */
public record FaultTarget(String text, Kind kind, int log) {
  public static final int RANDOM_LOG = -1;

  private static final Pattern LOG_SELECTOR =
      Pattern.compile("(head|middle|tail|syncing|chain):(hottest|random|[0-9]{1,9})");
  private static final Pattern PROCESS_SELECTOR =
      Pattern.compile("(node|gateway):(random|all)|controller:(leader|follower|majority|all)");

  private static final String SITE_PREFIX = "site:";

  public enum Kind {
    HEAD,
    MIDDLE,
    TAIL,
    SYNCING,
    CHAIN,
    NODE_RANDOM,
    NODE_ALL,
    GATEWAY_RANDOM,
    GATEWAY_ALL,
    CONTROLLER_LEADER,
    CONTROLLER_FOLLOWER,
    CONTROLLER_MAJORITY,
    CONTROLLER_ALL,
    SITE,
    SITE_OF_LEADER
  }

  /** Returns null unless {@code text} is a selector for a cluster with {@code logCount} logs. */
  public static @Nullable FaultTarget parseTarget(String text, int logCount) {
    if (text.startsWith(SITE_PREFIX)) {
      return new FaultTarget(text, text.equals("site:leader") ? Kind.SITE_OF_LEADER : Kind.SITE, 0);
    }
    if (PROCESS_SELECTOR.matcher(text).matches()) {
      return new FaultTarget(text, parseKind(text.replace(':', '_')), 0);
    }
    Matcher matcher = LOG_SELECTOR.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int log =
        switch (matcher.group(2)) {
          case "hottest" -> 0;
          case "random" -> RANDOM_LOG;
          default -> Integer.parseInt(matcher.group(2));
        };
    return log < logCount ? new FaultTarget(text, parseKind(matcher.group(1)), log) : null;
  }

  /** Returns the label in a selector of kind {@code SITE}. */
  public String getSite() {
    return text.substring(SITE_PREFIX.length());
  }

  boolean maySelect(boolean controllers) {
    return text.startsWith(SITE_PREFIX)
        || (!selectsGateways() && text.startsWith("controller:") == controllers);
  }

  boolean selectsGateways() {
    return kind == Kind.GATEWAY_RANDOM || kind == Kind.GATEWAY_ALL;
  }

  private static Kind parseKind(String name) {
    return Kind.valueOf(name.toUpperCase(Locale.ROOT));
  }
}
