package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The caller for whom a relay appends, as the HTTP and Kafka listeners do. The head applies the
 * caller's quotas. The client does not pause for them, because the relay must: it records the delay
 * here, and treats {@code QUOTA_EXCEEDED} as final. Not a supported API.
 */
public final class RelayedSender {
  private final String credentialId;

  /** Written on the client's event loop. */
  private volatile int throttleMs;

  /** {@code credentialId} is empty without security. */
  public RelayedSender(String credentialId) {
    this.credentialId = credentialId;
  }

  public String getCredentialId() {
    return credentialId;
  }

  /** Returns the longest delay that a head has asked for, or 0. */
  public int getThrottleMs() {
    return throttleMs;
  }

  public void recordThrottle(int delayMs) {
    throttleMs = Math.max(throttleMs, delayMs);
  }

  /**
   * Returns whether the client repeats an append of {@code sender} that was refused with {@code
   * code}.
   */
  public static boolean isRetried(ErrorCode code, @Nullable RelayedSender sender) {
    return code.isRetryable() && (code != ErrorCode.QUOTA_EXCEEDED || sender == null);
  }
}
