package io.chainlog.replication.ingress;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A relay's end of a link to one head. Peer messages can be lost, repeated and reordered, so both
 * directions are numbered, and the first gap ends the link. Heartbeats expose a lost last message.
 */
final class RelayLink {
  private final int logId;
  private final long epoch;
  private final long linkId;
  private final NodeIdentity head;
  private final BiConsumer<NodeIdentity, PeerMessage.RelayMessage> sender;
  private List<PeerMessage.ForwardedAppend> unsentAppends = new ArrayList<>();
  private List<Integer> endedSessionIds = new ArrayList<>();
  private long sentCount;
  private long receivedCount;

  RelayLink(
      int logId,
      long epoch,
      long linkId,
      NodeIdentity head,
      BiConsumer<NodeIdentity, PeerMessage.RelayMessage> sender) {
    this.logId = logId;
    this.epoch = epoch;
    this.linkId = linkId;
    this.head = head;
    this.sender = sender;
  }

  void addAttempt(RelayedAppends.Attempt attempt) {
    unsentAppends.add(attempt.recordForward());
  }

  void addEndedSession(int sessionId) {
    endedSessionIds.add(sessionId);
  }

  /** A head holds only a few messages of an epoch that it does not know, so one goes ahead. */
  void flushAppends(boolean available, int maxPayloadBytes) {
    if (sentCount == 0 || (receivedCount > 0 && !unsentAppends.isEmpty())) {
      List<PeerMessage.ForwardedAppend> appends = unsentAppends;
      unsentAppends = new ArrayList<>();
      sendForward(available, maxPayloadBytes, appends);
    }
  }

  void sendHeartbeat(boolean available) {
    sendForward(available, 0, List.of());
  }

  boolean isReplyNew(NodeIdentity replier, PeerMessage.ForwardReply reply) {
    return reply.linkId() == linkId && replier.equals(head) && reply.sequence() >= receivedCount;
  }

  /** Returns false if the link has ended, in which case the answers of {@code reply} are void. */
  boolean recordReply(PeerMessage.ForwardReply reply) {
    return !reply.closed() && reply.sequence() == receivedCount++;
  }

  private void sendForward(
      boolean available, int maxPayloadBytes, List<PeerMessage.ForwardedAppend> appends) {
    List<Integer> sessionIds = endedSessionIds;
    endedSessionIds = new ArrayList<>();
    sender.accept(
        head,
        new PeerMessage.Forward(
            logId, epoch, linkId, sentCount++, available, maxPayloadBytes, appends, sessionIds));
  }
}
