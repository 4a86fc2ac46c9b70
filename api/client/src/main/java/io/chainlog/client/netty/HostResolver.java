package io.chainlog.client.netty;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names on threads of its own. The last answer for a name is used at once while it is
 * refreshed in the background, and is kept through any failure, so only the first connection to a
 * host depends on DNS. Thread-safe.
 */
final class HostResolver {
  /** The system's resolver, which blocks. */
  interface Lookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  /** Shared by all runtimes, like the JVM's own cache. Its threads end when they are idle. */
  static final HostResolver SYSTEM =
      new HostResolver(
          InetAddress::getAllByName,
          Executors.newCachedThreadPool(new DefaultThreadFactory("chainlog-resolver", true)));

  private final Lookup lookup;
  private final Executor executor;
  private final Map<String, List<InetAddress>> lastAnswers = new ConcurrentHashMap<>();

  /** At most one lookup runs for each host. */
  private final Map<String, CompletableFuture<List<InetAddress>>> lookups =
      new ConcurrentHashMap<>();

  HostResolver(Lookup lookup, Executor executor) {
    this.lookup = lookup;
    this.executor = executor;
  }

  CompletableFuture<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(List.of(literal));
    }
    var started = new CompletableFuture<List<InetAddress>>();
    CompletableFuture<List<InetAddress>> running = lookups.putIfAbsent(host, started);
    if (running == null) {
      executor.execute(() -> runLookup(host, started));
    }
    List<InetAddress> lastAnswer = lastAnswers.get(host);
    return lastAnswer != null
        ? CompletableFuture.completedFuture(lastAnswer)
        : Objects.requireNonNullElse(running, started);
  }

  private void runLookup(String host, CompletableFuture<List<InetAddress>> answer) {
    try {
      List<InetAddress> addresses = List.of(lookup.findAddresses(host));
      lastAnswers.put(host, addresses);
      answer.complete(addresses);
    } catch (UnknownHostException | RuntimeException e) {
      answer.completeExceptionally(e);
    } finally {
      lookups.remove(host);
    }
  }
}
