package io.chainlog.bench.check;

import java.util.List;

/**
 * A broken promise.
 *
 * @param count how many operations broke the promise in this way
 * @param operations the first of them
 */
public record Violation(String promise, String summary, long count, List<String> operations) {}
