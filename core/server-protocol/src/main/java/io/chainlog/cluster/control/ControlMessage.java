package io.chainlog.cluster.control;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.wire.SinceVersion;
import io.chainlog.cluster.wire.Tag;

/** A message on a connection to a controller's poll address. Connections have no handshake. */
public sealed interface ControlMessage {
  /** From a node. If {@code delta}, only {@link PollDeltas} can restore the poll. */
  @Tag(1)
  record PollRequest(Poll poll, boolean delta) implements ControlMessage {
    public PollRequest(Poll poll) {
      this(poll, false);
    }
  }

  /**
   * To a node, in answer to a poll or unasked.
   *
   * @param answeredSequence the last poll of this connection that the leader has handled, or 0; it
   *     tells an answer from an unasked message, so that round trips can be timed
   */
  @Tag(2)
  record PollResponse(long answeredSequence, PollReply reply) implements ControlMessage {
    public PollResponse(PollReply reply) {
      this(0, reply);
    }
  }

  /** An operator's request, answered by {@link AdminResponse} or {@link AdminRedirect}. */
  @Tag(3)
  record AdminRequest(long correlationId, String json, String credentialId)
      implements ControlMessage {
    public AdminRequest(long correlationId, String json) {
      this(correlationId, json, "");
    }
  }

  @Tag(4)
  record AdminResponse(long correlationId, String json) implements ControlMessage {}

  /**
   * The controller does not lead and did not run the request, so it is safe to send it again.
   *
   * @param leaderAddress the leader's poll address, or empty if the controller knows no leader
   */
  @Tag(5)
  record AdminRedirect(long correlationId, String leaderAddress) implements ControlMessage {}

  /** From a gateway, which sends nothing else. */
  @Tag(6)
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record GatewayPollRequest(GatewayPoll poll) implements ControlMessage {}
}
