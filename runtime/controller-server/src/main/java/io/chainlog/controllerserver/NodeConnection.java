package io.chainlog.controllerserver;

import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.cluster.control.PollDeltas;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.session.PollResponder;
import io.chainlog.linux.BootClock;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.CredentialClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A connection from a node, on a socket thread. Once the core has accepted the node, a poll is
 * answered here and passed to the core afterwards.
 */
final class NodeConnection extends ChannelInboundHandlerAdapter implements PollConnection {
  private final Channel channel;
  private final CoreDriver driver;
  private final AdminDispatcher dispatcher;
  private final PollBatcher batcher;
  private final CredentialClock clock;
  private final PollDeltas deltas = new PollDeltas();
  private final AtomicLong answeredSequence = new AtomicLong();

  /** A poll holds a node's whole state, so of a backlog the core needs only the last one. */
  private final AtomicReference<@Nullable Poll> queuedPoll = new AtomicReference<>();

  private final AtomicReference<@Nullable GatewayPoll> queuedGatewayPoll = new AtomicReference<>();

  /** Responses share their JSON until they are written, which waits for a writable channel. */
  private final Queue<ControlMessage> adminResponses = new ArrayDeque<>();

  private volatile @Nullable PollResponder currentResponder;
  private List<ReplicaReport> lastReports = List.of();
  private @Nullable CertificateRole role;

  private NodeConnection(
      Channel channel,
      CoreDriver driver,
      AdminDispatcher dispatcher,
      PollBatcher batcher,
      CredentialClock clock) {
    this.channel = channel;
    this.driver = driver;
    this.dispatcher = dispatcher;
    this.batcher = batcher;
    this.clock = clock;
  }

  static void initializeChannel(
      Channel channel,
      CoreDriver driver,
      AdminDispatcher dispatcher,
      PollBatcher batcher,
      CredentialClock clock) {
    var connection = new NodeConnection(channel, driver, dispatcher, batcher, clock);
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(ControlCodec.MAX_FRAME_BYTES, connection::handleFrame), connection);
  }

  @Override
  public void sendReply(PollReply reply) {
    if (reply instanceof PollReply.Accepted accepted && accepted.time().isKnown()) {
      clock.recordClusterTime(accepted.time().timeMs());
    }
    writeMessage(new ControlMessage.PollResponse(answeredSequence.get(), reply));
  }

  @Override
  public void executeTask(Runnable task) {
    channel.eventLoop().execute(task);
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void setResponder(PollResponder responder) {
    currentResponder = responder;
  }

  /** Bounds the queued responses: a node that reads none has no further request read. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
    executeTask(this::writeAdminResponses);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    batcher.addDelivery(() -> driver.handleConnectionClose(this));
    batcher.flushDeliveries();
  }

  private void handleFrame(ByteBuf input, int frameBytes) {
    ControlMessage message = ControlCodec.decodeMessage(input, frameBytes);
    if (role == null) {
      role = CertificateRole.getRemoteRole(channel);
    }
    if (role == CertificateRole.GATEWAY
        && !(message instanceof ControlMessage.GatewayPollRequest)) {
      throw new MalformedDataException(
          "a gateway's certificate does not allow " + message.getClass().getSimpleName());
    }
    switch (deltas.restoreMessage(message)) {
      case ControlMessage.PollRequest request -> handlePoll(request.poll());
      case ControlMessage.GatewayPollRequest(GatewayPoll poll) -> handleGatewayPoll(poll);
      case ControlMessage.AdminRequest(long correlationId, String json, String credentialId) ->
          handleAdmin(correlationId, json, credentialId);
      case ControlMessage other ->
          throw new MalformedDataException("unexpected " + other.getClass().getSimpleName());
    }
  }

  private void handlePoll(Poll poll) {
    boolean isAnswered = tryAnswerPoll(poll);
    if (queuedPoll.getAndSet(poll) == null) {
      batcher.addDelivery(this::deliverQueuedPoll);
    }
    if (!isAnswered || mayNeedDecision(poll, lastReports)) {
      batcher.flushDeliveries();
    }
    lastReports = poll.replicas();
  }

  private void handleGatewayPoll(GatewayPoll poll) {
    poll.gateway().checkValues();
    if (queuedGatewayPoll.getAndSet(poll) == null) {
      batcher.addDelivery(
          () ->
              driver.handleGatewayPoll(
                  this, Objects.requireNonNull(queuedGatewayPoll.getAndSet(null))));
      batcher.flushDeliveries();
    }
  }

  private boolean tryAnswerPoll(Poll poll) {
    PollResponder responder = currentResponder;
    if (responder == null || !responder.canAnswer(poll)) {
      return false;
    }
    answeredSequence.set(poll.sequence());
    responder.answerPoll(poll, TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos()));
    return true;
  }

  /** A standby repeats its status in every poll, and an observer its suspicions after a fault. */
  private static boolean mayNeedDecision(Poll poll, List<ReplicaReport> previousReports) {
    if (poll.stopping() || poll.replicas().size() != previousReports.size()) {
      return true;
    }
    for (int index = 0; index < previousReports.size(); index++) {
      ReplicaReport report = poll.replicas().get(index);
      ReplicaReport previous = previousReports.get(index);
      if (report.status() != previous.status() || report.epoch() != previous.epoch()) {
        return true;
      }
    }
    return poll.suspicions().stream().anyMatch(Suspicion::isCurrent);
  }

  /** Runs on the core's thread. */
  private void deliverQueuedPoll() {
    Poll poll = Objects.requireNonNull(queuedPoll.getAndSet(null));
    answeredSequence.accumulateAndGet(poll.sequence(), Math::max);
    driver.handlePoll(this, poll);
  }

  private void handleAdmin(long correlationId, String json, String credentialId) {
    AdminCall call;
    try {
      call =
          new AdminCall(
              AdminJson.decodeRequest(json), AdminJson.decodeCondition(json), credentialId);
    } catch (MalformedDataException exception) {
      String reason = String.valueOf(exception.getMessage());
      var failure = new AdminResponse.Failure(AdminResponse.Code.INVALID_ARGUMENT, reason);
      writeMessage(AdminDispatcher.encodeReply(failure).createMessage(correlationId));
      return;
    }
    var _ =
        dispatcher
            .dispatchCall(call)
            .thenAcceptAsync(
                reply -> {
                  adminResponses.add(reply.createMessage(correlationId));
                  writeAdminResponses();
                },
                channel.eventLoop());
  }

  private void writeAdminResponses() {
    while (channel.isWritable() && !adminResponses.isEmpty()) {
      writeMessage(adminResponses.remove());
    }
  }

  private void writeMessage(ControlMessage message) {
    var _ = channel.writeAndFlush(ControlCodec.encodeMessage(message, channel.alloc().ioBuffer()));
  }
}
