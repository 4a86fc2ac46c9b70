package io.chainlog.controllerserver;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controllerserver.warmup.SyntheticNode;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * A {@link SyntheticNode} on real sockets. As a real node does, it polls every 100 ms or, while it
 * knows no leader, probes every controller at an interval that grows from 200 to 350 ms.
 */
final class PollingNode {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MIN_PROBE_INTERVAL_TICKS = 4;
  private static final int MAX_PROBE_INTERVAL_TICKS = 7;

  /** What all nodes share. {@code deadIds} stands in for the nodes' connections to each other. */
  record SharedState(
      List<String> controllerAddresses,
      Sockets sockets,
      Set<String> deadIds,
      Recorder recorder,
      LongConsumer sendDelayRecorder,
      LongConsumer decisionRecorder) {}

  interface Recorder {
    /** Gets each poll that the leader accepted, timed from its intended send time. */
    void recordPoll(long latencyNanos);
  }

  private record SentPoll(long sequence, long intendedNanos) {}

  private final SharedState shared;
  private final EventLoop loop;
  private final SyntheticNode node;
  private final Map<String, Link> links = new HashMap<>();
  private Link leader;
  private long tickCount;
  private long searchTickCount;
  private long nextProbeTick;
  private long nextTickNanos;
  private boolean stopped;

  /** When the node first reported a suspicion that no new chain has answered yet, or 0. */
  private long reportNanos;

  PollingNode(int index, SharedState shared, EventLoop loop) {
    this.shared = shared;
    this.loop = loop;
    node = new SyntheticNode(index, shared.deadIds());
    tickCount = index;
    nextTickNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(TICK_NANOS);
  }

  void startPolling() {
    var _ =
        loop.schedule(this::handleTick, nextTickNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  /** Crashes the node. */
  void stopPolling() {
    shared.deadIds().add(node.getId());
    loop.execute(
        () -> {
          stopped = true;
          for (Link link : List.copyOf(links.values())) {
            var _ = link.channel.close();
          }
        });
  }

  private void handleTick() {
    if (stopped) {
      return;
    }
    if (leader != null) {
      searchTickCount = 0;
      nextProbeTick = 0;
      if (++tickCount % 2 == 0) {
        sendPoll(nextTickNanos);
      }
    } else if (searchTickCount++ >= nextProbeTick) {
      nextProbeTick +=
          Math.clamp(searchTickCount / 4, MIN_PROBE_INTERVAL_TICKS, MAX_PROBE_INTERVAL_TICKS);
      sendPoll(nextTickNanos);
    }
    nextTickNanos += TICK_NANOS;
    startPolling();
  }

  private void sendPoll(long intendedNanos) {
    // Every log grows as under 1,000 appends a second.
    Poll poll = node.createPoll(System.currentTimeMillis());
    if (leader != null) {
      if (reportNanos == 0 && !poll.suspicions().isEmpty()) {
        reportNanos = System.nanoTime();
      }
      shared.sendDelayRecorder().accept(System.nanoTime() - intendedNanos);
      leader.unanswered.add(new SentPoll(poll.sequence(), intendedNanos));
      leader.writePoll(poll);
      return;
    }
    for (String address : shared.controllerAddresses()) {
      if (!links.containsKey(address)) {
        new Link(address, poll);
      } else {
        links.get(address).writePoll(poll);
      }
    }
  }

  /** A connection to one controller, with the intended send times of its unanswered polls. */
  private final class Link {
    final Channel channel;
    final Deque<SentPoll> unanswered = new ArrayDeque<>();

    Link(String address, Poll firstPoll) {
      var decoder = new FrameDecoder(ControlCodec.MAX_FRAME_BYTES, this::handleFrame);
      ChannelFuture connection =
          shared
              .sockets()
              .connectToMember(
                  HostPort.parseAddress(address),
                  loop,
                  opened -> opened.pipeline().addLast(decoder));
      channel = connection.channel();
      connection.addListener(_ -> writePoll(firstPoll));
      links.put(address, this);
      channel
          .closeFuture()
          .addListener(
              _ -> {
                links.remove(address);
                forgetLeader();
              });
    }

    void writePoll(Poll poll) {
      if (!channel.isActive()) {
        return;
      }
      var _ =
          channel.writeAndFlush(
              ControlCodec.encodeMessage(
                  new ControlMessage.PollRequest(poll), channel.alloc().buffer()));
    }

    private void handleFrame(ByteBuf input, int frameBytes) {
      long arrivalNanos = System.nanoTime();
      var response = (ControlMessage.PollResponse) ControlCodec.decodeMessage(input, frameBytes);
      if (response.reply() instanceof PollReply.Elected) {
        writePoll(node.createPoll(System.currentTimeMillis()));
        return;
      }
      if (!(response.reply() instanceof PollReply.Accepted accepted)) {
        unanswered.clear();
        forgetLeader();
        return;
      }
      leader = this;
      while (!unanswered.isEmpty()
          && unanswered.element().sequence() <= response.answeredSequence()) {
        shared.recorder().recordPoll(arrivalNanos - unanswered.remove().intendedNanos());
      }
      if (node.applyReply(accepted)) {
        if (reportNanos != 0) {
          shared.decisionRecorder().accept(arrivalNanos - reportNanos);
          reportNanos = 0;
        }
        sendPoll(System.nanoTime());
      }
    }

    private void forgetLeader() {
      if (leader == this) {
        leader = null;
      }
    }
  }
}
