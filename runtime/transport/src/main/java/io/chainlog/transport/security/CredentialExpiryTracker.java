package io.chainlog.transport.security;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first to expire of the credentials that were used in this period or the previous one.
 * Open connections are checked more often than that, so theirs always count. Thread-safe.
 */
final class CredentialExpiryTracker {
  static final Duration PERIOD = Duration.ofMinutes(5);

  private volatile long periodIndex;
  private volatile @Nullable Credential current;
  private @Nullable Credential previous;

  /** Runs for every HTTP and Kafka request, so it locks only for a change. */
  void recordUse(Credential credential, Instant now) {
    if (computePeriodIndex(now) != periodIndex || expiresFirst(credential)) {
      synchronized (this) {
        advancePeriod(now);
        if (expiresFirst(credential)) {
          current = credential;
        }
      }
    }
  }

  synchronized Optional<Credential> findFirstToExpire(Instant now) {
    advancePeriod(now);
    return Stream.of(previous, current)
        .filter(Objects::nonNull)
        .min(Comparator.comparing(Credential::expiresAt));
  }

  private boolean expiresFirst(Credential credential) {
    Credential first = current;
    return first == null || credential.expiresAt().isBefore(first.expiresAt());
  }

  private static long computePeriodIndex(Instant now) {
    return now.getEpochSecond() / PERIOD.toSeconds();
  }

  private void advancePeriod(Instant now) {
    long index = computePeriodIndex(now);
    // Another thread may have started the period after this one read the clock.
    if (index != periodIndex && index != periodIndex - 1) {
      previous = index == periodIndex + 1 ? current : null;
      current = null;
      periodIndex = index;
    }
  }
}
