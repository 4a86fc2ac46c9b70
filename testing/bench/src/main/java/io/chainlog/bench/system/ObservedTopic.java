package io.chainlog.bench.system;

import java.util.List;
import java.util.Map;

/**
 * The controller's view of the topic of a run.
 *
 * @param chains by log index
 * @param requestCount requests that the leader has handled, without those for this state
 * @param changes those since the previous state
 */
public record ObservedTopic(
    List<Chain> chains, String leaderId, long requestCount, List<Change> changes) {

  /**
   * One log's chain.
   *
   * @param members ids of the live members, head first
   * @param syncingMembers those that are still copying
   * @param fullLength whether it commits on {@code chain_length} members
   * @param whole whether, in addition, each of them holds the whole log
   * @param copiedBytes by node id, the bytes that its current process has copied
   */
  public record Chain(
      long epoch,
      List<String> members,
      List<String> syncingMembers,
      boolean fullLength,
      boolean whole,
      Map<String, Long> copiedBytes) {}

  /**
   * A reconfiguration.
   *
   * @param timeMs the controller's wall clock
   * @param failedMembers those that were removed for a fault
   */
  public record Change(
      long timeMs, int log, int memberCount, List<String> failedMembers, String description) {}

  public boolean isFullyReplicated() {
    return chains.stream().allMatch(Chain::whole);
  }
}
