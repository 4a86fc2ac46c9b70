package io.chainlog.cluster.admin;

import java.util.List;

/**
 * An operator's request that was applied.
 *
 * @param revision increases by one with each such request; a halt raises it to the cluster time
 * @param subject a path such as {@code topic/billing/3/}; it includes the subjects that it prefixes
 * @param request the request as JSON
 * @param effects the first sentences of its result
 */
public record AdminChange(
    long revision,
    long timeMs,
    long requestId,
    String credentialId,
    String subject,
    String request,
    List<String> effects) {}
