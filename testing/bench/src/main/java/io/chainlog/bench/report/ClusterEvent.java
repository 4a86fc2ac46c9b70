package io.chainlog.bench.report;

/**
 * A reconfiguration.
 *
 * @param unnecessaryRemovals members that it removed for a fault although the run injected none
 */
public record ClusterEvent(
    double timeS, int log, int memberCount, int unnecessaryRemovals, String description) {}
