package io.chainlog.controller.state;

import java.util.List;

/** The cluster-wide values of the table. {@code clusterId} is 0 until the first leader sets it. */
public record ClusterSettings(
    long clusterId,
    List<String> controllerAddresses,
    long copyLimitBytesPerSecond,
    RestoreRecord restore) {
  public ClusterSettings withRestore(RestoreRecord value) {
    return new ClusterSettings(clusterId, controllerAddresses, copyLimitBytesPerSecond, value);
  }

  public ClusterSettings withControllers(long id, List<String> addresses) {
    return new ClusterSettings(id, addresses, copyLimitBytesPerSecond, restore);
  }
}
