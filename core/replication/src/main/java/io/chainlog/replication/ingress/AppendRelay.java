package io.chainlog.replication.ingress;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends.Stage;
import io.chainlog.replication.Ticks;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the appends that clients send to this ingress, and returns the head's answers. It
 * decides nothing about an append itself. When the head changes or a message is lost, it opens
 * another link and repeats the unanswered appends in order, so their clients resend nothing.
 */
final class AppendRelay {
  /**
   * Bounds how late a relay delivers an append. One that is older is not repeated, and a relay that
   * has not heard from a head for this long gives up its appends and refuses for as long again.
   */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than the head needs to recall the clients of an ingress that is no longer available. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final IngressServices services;
  private final BiConsumer<NodeIdentity, PeerMessage.RelayMessage> sender;
  private final RelayedAppends appends;
  private @Nullable NodeIdentity head;
  private long epoch;
  private @Nullable RelayLink link;

  /** Whether it takes appends and keeps a link. It holds none otherwise. */
  private boolean active;

  /** Whether the head may assign clients to it. */
  private boolean available;

  private long lastAvailableNanos;
  private long lastContactNanos;
  private long nextActivationNanos;
  private long nextLinkNanos;
  private long lastLinkId = Long.MIN_VALUE;
  private int maxPayloadBytes;

  AppendRelay(IngressServices services, BiConsumer<NodeIdentity, PeerMessage.RelayMessage> sender) {
    this.services = services;
    this.sender = sender;
    this.appends = new RelayedAppends(services);
    this.nextActivationNanos = services.getNowNanos();
    this.nextLinkNanos = nextActivationNanos;
  }

  void setConfiguration(@Nullable ChainConfiguration chain) {
    NodeIdentity nextHead =
        chain != null && chain.mode() == ChainConfiguration.Mode.RUNNING
            ? chain.members().getFirst().identity()
            : null;
    if (nextHead == null || !nextHead.equals(head)) {
      link = null;
      nextLinkNanos = services.getNowNanos();
    }
    head = nextHead;
    if (chain == null) {
      deactivateRelay();
    } else {
      epoch = chain.epoch();
    }
  }

  /** Returns false if the caller must answer {@code append}. */
  boolean handleAppend(ClientConnection connection, AppendView append) {
    if (!checkActive() || append.isGroup() || (isHead() && !appends.hasSession(connection))) {
      return false;
    }
    // This node may have been head, and have dropped an earlier append at either stage.
    boolean followsDrop = false;
    for (Stage stage : Stage.values()) {
      followsDrop |= connection.getDroppedAppends().checkFollowsDrop(stage, append);
    }
    if (followsDrop) {
      connection.sendResponse(
          new Response.Refused(
              append.getCorrelationId(),
              ErrorCode.PREDECESSOR_MISSING,
              "an earlier append was not admitted",
              null));
    } else if (append.getViolation() != null
        || (!isHead() && appends.exceedsSessionLimit(connection, append))) {
      refuseAppend(connection, append, ErrorCode.NOT_HEAD, "only the head takes this append");
    } else if (!appends.hasCapacity()) {
      refuseAppend(connection, append, ErrorCode.OVERLOADED, "the ingress's queue is full");
    } else {
      maxPayloadBytes = connection.getMaxPayloadBytes();
      RelayedAppends.Attempt attempt = appends.addAppend(connection, append);
      if (link != null) {
        link.addAttempt(attempt);
      }
    }
    return true;
  }

  void handleReply(NodeIdentity replier, PeerMessage.ForwardReply reply) {
    RelayLink current = checkActive() ? link : null;
    if (current == null || !current.isReplyNew(replier, reply)) {
      return;
    }
    if (!current.recordReply(reply)) {
      link = null;
      services.flushRequester().run();
      return;
    }
    lastContactNanos = services.getNowNanos();
    for (PeerMessage.ForwardAnswer answer : reply.answers()) {
      appends.answerAttempt(answer, current::addEndedSession);
    }
  }

  void handleTick(boolean isEligible, long nowNanos) {
    available = isEligible && head != null && !isHead();
    if (available) {
      lastAvailableNanos = nowNanos;
    }
    if (!checkActive()) {
      active = available && nowNanos - nextActivationNanos >= 0;
      lastContactNanos = nowNanos;
    } else if (appends.isEmpty() && (isHead() || nowNanos - lastAvailableNanos > LINGER_NANOS)) {
      deactivateRelay();
    } else if (link != null) {
      link.sendHeartbeat(available);
    }
  }

  void flushAppends() {
    if (!checkActive() || head == null) {
      return;
    }
    if (link == null && services.getNowNanos() - nextLinkNanos >= 0) {
      openLink(head);
    }
    if (link != null) {
      link.flushAppends(available, maxPayloadBytes);
    }
  }

  private void openLink(NodeIdentity target) {
    long nowNanos = services.getNowNanos();
    nextLinkNanos = nowNanos + Ticks.TICK_NANOS;
    // From the clock, because a replica that is deleted and created again must not reuse an id.
    lastLinkId = Math.max(lastLinkId + 1, nowNanos);
    link = new RelayLink(services.log().getLogId(), epoch, lastLinkId, target, sender);
    appends.prepareRepetition(nowNanos - TIMEOUT_NANOS).forEach(link::addAttempt);
  }

  /** Every input checks the timeout, because any of them can be the first after a pause. */
  private boolean checkActive() {
    if (active && services.getNowNanos() - lastContactNanos > TIMEOUT_NANOS) {
      deactivateRelay();
      nextActivationNanos = services.getNowNanos() + TIMEOUT_NANOS;
    }
    return active;
  }

  private void deactivateRelay() {
    active = false;
    link = null;
    appends.abandonAppends();
  }

  private boolean isHead() {
    return services.messenger().getIdentity().equals(head);
  }

  private void refuseAppend(
      ClientConnection connection, AppendView append, ErrorCode code, String message) {
    services.refuser().refuseAppend(connection, append, Stage.ARRIVAL, code, message);
  }
}
