package io.chainlog.replication.ingress;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.append.AppendPipeline;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part in spreading the clients of a busy log over several nodes. A follower or
 * standby is an <em>ingress</em>: its {@link AppendRelay} forwards appends to the head in batches.
 * The head's {@link RelayReceiver} admits them, and its {@link IngressBalancer} assigns clients.
 */
public final class IngressService {
  private static final Logger LOGGER = LoggerFactory.getLogger(IngressService.class);

  /** The backlog of a failover raises the measured rate for less than this time. */
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  /** A log stays busy through a failover. */
  private static final long STOP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record HeadParts(RelayReceiver receiver, IngressBalancer balancer) {}

  private final IngressServices services;
  private final AppendRelay relay;
  private @Nullable HeadParts head;
  private boolean busy;

  /** When the rate last agreed with {@code busy}. */
  private long lastAgreementNanos;

  public IngressService(IngressServices services) {
    this.services = services;
    this.lastAgreementNanos = services.getNowNanos();
    this.relay = new AppendRelay(services, this::sendMessage);
  }

  public boolean isBusy() {
    return busy;
  }

  /** This replica becomes head in {@code epoch}. */
  public void startTerm(AppendPipeline pipeline, long epoch) {
    var receiver = new RelayReceiver(services, pipeline, epoch, this::sendMessage);
    head = new HeadParts(receiver, new IngressBalancer(services, receiver));
  }

  /**
   * Discards the unsent answers to forwarded appends. Their relays repeat them at the next head.
   */
  public void endTerm() {
    if (head != null) {
      head.balancer().refusePolls();
      head = null;
    }
  }

  /** {@code chain} is null if this replica has no role in it. */
  public void setConfiguration(@Nullable ChainConfiguration chain) {
    relay.setConfiguration(chain);
    if (head != null && chain != null) {
      head.balancer().setConfiguration(chain);
    }
  }

  /** Returns whether the relay has taken {@code append}. Otherwise the caller answers it. */
  public boolean handleAppend(ClientConnection connection, AppendView append) {
    if (relay.handleAppend(connection, append)) {
      return true;
    }
    if (head != null) {
      head.balancer().recordDirectAppend(connection, append);
    }
    return false;
  }

  public void handlePoll(ClientConnection connection, Request.WatchIngress poll) {
    if (head == null) {
      services
          .refuser()
          .refuseRequest(connection, poll.correlationId(), ErrorCode.NOT_HEAD, "not the head");
    } else {
      head.balancer().addPoll(connection, poll);
    }
  }

  public void handleClientClose(ClientConnection connection) {
    if (head != null) {
      head.balancer().removePoll(connection);
    }
  }

  /** The epoch of {@code message} must not be higher than the replica's. */
  public void handleMessage(NodeIdentity sender, PeerMessage.RelayMessage message) {
    switch (message) {
      case PeerMessage.Forward forward -> {
        if (head != null) {
          head.receiver().handleForward(sender, forward);
        }
      }
      case PeerMessage.ForwardReply reply -> relay.handleReply(sender, reply);
    }
  }

  public void handleTick(long nowNanos) {
    int minRate = services.policy().minAppendsPerSecond();
    boolean exceedsRate =
        services.appender().computeAppendsPerSecond() >= (busy ? minRate - minRate / 10 : minRate);
    if (exceedsRate == busy) {
      lastAgreementNanos = nowNanos;
    } else if (nowNanos - lastAgreementNanos >= (busy ? STOP_DELAY_NANOS : START_DELAY_NANOS)) {
      busy = exceedsRate;
      LOGGER.info(
          "logId={}: {} ingresses", services.log().getLogId(), busy ? "starting" : "stopping");
      lastAgreementNanos = nowNanos;
    }
    // A replica that copies needs its network for that.
    relay.handleTick(busy && services.log().getMissingRanges().isEmpty(), nowNanos);
    if (head != null) {
      head.balancer().handleTick(nowNanos);
    }
  }

  /** Precedes the flush of the head's pipeline. */
  public void flushAppends() {
    relay.flushAppends();
  }

  /** Follows the flush of the head's pipeline. */
  public void flushAnswers() {
    if (head != null) {
      head.receiver().flushAnswers();
      head.balancer().recallClients();
    }
  }

  /** An ingress that has become head forwards its unanswered appends to itself. */
  private void sendMessage(NodeIdentity target, PeerMessage.RelayMessage message) {
    if (target.equals(services.messenger().getIdentity())) {
      handleMessage(target, message);
    } else {
      services.messenger().sendMessage(target, message);
    }
  }
}
