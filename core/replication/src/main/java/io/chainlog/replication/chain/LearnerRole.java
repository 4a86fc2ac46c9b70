package io.chainlog.replication.chain;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import java.util.List;

/**
 * Follows a chain from outside it. No commit waits for it. Its source is the tail, which sends to
 * no successor, or the head while the tail does not work.
 */
public final class LearnerRole implements EpochRole {
  private static final int TAIL_RETRY_TICKS = 200;
  private static final int REQUEST_ID_WAIT_TICKS = 4;

  private final ChainServices services;
  private final long epoch;
  private final NodeIdentity head;
  private final NodeIdentity tail;
  private StreamReceiver receiver;
  private int tickCount;
  private long commitOffsetAtLastTick;

  public LearnerRole(ChainServices services, ChainConfiguration configuration) {
    this.services = services;
    epoch = configuration.epoch();
    head = configuration.members().getFirst().identity();
    tail = configuration.members().getLast().identity();
    receiver = startStream(isTailFailed() ? head : tail);
  }

  @Override
  public void handleMessage(NodeIdentity sender, PeerMessage message) {
    if (message instanceof PeerMessage.Progress && !sender.equals(receiver.getSource())) {
      services.messenger().sendMessage(sender, new PeerMessage.Unfollow(message.logId(), epoch));
    }
    receiver.handleMessage(sender, message);
  }

  @Override
  public void handleTick() {
    receiver.handleTick(receiver.isCaughtUp());
    boolean isChainCommitting = services.log().getCommitOffset() > commitOffsetAtLastTick;
    commitOffsetAtLastTick = services.log().getCommitOffset();
    tickCount++;
    if (!receiver.getSource().equals(head) && (receiver.isUnanswered() || isTailFailed())) {
      receiver = startStream(head);
    } else if (!receiver.getSource().equals(tail)
        && tickCount > TAIL_RETRY_TICKS
        && isChainCommitting
        && !isTailFailed()) {
      receiver = startStream(tail);
    }
  }

  @Override
  public void updateLearners(List<NodeIdentity> learners) {}

  @Override
  public void flushMessages() {
    // Without the ids a member cannot become head, and after a loss no node may be left to supply
    // them.
    if (services.log().hasHighestRequestIds() || tickCount >= REQUEST_ID_WAIT_TICKS) {
      receiver.updateCaughtUp();
    }
  }

  @Override
  public boolean isBlocked() {
    return false;
  }

  @Override
  public ReplicaReport.Status getStatus() {
    if (receiver.isDiverged()) {
      return ReplicaReport.Status.DIVERGED;
    }
    return receiver.isCaughtUp()
        ? ReplicaReport.Status.READY_TO_JOIN
        : ReplicaReport.Status.LEARNING;
  }

  private StreamReceiver startStream(NodeIdentity source) {
    tickCount = 0;
    var stream = new StreamReceiver(services, epoch, source, /* learner= */ true);
    stream.requestStream();
    return stream;
  }

  private boolean isTailFailed() {
    Suspicion suspicion = services.health().findSuspicion(tail);
    return suspicion != null && suspicion.severity() == Suspicion.Severity.FAILED;
  }
}
