package io.chainlog.transport.security;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/** The validity period of the first certificate of a chain to expire. */
record CertificateValidity(Instant notBefore, Instant notAfter) {
  private static final Duration MAX_RENEWAL_PERIOD = Duration.ofDays(30);

  static CertificateValidity findFirstToExpire(List<X509Certificate> chain) {
    X509Certificate first =
        chain.stream().min(Comparator.comparing(X509Certificate::getNotAfter)).orElseThrow();
    return new CertificateValidity(
        first.getNotBefore().toInstant(), first.getNotAfter().toInstant());
  }

  /** A short-lived certificate is due in the last third of its validity. */
  boolean isRenewalDue(Instant now) {
    return now.isAfter(notAfter.minus(MAX_RENEWAL_PERIOD))
        && now.isAfter(notAfter.minus(Duration.between(notBefore, notAfter).dividedBy(3)));
  }

  boolean isExpired(Instant now) {
    return now.isAfter(notAfter);
  }

  String describeExpiry(Instant now) {
    return "the member certificate %s at %s; renew it with 'chainlog certificate create' and the same authority"
        .formatted(isExpired(now) ? "expired" : "expires", notAfter);
  }
}
