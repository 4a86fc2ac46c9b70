package io.chainlog.client.core;

import io.chainlog.client.ClientOptions;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The clients of one thread, which share its timer and its copy of the routes. */
public final class ClientGroup {
  private static final long IDLE_TIMEOUT_NANOS = 300_000_000_000L;

  private final CoreContext context;
  private final RouteResolver resolver;
  private final RouteCache routes;

  /** Creates the first group of a runtime, whose thread also sends all route queries. */
  public ClientGroup(CoreEnvironment environment, ClientOptions options) {
    this(environment, options, new AtomicLong());
  }

  private ClientGroup(CoreEnvironment environment, ClientOptions options, AtomicLong resendCount) {
    context =
        new CoreContext(
            environment,
            options,
            new AtomicLong(options.getClusterId()),
            new AtomicLong(),
            resendCount);
    resolver = new RouteResolver(context);
    routes = resolver.createCache(context);
  }

  private ClientGroup(CoreContext context, RouteResolver resolver) {
    this.context = context;
    this.resolver = resolver;
    routes = resolver.createCache(context);
  }

  /**
   * Creates a group for another thread that shares this group's route queries. It must be called
   * before any client is used, and both schedulers must accept tasks from the other thread.
   */
  public ClientGroup createSibling(CoreEnvironment environment) {
    return new ClientGroup(
        new CoreContext(
            environment,
            context.options,
            context.clusterId,
            context.topicGeneration,
            new AtomicLong()),
        resolver);
  }

  /** Creates a group that shares only the count of resends with this one. */
  public ClientGroup createIsolatedGroup(CoreEnvironment environment, ClientOptions options) {
    return new ClientGroup(environment, options, context.resendCount);
  }

  /**
   * Safe on any thread. The client itself is used only on the group's thread. A null {@code
   * credential} selects that of the options.
   */
  public ClientCore createClient(String clientId, @Nullable String credential) {
    return new ClientCore(
        new SessionPool(context, credential, IDLE_TIMEOUT_NANOS),
        new SessionPool(context, credential, IDLE_TIMEOUT_NANOS),
        routes,
        clientId);
  }

  /** Safe on any thread. */
  public long getResendCount() {
    return context.resendCount.get();
  }

  /** Safe on any thread. */
  public long getClusterId() {
    return context.clusterId.get();
  }

  /** Fails all unfinished operations. The driver closes the connections. */
  public void close() {
    context.isClosed = true;
    routes.close();
    context.operations.sweepOperations();
  }
}
