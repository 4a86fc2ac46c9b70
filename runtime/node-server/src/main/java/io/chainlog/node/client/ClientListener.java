package io.chainlog.node.client;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.linux.DescriptorTable;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.Response;
import io.chainlog.replication.MemoryLimits;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.CertificateRole;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The client port. It refuses clients before they take the descriptors of peers and storage. */
public final class ClientListener {

  /** How many connections past the limit may be open until their Hello is refused. */
  private static final int MAX_PENDING_REFUSALS = 32;

  private static final AttributeKey<Boolean> REFUSED = AttributeKey.valueOf("refused");

  private final ClientPort port;
  private final List<ClientLoop> loops;
  private final AtomicInteger nextLoopIndex = new AtomicInteger();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final MemoryPool transitPool =
      new MemoryPool(new MemoryLimits(Runtime.getRuntime().maxMemory()).getResponseBytes());
  private final ClientDrainer drainer = new ClientDrainer();
  private final ClientLoopMetrics metrics = new ClientLoopMetrics();

  /** {@code backends} returns the core that serves each of {@code nodeLoops}. */
  public ClientListener(
      ClientPort port, List<NodeLoop> nodeLoops, Function<NodeLoop, ClientBackend> backends) {
    this.port = port;
    boolean secured = port.sockets().getSecurity().getConfig().isEnabled();
    // A gateway's route polls are how its clients leave it.
    BooleanSupplier isNearLimit =
        () ->
            port.role() == CertificateRole.MEMBER
                && connectionCount.get() > port.connectionLimit() / 4 * 3;
    var barrier = new RoundBarrier();
    long inputBytes = MemoryBudget.getProcessBudget().getPartialInputBytes() / nodeLoops.size();
    var unsentPool = new MemoryPool(MemoryBudget.getProcessBudget().getUnsentResponseBytes());
    loops =
        nodeLoops.stream()
            .map(
                loop ->
                    new ClientLoop(
                        port,
                        loop,
                        new RequestDispatcher(backends.apply(loop), secured, isNearLimit),
                        transitPool,
                        new InputBudget(inputBytes),
                        new ResponseBudget(unsentPool, nodeLoops.size()),
                        new RoundPacer(
                            port.roundInterval().toNanos(),
                            nodeLoops.size(),
                            /* hasSyncs= */ port.role() == CertificateRole.MEMBER,
                            System.nanoTime()),
                        barrier,
                        metrics))
            .toList();
  }

  public void startListening() throws IOException {
    DescriptorTable.reserveCapacity();
    loops.forEach(ClientLoop::startLoop);
    port.sockets()
        .listenForClients(
            port.address(), port.handshakeGroup(), port.handshakeGroup(), this::initializeChannel)
        .pipeline()
        .addFirst(new ConnectionLimiter());
  }

  public ClientLoopMetrics getMetrics() {
    return metrics;
  }

  /** Returns how the clients inside a node connect to it, with {@code core} as its backend. */
  public LocalConnector createLocalConnector(ClientBackend core) {
    return (loop, listener, socketOpener) ->
        new LocalReadConnection(core, transitPool, loop, listener, socketOpener);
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

  /** Takes over a connection of the peer port. It counts toward the limit, but is not refused. */
  public void addInternalConnection(Channel channel) {
    connectionCount.incrementAndGet();
    var _ = channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    addHandshake(channel, /* isInternal= */ true);
  }

  private void initializeChannel(Channel channel) {
    addHandshake(channel, /* isInternal= */ false);
    port.instrumentation().initializeChannel(channel, NodeInstrumentation.RemoteKind.CLIENT);
  }

  private void addHandshake(Channel channel, boolean isInternal) {
    ClientLoop loop = loops.get(Math.floorMod(nextLoopIndex.getAndIncrement(), loops.size()));
    String limitMessage =
        channel.hasAttr(REFUSED)
            ? port.serverId()
                + " has connectionLimit="
                + port.connectionLimit()
                + "; raise its ulimit -n"
            : null;
    // Netty keeps the allocator of a channel's first read.
    channel.config().setRecvByteBufAllocator(loop.getReadQuantum());
    channel
        .pipeline()
        .addLast(
            new ClientHandshake(
                port,
                isInternal,
                limitMessage,
                (session, welcome) -> moveToLoop(channel, loop, session, welcome)));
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
      if (connectionCount.get() >= port.connectionLimit() + MAX_PENDING_REFUSALS) {
        channel.unsafe().closeForcibly();
        return;
      }
      if (connectionCount.incrementAndGet() > port.connectionLimit()) {
        channel.attr(REFUSED).set(true);
      }
      var _ = channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
      context.fireChannelRead(channel);
    }
  }
}
