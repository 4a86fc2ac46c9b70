package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide values of the table. {@code clusterId} is 0 until the first leader sets it.
 *
 * @param addressesByControllerId the last poll address of each present or former controller
 * @param siteOutageWaitMs null until an operator sets it
 */
public record ClusterSettings(
    long clusterId,
    List<String> controllerAddresses,
    long copyLimitBytesPerSecond,
    RestoreRecord restore,
    @JsonProperty(defaultValue = "{}") Map<String, String> addressesByControllerId,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable Long siteOutageWaitMs,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<Quota> quotas) {
  private static final long DEFAULT_SITE_OUTAGE_WAIT_MS = 3_600_000;

  public ClusterSettings withRestore(RestoreRecord value) {
    return new ClusterSettings(
        clusterId,
        controllerAddresses,
        copyLimitBytesPerSecond,
        value,
        addressesByControllerId,
        siteOutageWaitMs,
        quotas);
  }

  public ClusterSettings withUnverified(UnverifiedState value) {
    return withRestore(restore.editRecord(next -> next.unverified = value));
  }

  public ClusterSettings withControllers(long id, List<ControllerStatus> controllers) {
    var addressesById = new TreeMap<>(addressesByControllerId);
    controllers.forEach(controller -> addressesById.put(controller.id(), controller.address()));
    return new ClusterSettings(
        id,
        controllers.stream().map(ControllerStatus::address).toList(),
        copyLimitBytesPerSecond,
        restore,
        addressesById,
        siteOutageWaitMs,
        quotas);
  }

  public ClusterSettings withClusterId(long id) {
    return new ClusterSettings(
        id,
        controllerAddresses,
        copyLimitBytesPerSecond,
        restore,
        addressesByControllerId,
        siteOutageWaitMs,
        quotas);
  }

  /** Returns for how long the replicas in a site that is down are not replaced. */
  public long getSiteOutageWaitMs() {
    return siteOutageWaitMs == null ? DEFAULT_SITE_OUTAGE_WAIT_MS : siteOutageWaitMs;
  }

  public ClusterSettings withSiteOutageWaitMs(long value) {
    return new ClusterSettings(
        clusterId,
        controllerAddresses,
        copyLimitBytesPerSecond,
        restore,
        addressesByControllerId,
        value,
        quotas);
  }

  public ClusterSettings withCopyLimit(long value) {
    return new ClusterSettings(
        clusterId,
        controllerAddresses,
        value,
        restore,
        addressesByControllerId,
        siteOutageWaitMs,
        quotas);
  }

  public ClusterSettings withQuotas(List<Quota> value) {
    return new ClusterSettings(
        clusterId,
        controllerAddresses,
        copyLimitBytesPerSecond,
        restore,
        addressesByControllerId,
        siteOutageWaitMs,
        List.copyOf(value));
  }
}
