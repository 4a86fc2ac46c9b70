package io.chainlog.platform;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Event loops and their channel types, on epoll, or on NIO where the native library does not load.
 */
public final class EventLoops {
  private EventLoops() {}

  /** Returns a group of daemon threads, each of which starts with its first task. */
  public static EventLoopGroup createGroup(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), createIoHandlerFactory());
  }

  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static SocketChannel createSocketChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static ServerSocketChannel createServerSocketChannel() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /**
   * Returns whether the kernel has sent data lately, or false on NIO. A slow socket becomes
   * writable only after hundreds of kilobytes, so Netty's buffer does not show its progress.
   */
  public static boolean hasSentDataWithin(Channel channel, long intervalMs) {
    return channel instanceof EpollSocketChannel socket
        && socket.isOpen()
        && socket.tcpInfo().lastDataSent() <= intervalMs;
  }

  /** Closes {@code channel} without TLS's closing exchange, for a peer that will not read it. */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing does not fail.
  public static void abortChannel(Channel channel) {
    // An operation on a context starts at the handler before it.
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first == null) {
      channel.close();
    } else {
      first.close();
    }
  }
}
