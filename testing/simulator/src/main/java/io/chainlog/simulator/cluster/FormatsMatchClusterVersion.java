package io.chainlog.simulator.cluster;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.VersionCheck;
import io.chainlog.storage.NodeStore;

/** No server sends or stores anything of a cluster version before the controllers commit it. */
public final class FormatsMatchClusterVersion {
  private int initialVersion = ClusterVersion.LATEST;
  private int committedVersion = ClusterVersion.OLDEST;

  /** Sets the version at which controllers without a log start. */
  public void setInitialVersion(int version) {
    initialVersion = version;
  }

  public int getInitialVersion() {
    return initialVersion;
  }

  /** Returns the highest version that a controller has applied, even if a restore has lost it. */
  public int getCommittedVersion() {
    return committedVersion;
  }

  void recordCommit(int version) {
    committedVersion = Math.max(committedVersion, version);
  }

  void checkMessage(Object message) {
    VersionCheck.Requirement unmet =
        committedVersion == ClusterVersion.LATEST
            ? null
            : VersionCheck.findUnmetRequirement(message, committedVersion);
    if (unmet != null) {
      throw new AssertionError(
          "%s is sent at clusterVersion=%d: %s".formatted(unmet, committedVersion, message));
    }
  }

  void checkStore(NodeStore store) {
    if (store.getClusterVersion() > committedVersion) {
      throw new AssertionError(
          "a store writes version=%d at clusterVersion=%d"
              .formatted(store.getClusterVersion(), committedVersion));
    }
  }
}
