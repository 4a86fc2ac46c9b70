package io.chainlog.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;

/** Resolves names with the system resolver on another thread; Netty's default blocks the loop. */
final class NonBlockingResolverGroup extends AddressResolverGroup<InetSocketAddress> {
  static final NonBlockingResolverGroup INSTANCE = new NonBlockingResolverGroup();

  private NonBlockingResolverGroup() {}

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new InetNameResolver(executor) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
          promise.setSuccess(literal);
        } else {
          Thread.ofPlatform().name("resolver").daemon().start(() -> resolveName(host, promise));
        }
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        promise.setFailure(new UnsupportedOperationException("resolveAll, host=" + host));
      }
    }.asAddressResolver();
  }

  private static void resolveName(String host, Promise<InetAddress> promise) {
    try {
      promise.trySuccess(InetAddress.getByName(host));
    } catch (UnknownHostException exception) {
      promise.tryFailure(exception);
    }
  }
}
