package io.chainlog.controllerserver;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import io.chainlog.controllerserver.warmup.SyntheticNode;
import java.util.zip.CRC32C;
import java.util.function.Function;
import java.util.concurrent.ConcurrentHashMap;
import java.nio.charset.StandardCharsets;
import io.netty.buffer.Unpooled;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A {@link SyntheticNode} on real sockets. It polls as a real node does, every 90 ms
 * or, while it knows no leader, every controller every 45 ms.
 */
final class SimulatedNode {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(45);
  private static final int MIN_UPDATE_FRAME_BYTES = 300;
  private static final ByteBuf UPDATE_FIELD = Unpooled.copiedBuffer("update", StandardCharsets.UTF_8);
  private static final Map<Long, PollReply> REPLIES_BY_CHECKSUM = new ConcurrentHashMap<>();

  /** What all nodes share. {@code deadIds} stands in for the nodes' connections to each other. */
  record Fleet(
      List<String> controllerAddresses, Sockets sockets, Set<String> deadIds, Recorder recorder) {}

  interface Recorder {
    /** Gets each poll that the leader accepted, timed from its intended send time. */
    void recordPoll(long latencyNanos);
  }

  private final Fleet fleet;
  private final EventLoop loop;
  private final SyntheticNode node;
  private final Map<String, Link> links = new HashMap<>();
  private Link leader;
  private long tickCount;
  private long nextTickNanos;
  private boolean stopped;

  SimulatedNode(int index, Fleet fleet, EventLoop loop) {
    this.fleet = fleet;
    this.loop = loop;
    node = new SyntheticNode(index, fleet.deadIds());
    tickCount = index;
    nextTickNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(TICK_NANOS);
  }

  void startPolling() {
    var _ =
        loop.schedule(this::handleTick, nextTickNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  /** Crashes the node. */
  void stopPolling() {
    fleet.deadIds().add(node.getId());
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
    if (leader == null || ++tickCount % 2 == 0) {
      sendPoll(nextTickNanos);
    }
    nextTickNanos += TICK_NANOS;
    startPolling();
  }

  private void sendPoll(long intendedNanos) {
    // Every log grows as under 1,000 appends a second.
    Poll poll = node.createPoll(System.currentTimeMillis());
    byte[] body = ControlCodec.encodeMessage(new ControlMessage.PollRequest(poll));
    if (leader != null) {
      leader.sendFrame(body, intendedNanos);
      return;
    }
    for (String address : fleet.controllerAddresses()) {
      if (!links.containsKey(address)) {
        new Link(address);
      } else {
        links.get(address).sendFrame(body, intendedNanos);
      }
    }
  }

  /**
   * Decodes each table update once for all nodes, which would otherwise wait for each other's CPU
   * time. The fields before the update differ between nodes, and are not used here.
   */
  private static PollReply decodeReply(ByteBuf body) {
    Function<Object, PollReply> decoder =
        _ -> ((ControlMessage.PollResponse) ControlCodec.decodeMessage(ByteBufUtil.getBytes(body))).reply();
    if (body.readableBytes() < MIN_UPDATE_FRAME_BYTES) {
      return decoder.apply(body);
    }
    int updateIndex = ByteBufUtil.indexOf(UPDATE_FIELD, body);
    var checksum = new CRC32C();
    checksum.update(body.nioBuffer(updateIndex, body.writerIndex() - updateIndex));
    return REPLIES_BY_CHECKSUM.computeIfAbsent(checksum.getValue(), decoder);
  }

  /** A connection to one controller, with the intended send times of its unanswered polls. */
  private final class Link {
    final Channel channel;
    final Deque<Long> unanswered = new ArrayDeque<>();
    long updateNanos;

    Link(String address) {
      var decoder = new FrameDecoder(ControlCodec.MAX_FRAME_BYTES, this::handleFrame);
      channel =
          fleet
              .sockets()
              .connectToMember(
                  HostPort.parseAddress(address),
                  loop,
                  opened -> opened.pipeline().addLast(decoder))
              .channel();
      links.put(address, this);
      channel
          .closeFuture()
          .addListener(
              _ -> {
                links.remove(address);
                forgetLeader();
              });
    }

    void sendFrame(byte[] body, long intendedNanos) {
      if (!channel.isActive()) {
        return;
      }
      // A reply with an update may be unasked, so it counts only if no other follows in one tick.
      if (updateNanos != 0 && System.nanoTime() - updateNanos > TICK_NANOS) {
        recordAnswer(updateNanos);
      }
      unanswered.add(intendedNanos);
      var _ =
          channel.writeAndFlush(channel.alloc().buffer().writeInt(body.length).writeBytes(body));
    }

    private void handleFrame(ByteBuf input, int frameBytes) {
      long arrivalNanos = System.nanoTime();
      if (!(decodeReply(input.readSlice(frameBytes).skipBytes(Integer.BYTES)) instanceof PollReply.Accepted accepted)) {
        unanswered.poll();
        forgetLeader();
        return;
      }
      if (leader != this) {
        // The polls that waited for the election belong to the failover, which is timed apart.
        leader = this;
        unanswered.clear();
      }
      if (accepted.update() == null) {
        recordAnswer(arrivalNanos);
      } else if (!unanswered.isEmpty()) {
        updateNanos = arrivalNanos;
      }
      if (node.applyReply(accepted)) {
        sendPoll(System.nanoTime());
      }
    }

    private void recordAnswer(long arrivalNanos) {
      updateNanos = 0;
      Long intendedNanos = unanswered.poll();
      if (intendedNanos != null) {
        fleet.recorder().recordPoll(arrivalNanos - intendedNanos);
      }
    }

    private void forgetLeader() {
      if (leader == this) {
        leader = null;
      }
    }
  }
}
