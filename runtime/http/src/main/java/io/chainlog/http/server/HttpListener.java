package io.chainlog.http.server;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.linux.DescriptorTable;
import io.chainlog.platform.EventLoops;
import io.chainlog.platform.PeriodicTasks;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.ConnectionLimits;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.OutputBudget;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An HTTP/1.1 server on threads of its own, with TLS when security is on. */
public final class HttpListener implements AutoCloseable {

  private static final long HEAP_BYTES =
      MemoryBudget.getProcessBudget().getBytes(MemoryBudget.Part.HTTP);

  /** A body is on the heap up to four times while it is handled, so these take half the budget. */
  private static final long MAX_HANDLER_BYTES =
      Math.min(HEAP_BYTES / 8, 2 * HttpConnection.MAX_BODY_BYTES);

  /** Unsent responses get as much direct memory as partly received requests. */
  private static final long DIRECT_BYTES = MemoryBudget.getProcessBudget().getPartialInputBytes();

  private static final int MAX_REQUEST_LINE_BYTES = 4096;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  /** Each thread has its own share of the direct memory, which must hold several large bodies. */
  private static final int THREAD_COUNT =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors() / 2,
              DIRECT_BYTES / (8 * HttpConnection.MAX_BODY_BYTES)),
          1,
          4);

  /** Confined to one thread. */
  private record Budgets(InputBudget input, OutputBudget output) {
    void closeStalledConnections() {
      input.closeStalledConnections(System.nanoTime());
      output.closeStalledConnections(System.nanoTime());
    }
  }

  private final EventLoopGroup group = EventLoops.createGroup("http", THREAD_COUNT);
  private final Map<EventExecutor, Budgets> budgetsByLoop = new HashMap<>();
  private final ConnectionTable connections =
      new ConnectionTable(
          ConnectionLimits.computeLimits(DescriptorTable.getLimit(), true).httpLimit());
  private final BodyBudget handlerBudget = new BodyBudget(MAX_HANDLER_BYTES);
  private final Router router;

  private final Consumer<ErrorCode> errorRecorder;

  private HttpListener(Router router, Consumer<ErrorCode> errorRecorder) {
    this.errorRecorder = errorRecorder;
    this.router = router;
    long shareBytes = DIRECT_BYTES / THREAD_COUNT;
    for (EventExecutor loop : group) {
      var budgets = new Budgets(new InputBudget(shareBytes), new OutputBudget(shareBytes));
      budgetsByLoop.put(loop, budgets);
      var _ =
          loop.scheduleWithFixedDelay(
              PeriodicTasks.guardTask(budgets::closeStalledConnections), 1, 1, TimeUnit.SECONDS);
    }
  }

  public static HttpListener startListener(
      ListenAddress address,
      SecurityContext security,
      List<Route> routes,
      Consumer<ErrorCode> errorRecorder)
      throws IOException {
    var listener = new HttpListener(new Router(routes, security), errorRecorder);
    try {
      var _ = new Sockets(security).listenForHttp(address, listener.group, listener::acceptChannel);
      return listener;
    } catch (IOException | RuntimeException exception) {
      listener.close();
      throw exception;
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }

  private void acceptChannel(Channel channel) {
    Budgets budgets = Objects.requireNonNull(budgetsByLoop.get(channel.eventLoop()));
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    connections.addConnection(channel);
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(128 << 10, 256 << 10));
    channel
        .pipeline()
        .addLast(
            new IdleTimeoutHandler(),
            // Not HttpServerCodec, which closes a connection with over 128 pipelined requests.
            new HttpResponseEncoder(),
            new HttpRequestDecoder(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES)
                    .setMaxChunkSize(64 << 10)),
            new FlowControlHandler(),
            new HttpConnection(
                channel,
                router,
                connections,
                budgets.input(),
                handlerBudget,
                budgets.output(),
                errorRecorder));
  }
}
