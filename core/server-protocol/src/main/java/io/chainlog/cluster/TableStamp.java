package io.chainlog.cluster;

/**
 * A point in the history of the chain table. A restored copy of a cluster repeats its versions, but
 * not its leadership ids.
 *
 * @param leadershipId random; that of the controller leader that issued {@code version}
 */
public record TableStamp(long version, long leadershipId) {
  public static final TableStamp NONE = new TableStamp(0, 0);
}
