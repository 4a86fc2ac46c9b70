package io.chainlog.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.Fields;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Speaks the control protocol, and publishes the chain that a test gives it. */
final class ScriptedController implements AutoCloseable {
  static final long CLUSTER_ID = 42;

  /** The only log of the topic {@code parcels}. */
  static final int LOG_ID = 1;

  /** The only log of the topic {@code billing}. */
  static final int OTHER_LOG_ID = 2;

  /** The latest poll by node id. */
  final Map<String, Poll> polls = new ConcurrentHashMap<>();

  volatile String rejection = "";

  /** By default, echoes the request. */
  volatile Function<ControlMessage.AdminRequest, ControlMessage> adminHandler =
      request -> new ControlMessage.AdminResponse(request.correlationId(), request.json());

  private final EventLoopGroup group = EventLoops.createGroup("controller", 1);
  private final ListenAddress address = TestCluster.findFreeAddress();
  private volatile TableUpdate table;

  ScriptedController(SecurityContext security) throws IOException {
    new Sockets(security).listenForMembers(address, group, this::initializeChannel);
  }

  String getAddress() {
    return address.advertised().toString();
  }

  /** Starts a new epoch of both logs, on the processes that last polled with these node ids. */
  void publishChain(List<String> nodeIds) {
    long version = table == null ? 1 : table.version() + 1;
    List<NodeDescriptor> nodes = nodeIds.stream().map(id -> polls.get(id).node()).toList();
    List<ChainMember> members =
        nodes.stream()
            .map(node -> new ChainMember(node.identity(), ChainMember.State.SERVING))
            .toList();
    var mode = ChainConfiguration.Mode.RUNNING;
    table =
        new TableUpdate(
            0,
            version,
            nodes,
            List.of(
                new TopicDescriptor("parcels", List.of(LOG_ID), nodes.size(), 1, 0, 0),
                new TopicDescriptor("billing", List.of(OTHER_LOG_ID), nodes.size(), 1, 0, 0)),
            List.of(LOG_ID, OTHER_LOG_ID).stream()
                .map(
                    id ->
                        new ChainConfiguration(
                            id, version, mode, members, List.of(), nodeIds, false, 0, List.of()))
                .toList(),
            List.of(getAddress()),
            0);
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void initializeChannel(Channel channel) {
    FrameDecoder.FrameHandler handler =
        (input, frameBytes) -> {
          byte[] body = Fields.readBytes(input.skipBytes(4), frameBytes - 4);
          byte[] reply =
              ControlCodec.encodeMessage(answerMessage(ControlCodec.decodeMessage(body)));
          var _ =
              channel.writeAndFlush(
                  channel.alloc().buffer().writeInt(reply.length).writeBytes(reply));
        };
    channel.pipeline().addLast(new FrameDecoder(ControlCodec.MAX_FRAME_BYTES, handler));
  }

  private ControlMessage answerMessage(ControlMessage message) {
    if (message instanceof ControlMessage.AdminRequest request) {
      return adminHandler.apply(request);
    }
    Poll poll = ((ControlMessage.PollRequest) message).poll();
    polls.put(poll.node().identity().nodeId(), poll);
    long incarnation = poll.node().identity().incarnation();
    return new ControlMessage.PollResponse(
        rejection.isEmpty()
            ? new PollReply.Accepted(CLUSTER_ID, incarnation, poll.sequence(), table)
            : new PollReply.Rejected(incarnation, rejection));
  }
}
