package io.chainlog.node.runtime;

import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.io.StorageDirectory;
import io.netty.channel.Channel;

/** Lets a program that embeds a node, such as the benchmark, wrap its disk and its sockets. */
public interface NodeInstrumentation {
  NodeInstrumentation NONE = new NodeInstrumentation() {};

  /** What is at the other end of a connection. */
  enum RemoteKind {
    CLIENT,
    NODE,
    CONTROLLER
  }

  default StorageDirectory wrapDirectory(StorageDirectory directory) {
    return directory;
  }

  default StorageOptions getStorageOptions() {
    return StorageOptions.DEFAULT.limitToHeap(Runtime.getRuntime().maxMemory());
  }

  /**
   * Runs on the channel's event loop before an outgoing channel connects or an accepted one reads.
   * A handler added with {@code addFirst} sees the socket's bytes and events.
   */
  default void initializeChannel(Channel channel, RemoteKind remoteKind) {}
}
