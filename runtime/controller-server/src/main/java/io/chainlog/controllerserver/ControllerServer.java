package io.chainlog.controllerserver;

import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.raft.RaftReplica;
import io.chainlog.http.monitoring.MonitoringEndpoints;
import io.chainlog.http.server.HttpListener;
import io.chainlog.platform.EventLoops;
import io.chainlog.transport.EventLoopScheduler;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A controller process: a Raft replica, the core that it drives, and a listener for nodes. */
public final class ControllerServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerServer.class);

  /** Closed from the first to the last. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final AtomicBoolean stopping = new AtomicBoolean();
  private volatile @Nullable RaftReplica startedReplica;

  private ControllerServer() {}

  /** Returns once the ports are open, which may be long before the group has a leader. */
  public static ControllerServer startServer(ControllerConfig config) throws IOException {
    return startServer(config, ControllerInstrumentation.NONE);
  }

  public static ControllerServer startServer(
      ControllerConfig config, ControllerInstrumentation instrumentation) throws IOException {

    var server = new ControllerServer();
    try {
      server.startComponents(config, instrumentation);
      return server;
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw exception;
    }
  }

  RaftReplica getReplica() {
    return Objects.requireNonNull(startedReplica);
  }

  public RaftReplica.Status getRaftStatus() {
    return getReplica().getStatus();
  }

  public boolean isLeader() {
    return getReplica().getLeaderId().equals(getReplica().getId());
  }

  /** Stops as a crash would. */
  public void closeWithoutHandover() {
    if (stopping.compareAndSet(false, true)) {
      closeResources();
      termination.complete(null);
    }
  }

  /** Blocks until the server is closed, or throws the error that has stopped it. */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause();
      throw cause instanceof IOException known ? known : new IOException(cause);
    }
  }

  /** Hands the leadership over, if it has it, and stops. */
  @Override
  public void close() {
    if (stopping.compareAndSet(false, true)) {
      RaftReplica replica = startedReplica;
      if (replica != null) {
        // After a failed handover the others hold an ordinary election.
        replica.transferLeadership().exceptionally(_ -> null).join();
      }
      closeResources();
      termination.complete(null);
    }
  }

  private synchronized void startComponents(
      ControllerConfig config, ControllerInstrumentation instrumentation) throws IOException {
    SecurityContext security = SecurityContext.loadContext(config.security());
    resources.push(security);
    security.getClock().distrustWallClock();
    EventLoopGroup socketGroup = SocketLoop.createGroup();
    resources.push(() -> shutDownGroup(socketGroup));
    EventLoopGroup coreGroup = EventLoops.createGroup("controller-core", 1);
    resources.push(() -> shutDownGroup(coreGroup));
    var scheduler = new EventLoopScheduler(coreGroup.next(), this::handleFailure);
    var driver = new CoreDriver(scheduler, config.usesStandbys(), this::handleFailure);
    var replica =
        RaftReplica.openReplica(
            new RaftReplica.Options(
                config, security, instrumentation, RaftReplica.DEFAULT_SNAPSHOT_INTERVAL_ENTRIES),
            driver);
    resources.push(replica);
    driver.attachReplica(replica);
    startedReplica = replica;

    var batchers = new HashMap<EventExecutor, PollBatcher>();
    for (EventExecutor loop : socketGroup) {
      var socketScheduler = new EventLoopScheduler((EventLoop) loop, this::handleFailure);
      batchers.put(loop, new PollBatcher(socketScheduler, scheduler));
    }
    var dispatcher = new AdminDispatcher(driver);
    ChannelGroup channels = new DefaultChannelGroup(socketGroup.next(), true);
    resources.push(() -> channels.close().await());
    Channel listener =
        new Sockets(security)
            .listenForMembers(
                config.getPollListenAddress(),
                socketGroup,
                channel -> {
                  channels.add(channel);
                  NodeConnection.initializeChannel(
                      channel,
                      driver,
                      dispatcher,
                      Objects.requireNonNull(batchers.get(channel.eventLoop())),
                      security.getClock());
                  instrumentation.initializeChannel(channel);
                });
    channels.add(listener);
    Optional<ListenAddress> httpAddress = config.findHttpListenAddress();
    if (httpAddress.isPresent()) {
      var endpoints =
          new MonitoringEndpoints(new ControllerProbe(driver, replica, scheduler), security);
      resources.push(
          HttpListener.startListener(
              httpAddress.get(), security, endpoints.createRoutes(), endpoints::recordHttpError));
    }
    replica.joinGroup();
    LOGGER.info(
        "Controller {} takes polls at {}", config.id(), config.getPollListenAddress().advertised());
  }

  /** Stops on a new thread, because closing waits for the thread that failed. */
  private void handleFailure(Throwable failure) {
    if (stopping.compareAndSet(false, true)) {
      LOGGER.error("The controller stops", failure);
      Thread.ofPlatform()
          .name("controller-failure")
          .start(
              () -> {
                closeResources();
                termination.completeExceptionally(failure);
              });
    }
  }

  private synchronized void closeResources() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception exception) {
        LOGGER.warn("Error while the controller stops: {}", exception.toString());
      }
    }
  }

  private static void shutDownGroup(EventLoopGroup group) {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }
}
