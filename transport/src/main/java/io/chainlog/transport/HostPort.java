package io.chainlog.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@code host:port} address. An IPv6 host is written in brackets. */
public record HostPort(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):([0-9]{1,5})");

  public HostPort {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port must be 1 to 65535, got " + host + ":" + port);
    }
  }

  public static HostPort parseAddress(String address) {
    Matcher matcher = SYNTAX.matcher(address);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address must be HOST:PORT, got '" + address + "'");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new HostPort(host, Integer.parseInt(matcher.group(3)));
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
