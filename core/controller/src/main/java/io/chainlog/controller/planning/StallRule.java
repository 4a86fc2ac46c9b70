package io.chainlog.controller.planning;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.ReplicaReport;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The last resort for a chain that does not commit although no member suspects another: it names a
 * member to remove from the members' positions, so it depends on no probe and no adaptive timeout.
 */
final class StallRule {
  private StallRule() {}

  /** Returns how long the head has waited for a commit in the present epoch, or 0. */
  static long getStallMs(ChainView view, List<ReplicaView> members) {
    if (members.isEmpty()
        || !view.isHead(members.getFirst())
        || !members.getFirst().node().isLive()) {
      return 0;
    }
    ReplicaReport report = members.getFirst().findReport(view.getEpoch());
    if (report == null) {
      // The head polls, but has not learned the epoch.
      return view.isBusy() ? view.epochAgeMs() : 0;
    }
    // An entry may wait for a backlog in the head, and then for one in a follower.
    int backlogMs =
        members.stream().mapToInt(member -> member.node().getDiskBacklogMs()).max().orElse(0);
    return Math.max(0, report.activity().stallMs() - 2L * backlogMs);
  }

  /** Returns the likely culprits of a stall, or none if all members are equally stalled. */
  static List<ReplicaView> findCulprits(ChainView view, List<ReplicaView> members) {
    List<ReplicaView> stalledMembers =
        members.stream()
            .filter(member -> member.getActivity(view.getEpoch()).diskStalled())
            .toList();
    if (!stalledMembers.isEmpty()) {
      return stalledMembers.size() == members.size() ? List.of() : stalledMembers;
    }
    // After twice the time, no chain could be formed without the first choice.
    if (members.getFirst().findReport(view.getEpoch()) == null
        || getStallMs(view, members) >= 2 * Timeouts.COMMIT_STALL_MS) {
      return members.subList(0, 1);
    }
    if (view.log().activeEpoch() < view.getEpoch() - 1) {
      // The previous choice did not help. A random one reaches every member in time.
      return List.of(members.get(new SplittableRandom(view.getEpoch()).nextInt(members.size())));
    }
    return List.of(findFirstLaggard(view, members));
  }

  /** Returns the first follower that lacks the first uncommitted record, or else the tail. */
  private static ReplicaView findFirstLaggard(ChainView view, List<ReplicaView> members) {
    var required =
        new LogPosition(view.getEpoch(), view.log().isActive() ? view.getCommitOffset() + 1 : 0);
    for (ReplicaView member : members.subList(1, members.size())) {
      ReplicaReport report = member.findReport(view.getEpoch());
      if (report == null || report.durablePosition().isBefore(required)) {
        return member;
      }
    }
    return members.getLast();
  }
}
