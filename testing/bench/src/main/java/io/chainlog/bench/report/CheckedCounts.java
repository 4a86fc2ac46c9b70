package io.chainlog.bench.report;

/** How much the checker has covered. */
public record CheckedCounts(
    long appends,
    long duplicates,
    long deliveries,
    long pointReads,
    long latestOffsetAnswers,
    long readBackEntries) {
  public static final CheckedCounts NONE = new CheckedCounts(0, 0, 0, 0, 0, 0);

  CheckedCounts addCounts(CheckedCounts other) {
    return new CheckedCounts(
        appends + other.appends,
        duplicates + other.duplicates,
        deliveries + other.deliveries,
        pointReads + other.pointReads,
        latestOffsetAnswers + other.latestOffsetAnswers,
        readBackEntries + other.readBackEntries);
  }
}
