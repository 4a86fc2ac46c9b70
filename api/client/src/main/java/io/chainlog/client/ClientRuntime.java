package io.chainlog.client;

import io.chainlog.client.core.ClientGroup;
import io.chainlog.client.core.Connector;
import io.chainlog.client.core.CoreEnvironment;
import io.chainlog.client.netty.NettyConnector;
import io.chainlog.client.netty.NettyScheduler;
import io.chainlog.client.netty.NettyTransport;
import io.chainlog.client.netty.SslContextCache;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The event loops and the route cache that any number of clients share. Each client has its own
 * connections and stays on one event loop. Thread-safe.
 */
public final class ClientRuntime implements AutoCloseable {
  /** The default seed of a generator is the time, which two processes can share. */
  private static final SecureRandom SEEDS = new SecureRandom();

  private final ClientOptions options;
  private final NettyTransport transport;
  private final List<ClientGroup> groups = new ArrayList<>();
  private final Map<ClientGroup, EventLoop> isolatedGroups = new ConcurrentHashMap<>();
  private final AtomicInteger createdClientCount = new AtomicInteger();
  private final List<EventLoopWatchdog> watchdogs = new ArrayList<>();

  private @Nullable ChainlogClient sharedClient;

  private final ConnectorFactory connectors;

  /** For chainlog's own servers, which reach nodes at other addresses. It is not a stable API. */
  public interface ConnectorFactory {
    Connector createConnector(EventLoop loop, Connector publicConnector);
  }

  private ClientRuntime(ClientOptions options, ConnectorFactory connectors) {
    this.connectors = connectors;
    this.options = options;
    checkCredential(options.getCredential());
    var sslContexts = new SslContextCache(options::getTrustedAuthorities);
    transport = new NettyTransport(options.getThreadCount());
    for (EventLoop loop : transport.getEventLoops()) {
      var environment = createEnvironment(loop, sslContexts);
      groups.add(
          groups.isEmpty()
              ? new ClientGroup(environment, options)
              : groups.get(0).createSibling(environment));
      watchdogs.add(new EventLoopWatchdog(loop, options));
    }
    watchdogs.forEach(EventLoopWatchdog::startChecks);
  }

  /**
   * Starts the event loops, which are daemon threads. Connections open on first use.
   *
   * @throws IllegalArgumentException if the trusted certificates cannot be read
   */
  public static ClientRuntime start(ClientOptions options) {
    return start(options, (loop, connector) -> connector);
  }

  /** See {@link ConnectorFactory}. */
  public static ClientRuntime start(ClientOptions options, ConnectorFactory connectors) {
    return new ClientRuntime(options, connectors);
  }

  /** Creates a client. */
  public ChainlogClient createClient(String clientId) {
    return createClient(clientId, allocateLoopIndex());
  }

  /** Creates a client whose connections present {@code credential}. */
  public ChainlogClient createClient(String clientId, String credential) {
    checkCredential(credential);
    return createClient(
        clientId, CredentialFile.stripCredential(credential), allocateLoopIndex(), false);
  }

  /** Creates a client on the event loop {@link #getEventLoop getEventLoop(loopIndex)}. */
  public ChainlogClient createClient(String clientId, int loopIndex) {
    return createClient(clientId, null, loopIndex, false);
  }

  /**
   * Creates a client that shares only the event loop {@code loopIndex}. It has its own route cache
   * and TLS sessions, so a load generator can put the load of separate devices on a cluster. They
   * are released when the runtime closes.
   */
  public ChainlogClient createIsolatedClient(String clientId, int loopIndex) {
    return createIsolatedClient(clientId, loopIndex, options);
  }

  /** Takes the bootstrap addresses, the credential and the timeouts from {@code clientOptions}. */
  public ChainlogClient createIsolatedClient(
      String clientId, int loopIndex, ClientOptions clientOptions) {
    checkCredential(clientOptions.getCredential());
    EventLoop loop = getEventLoop(loopIndex);
    var sslContexts = new SslContextCache(options::getTrustedAuthorities);
    var group =
        groups
            .get(loopIndex)
            .createIsolatedGroup(createEnvironment(loop, sslContexts), clientOptions);
    isolatedGroups.put(group, loop);
    return createClient(group, clientId, null, loopIndex, false);
  }

  ChainlogClient createClient(
      String clientId, @Nullable String credential, int loopIndex, boolean ownsRuntime) {
    return createClient(groups.get(loopIndex), clientId, credential, loopIndex, ownsRuntime);
  }

  private ChainlogClient createClient(
      ClientGroup group,
      String clientId,
      @Nullable String credential,
      int loopIndex,
      boolean ownsRuntime) {
    var handle =
        new ClientHandle(
            this,
            getEventLoop(loopIndex),
            watchdogs.get(loopIndex),
            group.createClient(clientId, credential),
            new AppendBuffer(options));
    Runnable closeAction = ownsRuntime ? this::closeImmediately : handle::close;
    var client = new ChainlogClient(handle, clientId, closeAction);
    handle.watchdog().getBuffers().add(handle.buffer());
    return client;
  }

  public EventLoop getEventLoop(int loopIndex) {
    return transport.getEventLoops().get(loopIndex);
  }

  /** Returns how many append requests of all clients repeated an earlier attempt. */
  public long getResendCount() {
    return groups.stream().mapToLong(ClientGroup::getResendCount).sum();
  }

  /** Returns the id of the cluster that this runtime is bound to, or 0 before it reaches one. */
  public long getClusterId() {
    return groups.get(0).getClusterId();
  }

  synchronized ChainlogClient getSharedClient() {
    if (sharedClient == null) {
      sharedClient = createClient("runtime");
    }
    return sharedClient;
  }

  boolean isEventLoopThread() {
    return transport.isEventLoopThread();
  }

  /** Closes every client as {@link ChainlogClient#close} does, and stops the event loops. */
  @Override
  public void close() {
    if (!isEventLoopThread()) {
      watchdogs.forEach(watchdog -> watchdog.getBuffers().forEach(AppendBuffer::waitUntilEmpty));
    }
    closeImmediately();
  }

  /**
   * Closes every client as {@link ChainlogClient#closeImmediately} does, and stops the event loops.
   */
  public void closeImmediately() {
    for (int loopIndex = 0; loopIndex < groups.size(); loopIndex++) {
      new NettyScheduler(getEventLoop(loopIndex)).schedule(0, groups.get(loopIndex)::close);
    }
    isolatedGroups.forEach((group, loop) -> new NettyScheduler(loop).schedule(0, group::close));
    transport.close();
  }

  private CoreEnvironment createEnvironment(EventLoop loop, SslContextCache sslContexts) {
    return new CoreEnvironment(
        new NettyScheduler(loop),
        connectors.createConnector(loop, new NettyConnector(sslContexts::findContext, loop)),
        new SplittableRandom(SEEDS.nextLong()));
  }

  private int allocateLoopIndex() {
    return Math.floorMod(createdClientCount.getAndIncrement(), groups.size());
  }

  /** Whoever sees a credential can use it, so none is sent without TLS. */
  private void checkCredential(String credential) {
    if (!credential.isEmpty() && options.getTrustedAuthorities() == null) {
      throw new IllegalArgumentException(
          "a credential is sent only over TLS; give the cluster's ca.crt as the trusted certificates");
    }
  }
}
