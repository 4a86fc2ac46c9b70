package io.chainlog.cluster;

/**
 * The mean delays that a node added to appends during the last second.
 *
 * @param syncMicros the duration of a sync
 * @param roundTripMicros a heartbeat's round trip to the peer with the shortest one
 * @param clientMicros how late the threads that serve its clients ran
 */
public record NodeDelay(int syncMicros, int roundTripMicros, int clientMicros) {
  /** The node completed no sync, or had no peer. */
  public static final NodeDelay UNKNOWN = new NodeDelay(0, 0, 0);
}
