package io.chainlog.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeIdentity;
import org.junit.jupiter.api.Test;

class LeaseGrantsTest {
  private static final NodeIdentity HEAD = new NodeIdentity("a", 1, 1);
  private static final long MILLISECOND_NANOS = 1_000_000;
  private final LeaseGrants grants = new LeaseGrants();

  @Test
  void honoursAGrantForLongerThanTheLease() {
    grants.grantLease(HEAD, 1, 100, 0);

    assertThat(grants.computeRemainingNanos(100 * MILLISECOND_NANOS)).isPositive();
    assertThat(grants.computeRemainingNanos(105 * MILLISECOND_NANOS)).isZero();
  }

  @Test
  void keepsALongGrantWhenAShortOneFollows() {
    grants.grantLease(HEAD, 1, 500, 0);
    grants.grantLease(HEAD, 1, 100, MILLISECOND_NANOS);

    assertThat(grants.computeRemainingNanos(500 * MILLISECOND_NANOS)).isPositive();
  }

  @Test
  void ignoresTheReleaseOfAnEarlierEpochOrAnotherIncarnation() {
    grants.grantLease(HEAD, 3, 100, 0);
    grants.releaseLease(HEAD, 2);
    grants.releaseLease(new NodeIdentity("a", 1, 2), 3);
    assertThat(grants.computeRemainingNanos(0)).isPositive();

    grants.releaseLease(HEAD, 3);
    assertThat(grants.computeRemainingNanos(0)).isZero();
  }
}
