package io.chainlog.cluster.admin;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.SinceVersion;

/**
 * A member of the controller group. It takes polls at {@code address}. Only a leader knows whether
 * the others are {@code up}.
 *
 * @param latestVersion the highest cluster version that its release supports, or 0 if unknown
 */
public record ControllerStatus(
    String id,
    String address,
    boolean leader,
    boolean up,
    @SinceVersion(ClusterVersion.RELEASE_1_2) String site,
    @SinceVersion(ClusterVersion.RELEASE_1_2) int latestVersion) {
  @JsonCreator
  public ControllerStatus {}

  public ControllerStatus(String id, String address, boolean leader, boolean up) {
    this(id, address, leader, up, "", ClusterVersion.LATEST);
  }
}
