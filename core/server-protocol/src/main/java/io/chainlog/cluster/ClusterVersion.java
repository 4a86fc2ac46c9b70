package io.chainlog.cluster;

/**
 * The versions of everything that servers store and send to each other. A server writes only the
 * formats of the version that the controllers have committed, so the previous release can replace
 * any process until an operator finalizes the upgrade. The committed version never decreases.
 */
public final class ClusterVersion {
  public static final int RELEASE_1_1 = 3;
  public static final int RELEASE_1_2 = 4;
  public static final int RELEASE_1_3 = 5;

  /** The range of versions at which this release can run. */
  public static final int OLDEST = RELEASE_1_1;

  public static final int LATEST = RELEASE_1_3;

  private ClusterVersion() {}

  /** Returns the value of a version field. Release 1.1.0 has no such field, which reads as 0. */
  public static int encodeField(int version) {
    return version == RELEASE_1_1 ? 0 : version;
  }

  /** Reverses {@link #encodeField}. */
  public static int decodeField(int field) {
    return field == 0 ? RELEASE_1_1 : field;
  }

  /** Returns the message that refuses {@code feature} below {@code requiredVersion}. */
  public static String formatRefusal(String feature, int requiredVersion, int committedVersion) {
    return "%s needs cluster version %d, but the cluster is at version %d; upgrade all servers, then run: chainlog cluster finalize-upgrade"
        .formatted(feature, requiredVersion, committedVersion);
  }
}
