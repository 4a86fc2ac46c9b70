package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.admin.ControllerStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The cluster-wide values of the table. {@code clusterId} is 0 until the first leader sets it.
 *
 * @param addressesByControllerId the last poll address of each present or former controller
 */
public record ClusterSettings(
    long clusterId,
    List<String> controllerAddresses,
    long copyLimitBytesPerSecond,
    RestoreRecord restore,
    @JsonProperty(defaultValue = "{}") Map<String, String> addressesByControllerId) {
  public ClusterSettings withRestore(RestoreRecord value) {
    return new ClusterSettings(
        clusterId, controllerAddresses, copyLimitBytesPerSecond, value, addressesByControllerId);
  }

  public ClusterSettings withControllers(long id, List<ControllerStatus> controllers) {
    var addressesById = new TreeMap<>(addressesByControllerId);
    controllers.forEach(controller -> addressesById.put(controller.id(), controller.address()));
    return new ClusterSettings(
        id,
        controllers.stream().map(ControllerStatus::address).toList(),
        copyLimitBytesPerSecond,
        restore,
        addressesById);
  }

  public ClusterSettings withClusterId(long id) {
    return new ClusterSettings(
        id, controllerAddresses, copyLimitBytesPerSecond, restore, addressesByControllerId);
  }
}
