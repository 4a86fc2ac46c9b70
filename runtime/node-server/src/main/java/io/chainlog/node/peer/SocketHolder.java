package io.chainlog.node.peer;

import io.chainlog.linux.SocketCalls;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that keeps sockets open in a descriptor table of its own, so that they close within a
 * millisecond of a crash. The shared table closes only after the kernel has freed the process's
 * memory, and its newest sockets first. See {@code journal/failover.md}.
 *
 * <p>The last thread to exit frees the memory, and that may be a holder. So a process has two.
 */
final class SocketHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketHolder.class);

  private final Socket sender;

  private SocketHolder() throws IOException {
    int[] descriptors = SocketCalls.createSocketPair();
    sender = new Socket(descriptors[0]);
    var receiver = new Socket(descriptors[1]);
    var unshared = new CompletableFuture<Boolean>();
    Thread.ofPlatform().name("socket-holder").daemon().start(() -> runHolder(receiver, unshared));
    try {
      unshared.join();
    } finally {
      new FileDescriptor(descriptors[1]).close();
    }
  }

  /** Closes {@code channel}, whose connection lasts until its remote end or this process ends. */
  void adoptSocket(Channel channel) {
    // Otherwise TLS would announce the close.
    while (channel.pipeline().first() != null) {
      channel.pipeline().removeFirst();
    }
    // Closing a descriptor leaves its socket in epoll while another descriptor refers to it.
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  try {
                    // The number of a closed descriptor may already belong to another file.
                    if (channel.isOpen()) {
                      sender.sendFd(((UnixChannel) channel).fd().intValue());
                    }
                  } finally {
                    var _ = channel.close();
                  }
                });
  }

  /** Returns two holders that last as long as the process, or none if the platform has none. */
  static List<SocketHolder> startHolders() {
    try {
      return Epoll.isAvailable() ? List.of(new SocketHolder(), new SocketHolder()) : List.of();
    } catch (IOException | CompletionException exception) {
      LOGGER.info("Peers will detect a crash of this node later: {}", exception.getMessage());
      return List.of();
    }
  }

  /** The private table has no jar file, so this code may load only the JDK's classes. */
  private static void runHolder(Socket receiver, CompletableFuture<Boolean> unshared) {
    var sockets = new ArrayList<FileDescriptor>();
    try {
      SocketCalls.unshareDescriptors(receiver.intValue());
      unshared.complete(true);
      for (int descriptor; (descriptor = receiver.recvFd()) > 0; ) {
        closeDisconnected(sockets);
        sockets.add(new FileDescriptor(descriptor));
      }
    } catch (IOException exception) {
      if (!unshared.completeExceptionally(exception)) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private static void closeDisconnected(List<FileDescriptor> sockets) throws IOException {
    for (Iterator<FileDescriptor> iterator = sockets.iterator(); iterator.hasNext(); ) {
      FileDescriptor socket = iterator.next();
      if (SocketCalls.isDisconnected(socket.intValue())) {
        iterator.remove();
        socket.close();
      }
    }
  }
}
