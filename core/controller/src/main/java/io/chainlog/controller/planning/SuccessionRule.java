package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lets controllers with any earlier record of a log notice that it has committed in a later epoch,
 * without a poll from every node.
 *
 * <p>The first such epoch has a member of the last epoch that was known to be active, and that
 * member is one of the earlier record's {@link #listSourceIds sources}. It has synced the epoch's
 * marker, and reports it. An epoch without such a member waits until half of the nodes have stored
 * a catalog version from after the log last gained a source. An earlier record is then either
 * contradicted by one of any majority, or lists every present source.
 */
public final class SuccessionRule {
  private SuccessionRule() {}

  /** Returns the nodes of which the next running epoch contains at least one. */
  public static Set<String> listSourceIds(LogRecord log) {
    var nodeIds = new TreeSet<>(log.isFenced() ? log.chain().holders() : log.getMemberIds());
    log.epochs().forEach(epoch -> epoch.members().forEach(member -> nodeIds.add(member.nodeId())));
    return nodeIds;
  }

  /** Returns whether {@code next} starts an epoch that only stored catalogs would reveal. */
  public static boolean requiresCatalog(LogRecord previous, LogRecord next) {
    List<NodeIdentity> members = next.getMemberIdentities();
    return !next.isFenced()
        && next.chain().epoch() != previous.chain().epoch()
        && members.stream()
            .noneMatch(
                member -> wasActiveMember(previous, member) || wasActiveMember(next, member));
  }

  /** The record of the active epoch is dropped once a later one has the same members. */
  private static boolean wasActiveMember(LogRecord log, NodeIdentity member) {
    EpochRecord first = log.epochs().getFirst();
    return first.epoch() == log.activeEpoch()
        ? first.containsStorage(member)
        : log.epochs().stream().allMatch(epoch -> epoch.containsStorage(member));
  }
}
