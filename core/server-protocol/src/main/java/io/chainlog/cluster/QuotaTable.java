package io.chainlog.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the quota of a name: that of the exact name, else that of the longest prefix. Immutable.
 */
public final class QuotaTable {
  public static final QuotaTable EMPTY = new QuotaTable(List.of());

  /** In place of a rate: there is no quota. */
  public static final long NO_LIMIT = 0;

  private record Key(Quota.Subject subject, String name) {}

  private final Map<Key, Long> ratesByName = new HashMap<>();

  /** Longest first. */
  private final List<Quota> prefixQuotas;

  public QuotaTable(List<Quota> quotas) {
    quotas.forEach(
        quota ->
            ratesByName.put(new Key(quota.subject(), quota.pattern()), quota.bytesPerSecond()));
    prefixQuotas =
        quotas.stream()
            .filter(quota -> quota.pattern().endsWith("*"))
            .sorted(Comparator.comparingInt(quota -> -quota.pattern().length()))
            .toList();
  }

  /** Returns the name that quotas of {@code subject} match for an append. */
  public static String selectName(Quota.Subject subject, Sender sender, String topic) {
    return switch (subject) {
      case CREDENTIAL -> sender.credentialId();
      case CLIENT_ID -> {
        int endIndex = sender.clientId().indexOf('#', 1);
        yield endIndex < 0 ? sender.clientId() : sender.clientId().substring(0, endIndex);
      }
      case TOPIC -> topic;
    };
  }

  public boolean isEmpty() {
    return ratesByName.isEmpty();
  }

  /** Returns whether any quota applies to the appends of {@code sender} to {@code topic}. */
  public boolean hasQuota(Sender sender, String topic) {
    for (Quota.Subject subject : Quota.Subject.values()) {
      if (findRate(subject, selectName(subject, sender, topic)) != NO_LIMIT) {
        return true;
      }
    }
    return false;
  }

  /** Returns bytes a second, or {@link #NO_LIMIT}. No pattern matches an absent credential. */
  public long findRate(Quota.Subject subject, String name) {
    if (name.isEmpty()) {
      return NO_LIMIT;
    }
    Long rate = ratesByName.get(new Key(subject, name));
    if (rate != null) {
      return rate;
    }
    for (Quota quota : prefixQuotas) {
      if (quota.subject() == subject
          && name.regionMatches(0, quota.pattern(), 0, quota.pattern().length() - 1)) {
        return quota.bytesPerSecond();
      }
    }
    return NO_LIMIT;
  }
}
