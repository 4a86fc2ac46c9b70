package io.chainlog.transport.security;

import io.chainlog.transport.metrics.EventCounts;
import java.time.Instant;
import java.util.Optional;

/**
 * What a process with security reports for monitoring.
 *
 * @param authorityExpiry that of the first trusted authority to expire
 * @param expiringCredential the first to expire of the clients' credentials in recent use
 * @param hasReloadFailure whether the member directory has files that the process has not accepted
 */
public record SecurityStatus(
    Instant memberExpiry,
    Instant authorityExpiry,
    Optional<Credential> expiringCredential,
    boolean hasReloadFailure,
    EventCounts<AuthenticationException.Reason> authenticationFailures) {}
