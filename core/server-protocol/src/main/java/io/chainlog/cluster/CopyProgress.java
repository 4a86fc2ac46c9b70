package io.chainlog.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import io.chainlog.cluster.wire.SinceVersion;

/**
 * The state of a replica's copy of its missing ranges.
 *
 * @param remainingBytes an estimate from the holders' sizes of the missing entries
 * @param copiedBytes the bytes that this process has copied for the log
 * @param missesDeadline whether at its mean rate it takes longer than the node's {@code
 *     copy-deadline}
 */
public record CopyProgress(
    long remainingBytes,
    long copiedBytes,
    long bytesPerSecond,
    Blocker blocker,
    boolean missesDeadline) {
  public static final CopyProgress NONE = new CopyProgress(0, 0, 0, Blocker.NONE, false);

  /** What keeps a copy from going faster. JSON contains the description. */
  public enum Blocker {
    NONE(""),
    NO_ROLE("the replica is neither a member nor a learner"),
    DISK_FULL("the disk is full"),
    /** Applies only once everything that a reachable holder has was copied. */
    NO_SOURCE("no reachable holder has the missing offsets"),
    COPY_LIMIT("the copy limit"),
    /** The copy waits for a stream of its node, and so is not stalled. */
    QUEUED("other copies on this node"),
    PACED("paced to keep append latency"),
    RESTRICTED("waiting for disk space, or for another holder to return"),
    /** No holder has the missing offsets, and the archive supplies them or has not answered. */
    @SinceVersion(ClusterVersion.RELEASE_1_2)
    ARCHIVE("reading from the archive");

    private final String description;

    Blocker(String description) {
      this.description = description;
    }

    @JsonValue
    public String getDescription() {
      return description;
    }
  }
}
