package io.chainlog.replication.ingress;

/**
 * When a log takes appends on several nodes. Forwarding adds two hops to each append and processor
 * time to each follower, so it pays only where a head alone would saturate, and only if many
 * connections each send little. See {@code journal/client-ingress.md}.
 *
 * @param minAppendsPerSecond the log's rate from which it starts; it ends below 90% of that
 * @param minClientCount the least number of appending connections
 */
public record IngressPolicy(int minAppendsPerSecond, int minClientCount) {
  public static final IngressPolicy DEFAULT = new IngressPolicy(24_000, 128);

  public IngressPolicy {
    if (minAppendsPerSecond < 1) {
      throw new IllegalArgumentException("rate must be positive, got " + minAppendsPerSecond);
    }
  }

  public IngressPolicy withRate(int appendsPerSecond) {
    return new IngressPolicy(appendsPerSecond, minClientCount);
  }
}
