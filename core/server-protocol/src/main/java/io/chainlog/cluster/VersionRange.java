package io.chainlog.cluster;

/**
 * The {@link ClusterVersion}s at which a process can run, both inclusive. Release 1.1.0 reports
 * none, which reads as its only version.
 */
public record VersionRange(int oldest, int latest) {
  public static final VersionRange THIS_RELEASE =
      new VersionRange(ClusterVersion.OLDEST, ClusterVersion.LATEST);

  public VersionRange {
    oldest = ClusterVersion.decodeField(oldest);
    latest = ClusterVersion.decodeField(latest);
  }

  public boolean containsVersion(int version) {
    return oldest <= version && version <= latest;
  }

  @Override
  public String toString() {
    return oldest == latest
        ? "only cluster version " + latest
        : "cluster versions %d to %d".formatted(oldest, latest);
  }
}
