package io.chainlog.cluster;

import io.chainlog.cluster.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from a controller to a node. */
public sealed interface PollReply {
  /**
   * The leader's answer to each poll, also sent unasked when the table changes. An incarnation gets
   * no {@code update} before its registration has committed.
   *
   * @param confirmedSequence the highest poll of this incarnation that arrived before the leader
   *     submitted an entry that has since committed, or 0
   * @param tableVersion what the node needs to be current, since an earlier update may be lost
   */
  @Tag(1)
  record Accepted(
      long clusterId,
      long incarnation,
      long confirmedSequence,
      @Nullable TableUpdate update,
      ClusterTime time,
      long tableVersion)
      implements PollReply {}

  /** The controller does not lead. {@code leaderAddress} is empty if it knows no leader. */
  @Tag(2)
  record NotLeader(String leaderAddress) implements PollReply {}

  /** Sent unasked: the controller, which last answered {@link NotLeader}, now leads. */
  @Tag(3)
  record Elected() implements PollReply {}

  /**
   * The leader decides and confirms nothing, because its table may be stale or the process has
   * another history. With {@code needsCatalog}, the next poll carries the node's catalog.
   *
   * @param controllerAddresses those of a halted leader's group, which can change during the halt
   */
  @Tag(4)
  record Halted(boolean needsCatalog, long clusterId, List<String> controllerAddresses)
      implements PollReply {}

  /** The process will never be registered. */
  sealed interface Rejection extends PollReply {
    String reason();
  }

  /** The process must exit: it is of another cluster, was removed, or its node id is in use. */
  @Tag(5)
  record Rejected(long incarnation, String reason) implements Rejection {}

  /**
   * The process must never poll again, but goes on running: no other node could relay the command
   * that {@code reason} names.
   */
  @Tag(6)
  record RelayOnly(long incarnation, String reason) implements Rejection {}
}
