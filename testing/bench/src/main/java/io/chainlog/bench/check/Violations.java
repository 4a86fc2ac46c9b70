package io.chainlog.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Collects one {@link Violation} per broken rule, with a bounded number of operations. */
final class Violations {
  private static final int MAX_OPERATIONS = 10;

  private final Map<Rule, Long> counts = new TreeMap<>();
  private final Map<Rule, List<String>> operations = new TreeMap<>();

  /** {@code operation} runs only for the first few, since describing one may scan a log. */
  synchronized void addViolation(Rule rule, Supplier<String> operation) {
    if (counts.merge(rule, 1L, Long::sum) <= MAX_OPERATIONS) {
      operations.computeIfAbsent(rule, _ -> new ArrayList<>()).add(operation.get());
    }
  }

  synchronized List<Violation> listViolations() {
    var violations = new ArrayList<Violation>();
    counts.forEach(
        (rule, count) ->
            violations.add(
                new Violation(
                    rule.promise, rule.summary, count, operations.getOrDefault(rule, List.of()))));
    return violations;
  }
}
