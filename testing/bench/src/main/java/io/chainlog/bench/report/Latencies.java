package io.chainlog.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A mergeable histogram of latencies. Its JSON form is a compressed HdrHistogram in Base64. */
public final class Latencies implements Serializable {
  private static final long serialVersionUID = 1;

  /** In microseconds. */
  private final Histogram histogram;

  /** Milliseconds, all 0 without samples. */
  public record Percentiles(double p50, double p99, double p999, double max) {}

  private Latencies(Histogram histogram) {
    this.histogram = histogram;
    histogram.setAutoResize(true);
  }

  /** Returns an empty histogram with an error of at most 1%. */
  public static Latencies createHistogram() {
    return new Latencies(new Histogram(2));
  }

  @JsonCreator
  public static Latencies decodeHistogram(byte[] encoded) throws DataFormatException {
    return new Latencies(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
  }

  @JsonValue
  public byte[] encodeHistogram() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity() + 1024);
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  public void recordNanos(long latencyNanos) {
    recordNanos(latencyNanos, 1);
  }

  public void recordNanos(long latencyNanos, long sampleCount) {
    histogram.recordValueWithCount(Math.max(0, latencyNanos / 1000), sampleCount);
  }

  public void addSamples(Latencies other) {
    histogram.add(other.histogram);
  }

  public long getCount() {
    return histogram.getTotalCount();
  }

  public Percentiles getPercentiles() {
    return new Percentiles(
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getValueAtPercentile(99.9) / 1e3,
        histogram.getMaxValue() / 1e3);
  }
}
