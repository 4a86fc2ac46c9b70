package io.chainlog.cluster;

import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.RecordBatch;

/**
 * What a replica keeps of the entries below its start offset.
 *
 * @param timestampMs an upper bound of their timestamps
 * @param fingerprint that of the last one; see {@link EntryFingerprints}
 */
public record TrimBoundary(long timestampMs, long fingerprint) {
  public static final TrimBoundary UNKNOWN =
      new TrimBoundary(Long.MAX_VALUE, EntryFingerprints.UNKNOWN);

  public static TrimBoundary createAfter(RecordBatch batch) {
    return new TrimBoundary(
        batch.getTimestampMs() > 0 ? batch.getTimestampMs() : Long.MAX_VALUE,
        batch.isGap()
            ? EntryFingerprints.UNKNOWN
            : EntryFingerprints.computeFingerprint(
                batch, batch.findEntryIndex(batch.getEndOffset() - 1)));
  }

  public boolean hasFingerprint() {
    return fingerprint != EntryFingerprints.UNKNOWN;
  }

  /** Applies a further upper bound of the timestamps, unless it is 0. */
  public TrimBoundary limitTimestamp(long maxTimestampMs) {
    return maxTimestampMs > 0
        ? new TrimBoundary(Math.min(timestampMs, maxTimestampMs), fingerprint)
        : this;
  }

  /** Adds what another replica knows of the same start offset. */
  public TrimBoundary mergeWith(TrimBoundary other) {
    return new TrimBoundary(
        Math.min(timestampMs, other.timestampMs),
        hasFingerprint() ? fingerprint : other.fingerprint);
  }
}
