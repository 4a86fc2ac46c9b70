package io.chainlog.transport;

import io.chainlog.protocol.Addresses;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** A {@code host:port} address. An IPv6 host is written in brackets. */
public record HostPort(String host, int port) {

  public HostPort {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port must be 1 to 65535, got " + host + ":" + port);
    }
  }

  public static HostPort parseAddress(String address) {
    InetSocketAddress parsed = Addresses.parseAddress(address);
    return new HostPort(parsed.getHostString(), parsed.getPort());
  }

  /** Blocks while a host name is resolved. */
  InetAddress resolveHost() {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException exception) {
      throw new IllegalArgumentException("cannot resolve the host of " + this, exception);
    }
  }

  boolean isWildcard() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    // The resolver also reads the short forms "0" and "0.0" as 0.0.0.0.
    return literal != null ? literal.isAnyLocalAddress() : host.matches("[0.]+");
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
