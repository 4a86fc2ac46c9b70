package io.chainlog.node.warmup;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayList;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.cluster.control.PollDeltas;
import io.chainlog.platform.EventLoops;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.PortReservations;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Speaks the control protocol on loopback, and publishes the chains that its caller dictates. */
public class ScriptedController implements AutoCloseable {
  public static final long CLUSTER_ID = 42;

  private final Map<String, Poll> polls = new ConcurrentHashMap<>();
  private final Map<Channel, Poll> pollsByChannel = new ConcurrentHashMap<>();
  private final Map<Channel, GatewayPoll> gatewayPolls = new ConcurrentHashMap<>();
  private final EventLoopGroup group = EventLoops.createGroup("controller", 1);
  private final PortReservations ports = new PortReservations();
  private final ListenAddress address = reserveAddress();
  private final List<TopicDescriptor> topics;
  private volatile @Nullable TableUpdate table;
  private final Map<String, String> nodeRejections = new ConcurrentHashMap<>();
  private volatile String rejection = "";

  public ScriptedController(SecurityContext security, List<TopicDescriptor> topics)
      throws IOException {
    this.topics = topics;
    new Sockets(security).listenForMembers(address, group, this::initializeChannel);
  }

  /** Returns an address that stays free until this controller closes. */
  public final ListenAddress reserveAddress() throws IOException {
    return ports.reserveAddress();
  }

  public String getAddress() {
    return address.advertised().toString();
  }

  /** Returns the latest poll by node id. */
  public Map<String, Poll> getPolls() {
    return polls;
  }

  /** Returns the gateways that the next {@link #publishChain} lists. */
  public List<GatewayDescriptor> listGateways() {
    return gatewayPolls.values().stream().map(GatewayPoll::gateway).distinct().toList();
  }

  /** Starts a new epoch of every log, on the processes that last polled with these node ids. */
  public void publishChain(List<String> memberIds, List<String> learnerIds) {
    long version = table == null ? 1 : table.version() + 1;
    List<ChainMember> members =
        listIdentities(memberIds).stream()
            .map(identity -> new ChainMember(identity, ChainMember.State.SERVING))
            .toList();
    List<ChainConfiguration> chains =
        topics.stream()
            .flatMap(topic -> topic.logIds().stream())
            .map(
                logId ->
                    new ChainConfiguration(
                        logId,
                        version,
                        ChainConfiguration.Mode.RUNNING,
                        members,
                        listIdentities(learnerIds),
                        memberIds,
                        /* requiresLeaseWait= */ false,
                        /* trimOffset= */ 0,
                        RepairOrders.NONE))
            .toList();
    List<NodeDescriptor> nodes = polls.values().stream().map(Poll::node).toList();
    table =
        new TableUpdate(
            0,
            version,
            nodes,
            topics,
            chains,
            List.of(getAddress()),
            0,
            0,
            List.of(),
            createCatalog(/* topicGeneration= */ 0, ClusterVersion.LATEST),
            listGateways().isEmpty() ? null : new GatewayList(listGateways()));
    pushReplies();
  }

  /** Makes every node stop at once, without a handover. */
  public void rejectNodes(String reason) {
    rejection = reason;
    pushReplies();
  }

  public void rejectNode(String nodeId, String reason) {
    nodeRejections.put(nodeId, reason);
    pushReplies();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    try {
      ports.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Without a catalog, nodes stay at the oldest cluster version. */
  protected final Catalog createCatalog(long topicGeneration, int clusterVersion) {
    int nextLogId =
        topics.stream().flatMap(topic -> topic.logIds().stream()).reduce(-1, Math::max) + 1;
    return new Catalog(
        topicGeneration,
        nextLogId,
        topics,
        /* deletedTopics= */ List.of(),
        /* nodes= */ List.of(),
        /* losses= */ List.of(),
        CLUSTER_ID,
        /* baseEpoch= */ 0,
        clusterVersion,
        /* quotas= */ List.of(),
        /* minFirstOffset= */ 0,
        /* lostDisks= */ List.of(),
        /* siteOutageWaitMs= */ null,
        /* eligibleNodes= */ List.of());
  }

  protected void handleMessage(Channel channel, ControlMessage message) {
    if (message instanceof ControlMessage.PollRequest(Poll poll, _)) {
      polls.put(poll.node().identity().nodeId(), poll);
      pollsByChannel.put(channel, poll);
      answerPoll(channel, poll);
    } else if (message instanceof ControlMessage.GatewayPollRequest(GatewayPoll poll)) {
      gatewayPolls.put(channel, poll);
      answerGatewayPoll(channel, poll);
    }
  }

  protected void sendMessage(Channel channel, ControlMessage message) {
    var _ = channel.writeAndFlush(ControlCodec.encodeMessage(message, channel.alloc().buffer()));
  }

  private void initializeChannel(Channel channel) {
    var deltas = new PollDeltas();
    FrameDecoder.FrameHandler handler =
        (input, frameBytes) ->
            handleMessage(
                channel, deltas.restoreMessage(ControlCodec.decodeMessage(input, frameBytes)));
    channel.pipeline().addLast(new FrameDecoder(ControlCodec.MAX_FRAME_BYTES, handler));
  }

  private void pushReplies() {
    group.execute(() -> pollsByChannel.forEach(this::answerPoll));
    group.execute(() -> gatewayPolls.forEach(this::answerGatewayPoll));
  }

  private void answerPoll(Channel channel, Poll poll) {
    NodeIdentity identity = poll.node().identity();
    sendReply(
        channel,
        identity.incarnation(),
        poll.sequence(),
        nodeRejections.getOrDefault(identity.nodeId(), rejection));
  }

  private void answerGatewayPoll(Channel channel, GatewayPoll poll) {
    sendReply(channel, poll.gateway().incarnation(), poll.sequence(), rejection);
  }

  private void sendReply(Channel channel, long incarnation, long sequence, String reason) {
    PollReply reply =
        reason.isEmpty()
            ? new PollReply.Accepted(
                CLUSTER_ID,
                incarnation,
                sequence,
                table,
                new ClusterTime(System.currentTimeMillis(), 1),
                table == null ? 0 : table.version())
            : new PollReply.Rejected(incarnation, reason);
    sendMessage(channel, new ControlMessage.PollResponse(reply));
  }

  private List<NodeIdentity> listIdentities(List<String> nodeIds) {
    return nodeIds.stream()
        .map(nodeId -> Objects.requireNonNull(polls.get(nodeId)).node().identity())
        .toList();
  }
}
