package io.chainlog.protocol;

import java.util.List;

/**
 * Where a log is served. A route with a higher epoch replaces one with a lower epoch.
 *
 * @param logId the cluster-wide id that requests use; never reused within a topic generation
 * @param addresses client addresses ({@code host:port}) of the head, the second member and the
 *     other serving members; empty while the log recovers
 */
public record LogRoute(int logId, long epoch, List<String> addresses) {
  /**
   * A route with at least this epoch lists a gateway and its spare instead of the chain. It is
   * valid for every log.
   */
  public static final long MIN_GATEWAY_EPOCH = 1L << 62;

  public boolean isGatewayRoute() {
    return epoch >= MIN_GATEWAY_EPOCH;
  }

  /**
   * Compares this route with another of the same log. Within one epoch, members only become
   * serving.
   */
  public boolean isNewerThan(long otherEpoch, int otherAddressCount) {
    return epoch == otherEpoch ? addresses.size() > otherAddressCount : epoch > otherEpoch;
  }
}
