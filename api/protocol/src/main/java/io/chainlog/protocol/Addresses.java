package io.chainlog.protocol;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Addresses of the form {@code HOST:PORT} or {@code [IPV6]:PORT}. */
public final class Addresses {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+(?:%[\\w.-]+)?)]|([\\w.-]+)):([1-9][0-9]{0,4})");

  private Addresses() {}

  /**
   * Returns an unresolved address, so that each connection resolves the host name again.
   *
   * @throws IllegalArgumentException if {@code address} has another form
   */
  public static InetSocketAddress parseAddress(String address) {
    Matcher matcher = ADDRESS.matcher(address);
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 65_535) {
      throw new IllegalArgumentException(
          "address=\"" + address + "\" is not HOST:PORT with a port in 1..65535");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
  }
}
