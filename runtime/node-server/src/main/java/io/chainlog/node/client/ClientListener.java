package io.chainlog.node.client;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.linux.DescriptorTable;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.protocol.Response;
import io.chainlog.replication.node.NodeCore;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The client port. It refuses clients before they take the descriptors of peers and storage. */
public final class ClientListener {

  /** How many connections past the limit may be open until their Hello is refused. */
  private static final int MAX_PENDING_REFUSALS = 32;

  private static final AttributeKey<Boolean> REFUSED = AttributeKey.valueOf("refused");

  private final NodeRuntime runtime;
  private final List<ClientLoop> loops;
  private final AtomicInteger nextLoopIndex = new AtomicInteger();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final ClientDrainer drainer = new ClientDrainer();
  private final int connectionLimit;

  public ClientListener(NodeRuntime runtime, List<NodeLoop> nodeLoops, NodeCore core) {
    this.runtime = runtime;
    this.connectionLimit = runtime.config().computeConnectionLimits().clientLimit();
    var dispatcher =
        new RequestDispatcher(runtime, core, () -> connectionCount.get() > connectionLimit / 4 * 3);
    var transitBudget = new TransitBudget(core.getMemoryLimits().getResponseBytes());
    var barrier = new RoundBarrier();
    long inputBytes = MemoryBudget.getProcessBudget().getPartialInputBytes() / nodeLoops.size();
    var unsentBytes = new AtomicLong();
    long unsentLimitBytes = MemoryBudget.getProcessBudget().getUnsentResponseBytes();
    loops =
        nodeLoops.stream()
            .map(
                loop ->
                    new ClientLoop(
                        runtime,
                        loop,
                        dispatcher,
                        transitBudget,
                        new InputBudget(inputBytes),
                        new ResponseBudget(unsentBytes, unsentLimitBytes, nodeLoops.size()),
                        new RoundPacer(
                            runtime.config().roundInterval().toNanos(),
                            nodeLoops.size(),
                            System.nanoTime()),
                        barrier))
            .toList();
  }

  public void startListening() throws IOException {
    DescriptorTable.reserveCapacity();
    loops.forEach(ClientLoop::startLoop);
    runtime
        .sockets()
        .listenForClients(
            runtime.config().clientAddress(),
            runtime.handshakeGroup(),
            runtime.handshakeGroup(),
            this::initializeChannel)
        .pipeline()
        .addFirst(new ConnectionLimiter());
  }

  public ClientDrainer getDrainer() {
    return drainer;
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  /** Hands the responses of this iteration to the client loops. Runs on the core loop. */
  public void flushResponses() {
    loops.forEach(ClientLoop::submitCoreResponses);
  }

  private void initializeChannel(Channel channel) {
    ClientLoop loop = loops.get(Math.floorMod(nextLoopIndex.getAndIncrement(), loops.size()));
    String limitMessage =
        channel.hasAttr(REFUSED)
            ? "node has connectionLimit=" + connectionLimit + "; raise its ulimit -n"
            : null;
    // Netty keeps the allocator of a channel's first read.
    channel.config().setRecvByteBufAllocator(loop.getReadQuantum());
    channel
        .pipeline()
        .addLast(
            new ClientHandshake(
                runtime,
                limitMessage,
                (session, welcome) -> moveToLoop(channel, loop, session, welcome)));
    runtime.instrumentation().initializeChannel(channel, NodeInstrumentation.RemoteKind.CLIENT);
  }

  private void moveToLoop(
      Channel channel, ClientLoop loop, ClientSession session, Response.Welcome welcome) {
    Sockets.moveChannel(
        channel,
        loop.getEventLoop(),
        () -> drainer.addClient(loop.addClient(channel, session, welcome)));
  }

  /** Counts on the accepting thread, which may run ahead of the client loops. */
  private final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      var channel = (Channel) accepted;
      if (connectionCount.get() >= connectionLimit + MAX_PENDING_REFUSALS) {
        channel.unsafe().closeForcibly();
        return;
      }
      if (connectionCount.incrementAndGet() > connectionLimit) {
        channel.attr(REFUSED).set(true);
      }
      var _ = channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
      context.fireChannelRead(channel);
    }
  }
}
