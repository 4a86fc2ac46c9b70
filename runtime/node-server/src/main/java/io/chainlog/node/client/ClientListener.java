package io.chainlog.node.client;

import io.chainlog.linux.DescriptorTable;
import io.chainlog.node.NodeLoop;
import io.chainlog.node.NodeRuntime;
import io.chainlog.replication.NodeCore;
import io.chainlog.transport.ConnectionLimits;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** The client port. It refuses clients before they take the descriptors of peers and storage. */
public final class ClientListener {

  /** How many connections past the limit may be open until their Hello is refused. */
  private static final int MAX_PENDING_REFUSALS = 32;

  private static final AttributeKey<Boolean> REFUSED = AttributeKey.valueOf("refused");

  private final NodeRuntime runtime;
  private final Map<EventLoop, ClientLoop> loops = new LinkedHashMap<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final ClientDrainer drainer = new ClientDrainer();
  private final int connectionLimit;

  public ClientListener(NodeRuntime runtime, List<NodeLoop> nodeLoops, NodeCore core) {
    this.runtime = runtime;
    this.connectionLimit =
        ConnectionLimits.computeLimits(
                DescriptorTable.getLimit(), runtime.config().httpAddress() != null)
            .clientLimit();
    var dispatcher = new RequestDispatcher(runtime, core);
    var transitBudget = new TransitBudget(core.getMemoryLimits().getResponseBytes());
    nodeLoops.forEach(
        loop ->
            loops.put(
                loop.getEventLoop(), new ClientLoop(runtime, loop, dispatcher, transitBudget)));
  }

  public void startListening() throws IOException {
    DescriptorTable.reserveCapacity();
    loops.values().forEach(ClientLoop::startLoop);
    EventLoop acceptLoop = runtime.backgroundLoop();
    runtime
        .sockets()
        .listenForClients(
            runtime.config().clientAddress(),
            acceptLoop,
            createGroup(List.copyOf(loops.keySet())),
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
    loops.values().forEach(ClientLoop::submitCoreResponses);
  }

  private void initializeChannel(Channel channel) {
    ClientChannel client =
        Objects.requireNonNull(loops.get(channel.eventLoop())).addClient(channel);
    drainer.addClient(client);
    if (channel.hasAttr(REFUSED)) {
      client.limitMessage = "node has connectionLimit=" + connectionLimit + "; raise its ulimit -n";
    }
  }

  /** Returns a group that assigns new connections to {@code eventLoops} in turn. */
  private static EventLoopGroup createGroup(List<EventLoop> eventLoops) {
    Iterator<EventLoop> iterator = eventLoops.iterator();
    return new MultithreadEventLoopGroup(eventLoops.size(), (Executor) null) {
      @Override
      protected EventLoop newChild(Executor executor, Object... arguments) {
        return iterator.next();
      }
    };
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
