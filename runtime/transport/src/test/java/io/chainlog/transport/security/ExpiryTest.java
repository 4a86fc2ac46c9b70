package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ExpiryTest {
  private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  @Test
  void renewalIsDueThirtyDaysOrOneThirdBeforeExpiry() {
    var yearly = new CertificateValidity(START, addDays(365));
    var shortLived = new CertificateValidity(START, addDays(9));

    assertThat(yearly.isRenewalDue(addDays(334))).isFalse();
    assertThat(yearly.isRenewalDue(addDays(336))).isTrue();
    assertThat(shortLived.isRenewalDue(addDays(5))).isFalse();
    assertThat(shortLived.isRenewalDue(addDays(7))).isTrue();
    assertThat(shortLived.describeExpiry(addDays(7))).contains("expires at 2030-01-10");
    assertThat(shortLived.describeExpiry(addDays(10))).contains("expired at 2030-01-10");
  }

  @Test
  void forgetsRenewedCredentialAfterTwoPeriods() {
    var tracker = new CredentialExpiryTracker();
    var original = new Credential("original", Permissions.UNRESTRICTED, addDays(1));
    var renewed = new Credential("renewed", Permissions.UNRESTRICTED, addDays(365));
    Instant secondPeriod = START.plus(CredentialExpiryTracker.PERIOD);

    tracker.recordUse(original, START);
    tracker.recordUse(renewed, secondPeriod);

    assertThat(tracker.findFirstToExpire(secondPeriod)).contains(original);
    assertThat(tracker.findFirstToExpire(secondPeriod.plus(CredentialExpiryTracker.PERIOD)))
        .contains(renewed);
    assertThat(tracker.findFirstToExpire(addDays(1))).isEmpty();
  }

  private static Instant addDays(int dayCount) {
    return START.plus(Duration.ofDays(dayCount));
  }
}
