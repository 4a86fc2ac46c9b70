package io.chainlog.controller.state;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.Collections;
import java.util.List;

/**
 * What a halt has left open, because it has ended while some nodes were down.
 *
 * @param nodeIds the nodes whose state has not been compared with the table
 * @param logIds in ascending order, the logs that those nodes may have continued in lost decisions.
 *     Their records do not change, so that any later epoch shows as one.
 * @param stopTimeMs the last cluster time at which all of those logs are known to have run
 * @param lastStopTimeMs the cluster time after which none of those logs has run, or 0 if unknown
 */
public record UnverifiedState(
    List<String> nodeIds,
    List<Integer> logIds,
    long stopTimeMs,
    @SinceVersion(ClusterVersion.RELEASE_1_3) long lastStopTimeMs) {
  public static final UnverifiedState NONE = new UnverifiedState(List.of(), List.of(), 0, 0);

  public UnverifiedState withLastStopTime(long timeMs) {
    return logIds.isEmpty() ? this : new UnverifiedState(nodeIds, logIds, stopTimeMs, timeMs);
  }

  public boolean containsLog(int logId) {
    return Collections.binarySearch(logIds, logId) >= 0;
  }
}
