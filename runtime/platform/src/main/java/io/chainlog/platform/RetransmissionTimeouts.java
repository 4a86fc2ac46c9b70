package io.chainlog.platform;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** Bounds a socket's TCP retransmission timeout. It has no effect before Linux 6.15 or on NIO. */
public final class RetransmissionTimeouts {
  private static final int IPPROTO_TCP = 6;
  private static final ChannelOption<Integer> TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("chainlog.TCP_RTO_MAX_MS", IPPROTO_TCP, 44);
  private static final ChannelOption<Integer> TCP_RTO_MIN_US =
      new IntegerUnixChannelOption("chainlog.TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  /** Longer than the 40 ms for which an unconfigured Linux peer delays an acknowledgement. */
  public static final int CLIENT_LINK_MINIMUM_MS = 50;

  /** The least value that the kernel accepts. */
  private static final int MAXIMUM_MS = 1000;

  /** On a link with a longer round trip, a shorter timeout could cause spurious retransmissions. */
  private static final long FAST_ROUND_TRIP_MICROS = 100_000;

  private RetransmissionTimeouts() {}

  /** Replaces the 200 ms that the kernel adds at least to the measured round trip. */
  public static void setMinimum(Channel channel, int timeoutMs) {
    setOption(channel, TCP_RTO_MIN_US, timeoutMs * 1000);
  }

  /**
   * Caps the exponential backoff during an outage, if the connected {@code channel} has a fast
   * link. The kernel's round trip decides, because it includes no delay of a busy process.
   *
   * @return whether the link is fast
   */
  public static boolean limitBackoff(Channel channel) {
    try {
      if (channel instanceof EpollSocketChannel socket
          && socket.tcpInfo().rtt() < FAST_ROUND_TRIP_MICROS) {
        setOption(channel, TCP_RTO_MAX_MS, MAXIMUM_MS);
        return true;
      }
    } catch (ChannelException closed) {
      // The channel's next read reports the failure.
    }
    return false;
  }

  private static void setOption(Channel channel, ChannelOption<Integer> option, int value) {
    try {
      channel.config().setOption(option, value);
    } catch (ChannelException unsupported) {
      // An older kernel keeps its default.
    }
  }
}
