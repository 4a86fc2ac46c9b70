package io.chainlog.replication.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Sender;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SharedRateLimitTest {
  private static final int RATE = 100_000;
  private static final long NANOS_PER_MS = 1_000_000;
  private static final Sender HEAVY = new Sender("", "heavy");
  private static final Sender LIGHT = new Sender("", "light");

  private final SharedRateLimit limit = new SharedRateLimit(RATE, -1_000_000_000);

  @BeforeEach
  void fillBurst() {
    limit.advanceTime(RATE, 0);
  }

  @Test
  void givesSendersThatObeyTheirDelaysEqualSharesOfTheRate() {
    int[] appendBytes = {1000, 20_000, 200_000};
    var sentBytes = new long[appendBytes.length];
    var resumeMs = new double[appendBytes.length];
    for (int nowMs = 0; nowMs < 300_000; nowMs++) {
      limit.advanceTime(RATE, nowMs * NANOS_PER_MS);
      for (int index = 0; index < appendBytes.length; index++) {
        var sender = new Sender("", "client-" + index);
        if (nowMs >= resumeMs[index]) {
          assertThat(limit.allowsBytes(sender, appendBytes[index])).isTrue();
          limit.chargeBytes(sender, appendBytes[index]);
          sentBytes[index] += appendBytes[index];
          resumeMs[index] = nowMs + 1000 * limit.computeDelaySeconds(sender);
        }
      }
    }

    for (long byteCount : sentBytes) {
      assertThat(byteCount).isBetween(9_000_000L, 11_000_000L);
    }
    assertThat(Arrays.stream(sentBytes).sum()).isBetween(29_500_000L, 31_000_000L);
  }

  @Test
  void holdsASenderThatIgnoresItsDelaysToTheRateAndNeverDelaysALightOne() {
    long heavyBytes = 0;
    for (int nowMs = 0; nowMs < 100_000; nowMs++) {
      limit.advanceTime(RATE, nowMs * NANOS_PER_MS);
      if (limit.allowsBytes(HEAVY, 10_000)) {
        limit.chargeBytes(HEAVY, 10_000);
        heavyBytes += 10_000;
      }
      if (nowMs % 100 == 0) {
        assertThat(limit.allowsBytes(LIGHT, 1000)).isTrue();
        limit.chargeBytes(LIGHT, 1000);
        assertThat(limit.computeDelaySeconds(LIGHT)).isZero();
      }
    }

    assertThat(heavyBytes).isBetween(9_000_000L, 9_600_000L);
  }

  @Test
  void boundsTheBytesOfNewClientIds() {
    int largeCount = chargeNewClientIds("large-", 1 << 20);
    assertThat(largeCount).isBetween(32, 34);
    assertThat(limit.allowsBytes(LIGHT, 1000)).isTrue();

    assertThat(largeCount + chargeNewClientIds("small-", 100))
        .isEqualTo(SharedRateLimit.MAX_DEBTOR_COUNT);
  }

  @Test
  void refusesNoLightSenderOfALargeFleetUntilTheTotalIsExceeded() {
    limit.chargeBytes(HEAVY, 2 * RATE);
    int entryBytes = 250;

    long totalBytes = (long) entryBytes * chargeNewClientIds("truck-", entryBytes) + 2 * RATE;

    long maxBytes = SharedRateLimit.MAX_TOTAL_DEBT_BYTES + 10L * RATE;
    assertThat(totalBytes).isBetween(maxBytes, maxBytes + RATE + entryBytes);
    assertThat(limit.computeDelaySeconds(HEAVY)).isPositive();
  }

  @Test
  void repaysADebtAtARaisedRate() {
    limit.chargeBytes(HEAVY, 11 * RATE + SharedRateLimit.GRACE_BYTES);
    assertThat(limit.computeDelaySeconds(HEAVY)).isEqualTo(10);

    limit.advanceTime(10 * RATE, 0);
    assertThat(limit.computeDelaySeconds(HEAVY)).isEqualTo(1);
    limit.advanceTime(10 * RATE, 1500 * NANOS_PER_MS);
    assertThat(limit.isUnused()).isFalse();
    limit.advanceTime(10 * RATE, 2100 * NANOS_PER_MS);
    assertThat(limit.isUnused()).isTrue();
  }

  /** Returns how many client ids could each append {@code byteCount} at one instant. */
  private int chargeNewClientIds(String prefix, int byteCount) {
    int count = 0;
    for (; limit.allowsBytes(new Sender("", prefix + count), byteCount); count++) {
      limit.chargeBytes(new Sender("", prefix + count), byteCount);
    }
    return count;
  }
}
