package io.chainlog.controller.state;

import java.util.Collections;
import java.util.List;

/**
 * What a halt has left open, because it has ended while some nodes were down.
 *
 * @param nodeIds the nodes whose state has not been compared with the table
 * @param logIds in ascending order, the logs that those nodes may have continued in lost decisions.
 *     Their records do not change, so that any later epoch shows as one.
 * @param stopTimeMs the last cluster time at which all of those logs are known to have run
 */
public record UnverifiedState(List<String> nodeIds, List<Integer> logIds, long stopTimeMs) {
  public static final UnverifiedState NONE = new UnverifiedState(List.of(), List.of(), 0);

  public boolean containsLog(int logId) {
    return Collections.binarySearch(logIds, logId) >= 0;
  }
}
