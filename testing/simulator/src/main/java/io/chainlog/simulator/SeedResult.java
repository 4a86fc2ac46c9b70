package io.chainlog.simulator;

import io.chainlog.simulator.invariant.RareState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param digest a hash of the times and the order of all events, equal in every replay
 * @param failure the violation or the exception that ended the run, or null
 */
public record SeedResult(
    long seed,
    long digest,
    long eventCount,
    long simulatedNanos,
    long committedEntries,
    long epochCount,
    Set<RareState> rareStates,
    @Nullable Throwable failure) {}
