package io.chainlog.http.monitoring;

import io.chainlog.transport.security.SecurityContext;
import io.chainlog.transport.security.SecurityStatus;
import java.util.Map;
import java.util.Objects;

/** The metrics that nodes and controllers share. */
final class CommonMetrics {
  /** Classes outside a jar have no version. */
  private static final String VERSION =
      Objects.requireNonNullElse(
          CommonMetrics.class.getPackage().getImplementationVersion(), "unknown");

  private CommonMetrics() {}

  static void addMetrics(MetricSet metrics, SecurityContext security) {
    metrics.addGauge("version", "Always 1; the label names the release.", 1, "version", VERSION);
    security.findStatus().ifPresent(status -> addSecurityMetrics(metrics, status));
  }

  private static void addSecurityMetrics(MetricSet metrics, SecurityStatus status) {
    Map.of("member", status.memberExpiry(), "authority", status.authorityExpiry())
        .forEach(
            (certificate, expiry) ->
                metrics.addGauge(
                    "certificate_expiry_timestamp_seconds",
                    "When a certificate in use expires.",
                    expiry.getEpochSecond(),
                    "certificate",
                    certificate));
    status
        .expiringCredential()
        .ifPresent(
            credential ->
                metrics.addGauge(
                    "credential_expiry_timestamp_seconds",
                    "When the first of the credentials in recent use expires.",
                    credential.expiresAt().getEpochSecond(),
                    "credential",
                    credential.id()));
    metrics.addFlag(
        "security_reload_failed",
        "Whether the security directory has files that the process refuses.",
        status.hasReloadFailure());
    metrics.addCounters(
        "authentication_failures",
        "Refused credentials.",
        "reason",
        status.authenticationFailures());
  }
}
